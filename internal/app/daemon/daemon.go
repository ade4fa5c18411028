// Package daemon is what the origin, viewers and keepers have in common as
// processes: a data folder, ports, a peer, an HTTP server, and the order in
// which those start and stop.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
	"umbra/internal/net/portmap"
	"umbra/internal/net/socket"
)

// portMapDelay puts off the search for a router until the viewer has joined.
const portMapDelay = 3 * time.Second

// smallFiles are the data folder itself and the records of a keeper, with room for one that is being replaced.
const smallFiles = 10

// Options are the settings that every role takes. An empty address means the role's default.
type Options struct {
	Data      string
	Listen    string
	HTTP      string
	NoPortMap bool
	Version   string
	Log       *slog.Logger
	// Emit gets each event, from any goroutine: a Ready, and then those of the role.
	Emit  func(event any)
	Hooks Hooks
}

// Ready is the first event.
type Ready struct {
	Event      string      `json:"event"`
	HTTP       string      `json:"http"`
	Link       string      `json:"link"`
	Peer       string      `json:"peer"`
	Listen     string      `json:"listen"`
	Data       string      `json:"data"`
	RTMPURL    string      `json:"rtmp_url,omitempty"`
	SRTURL     string      `json:"srt_url,omitempty"`
	Token      string      `json:"token,omitempty"`
	Gateway    string      `json:"gateway,omitempty"` // a relay's playlist
	Telescopes []Telescope `json:"telescopes,omitempty"`
	// SharedHTTP is the address for other computers, if they need another than HTTP.
	SharedHTTP string `json:"shared_http,omitempty"`
}

// Telescope is where one telescope's encoder sends to.
type Telescope struct {
	Name    string `json:"name"`
	Key     string `json:"key"`
	RTMPURL string `json:"rtmp_url,omitempty"`
	SRTURL  string `json:"srt_url,omitempty"`
}

// Role is how one kind of process differs from the others.
type Role struct {
	Name      string
	KeyFile   datadir.KeyFile
	UDP, HTTP Port
}

// Archive is the role's part in the archive.
type Archive interface {
	Handler() http.Handler
	Status() archive.Status
}

// Daemon holds the parts of one process. Its owner calls Open, sets Link and
// Archive, calls NewPeer and Serve, adds routes and tasks, and calls Run and then Close.
type Daemon struct {
	Options
	Dir      *datadir.Dir
	Key      datadir.Key
	FreshKey bool // made just now, and not on disk until SaveKey
	// ArchiveLost says that an origin has found its key without its archive.
	ArchiveLost bool
	Health      *health.Set
	Socket      *socket.Socket
	Link        invite.Link
	Peer        *peer.Peer
	Archive     Archive
	Web         *httpapi.Server

	role     Role
	ports    ports
	listener net.Listener
	tasks    []func(context.Context) error
	closers  []io.Closer
}

// Open reads the key in dir and binds the UDP and HTTP ports. It waits for no
// write to the disk. The daemon owns dir, even if Open fails.
func Open(opts Options, role Role, dir *datadir.Dir) (*Daemon, error) {
	d := &Daemon{Options: opts, role: role, Dir: dir, Health: health.NewSet(opts.Log), closers: []io.Closer{dir}}
	if err := d.open(); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Daemon) open() (err error) {
	if path := archive.FileInTheWay(d.Dir.Path); path != "" {
		return datadir.NotOwnError(path)
	}
	if err = d.loadKey(); err != nil {
		return err
	}
	if err = d.loadPorts(); err != nil {
		return err
	}
	err = d.Bind(d.role.UDP, d.Listen, func(addr string) (net.Addr, error) {
		if d.Socket, err = socket.Listen(addr); err != nil {
			return nil, err
		}
		d.closers = append(d.closers, d.Socket)
		return net.UDPAddrFromAddrPort(d.Socket.Addr()), nil
	})
	if err != nil {
		return err
	}
	d.listener, err = d.BindTCP(d.role.HTTP, d.HTTP)
	return err
}

// NewPeer sets Peer. It completes cfg with what every role shares. Link must be set.
func (d *Daemon) NewPeer(cfg peer.Config) (err error) {
	cfg.Socket, cfg.Broadcast, cfg.Wall, cfg.Filter = d.Socket, d.Link.Key, d.Hooks.Wall, d.Hooks.Filter
	d.Peer, err = peer.New(cfg)
	return err
}

// ArchiveConfig returns what every role gives its archive. Link must be set.
func (d *Daemon) ArchiveConfig() archive.Config {
	return archive.Config{
		Dir: d.Dir.Path, Transport: d.Socket.QUIC(), TCP: d.Socket, Key: d.Key.Private(), Link: d.Link, Health: d.Health, Log: d.Log,
		Fresh:       d.FreshKey,
		TempDir:     os.TempDir(),
		Strangers:   d.Socket.TakeStrangers,
		WroteTo:     d.Socket.WroteTo,
		FilesBeside: smallFiles,
		CheckDir:    d.Dir.Check,
		Conduct:     d.Hooks.Conduct,
		ClockOffset: d.Hooks.ClockOffset,
		Spare:       func() float64 { return d.Peer.Spare().InMbps() },
		RoomShort:   func() bool { return d.Peer.Status().Tight },
		Archived:    func(event archive.Event) { d.Emit(event) },
	}
}

// Serve sets up Web. complete adds the role's own keys to each /status.
func (d *Daemon) Serve(guard httpapi.Guard, complete func(*httpapi.Status)) {
	link := d.Link.String()
	d.Web = httpapi.New(d.listener, guard, func() httpapi.Status {
		s := httpapi.StatusOf(d.Peer.Status())
		s.Role, s.Version, s.Link, s.Listen = d.role.Name, d.Version, link, d.Socket.Addr().String()
		s.Warnings, s.Archive = d.Health.List(), d.Archive.Status()
		complete(&s)
		return s
	})
	d.Web.Handle("/archive/", d.Archive.Handler())
	if d.Hooks.Serve != nil {
		d.Hooks.Serve(d)
	}
}

// Go adds a task, which Run starts. It should return when its context ends. An
// error from it ends the process.
func (d *Daemon) Go(task func(context.Context) error) { d.tasks = append(d.tasks, task) }

// SaveLater adds a task that saves a record which the process can do without. If that fails, it logs the warning.
func (d *Daemon) SaveLater(name string, record any, warning string) {
	d.Go(func(context.Context) error {
		if err := d.Dir.Save(name, record); err != nil {
			d.Log.Warn(warning, "err", err)
		}
		return nil
	})
}

// EachSecond adds a task that looks at the peer's figures.
func (d *Daemon) EachSecond(look func(context.Context, peer.Status)) {
	d.Go(func(ctx context.Context) error {
		for wait.For(ctx, time.Second) {
			look(ctx, d.Peer.Status())
		}
		return nil
	})
}

// MapPort adds a task that asks the home router to forward the UDP port, and
// reports the outside address to the node and to mapped, which may be nil. It does
// nothing if the socket or one of the link's origins is on loopback.
func (d *Daemon) MapPort(origins []netip.AddrPort, mapped func(netip.AddrPort)) {
	onLoopback := func(a netip.AddrPort) bool { return a.Addr().IsLoopback() }
	if d.NoPortMap || onLoopback(d.Socket.Addr()) || slices.ContainsFunc(origins, onLoopback) {
		return
	}
	d.Go(func(ctx context.Context) error {
		if wait.For(ctx, portMapDelay) {
			portmap.Keep(ctx, d.Log, d.Socket.Addr().Port(), func(outside netip.AddrPort) {
				d.Peer.Mapped(outside)
				if mapped != nil {
					mapped(outside)
				}
			})
		}
		return nil
	})
}

// Run emits ready, which it completes, and runs until ctx ends or a task fails.
// The peer and the HTTP server stop last, because the tasks and the hand-over of children need them.
func (d *Daemon) Run(ctx context.Context, ready Ready) error {
	ready.Peer = d.Peer.Status().Peer.String() // this first call to the peer also sends its first datagram
	ready.Event, ready.HTTP, ready.Link = "ready", cmp.Or(ready.HTTP, d.Web.URL()), d.Link.String()
	if shared := d.Web.SharedURL(); shared != ready.HTTP {
		ready.SharedHTTP = shared
	}
	ready.Listen, ready.Data = d.Socket.Addr().String(), d.Dir.Path
	d.Emit(ready)

	ctx, quit := context.WithCancel(ctx)
	defer quit()
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	var services errgroup.Group
	services.Go(func() error { defer quit(); return d.Peer.Run(serving) })
	services.Go(func() error { defer quit(); return d.Web.Serve(serving, d.Log) })

	if !maps.Equal(d.ports.last, d.ports.now) {
		d.SaveLater(portsFile, d.ports.now, "the next start may pick other ports")
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for _, task := range d.tasks {
		tasks.Go(func() error { return task(ctx) })
	}
	<-ctx.Done()
	d.Log.Info("stopping", "reason", context.Cause(ctx))
	d.Peer.HandOver()
	err := tasks.Wait()
	stopServing()
	return errors.Join(err, services.Wait())
}

// Close releases the ports and the folder.
func (d *Daemon) Close() {
	for _, c := range slices.Backward(d.closers) {
		c.Close() // most are closed already, if Run ran
	}
}
