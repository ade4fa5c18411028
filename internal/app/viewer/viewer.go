// Package viewer is the process that watches and relays a broadcast, and may
// keep part of its archive. Keepers and relays are the same without the player.
package viewer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"

	"umbra/internal/app/daemon"
	"umbra/internal/app/datadir"
	"umbra/internal/app/fleet"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/app/shelter"
	"umbra/internal/app/web"
	"umbra/internal/archive"
	"umbra/internal/base/unit"
	"umbra/internal/net/invite"
	"umbra/internal/net/ownaddr"
	"umbra/internal/net/ownline"
	"umbra/internal/net/wire"
	"umbra/internal/play"
	"umbra/internal/play/past"
	"umbra/internal/tree"
)

// nameLength is how much of a broadcast's ID goes into file names: 72 bits of its key.
const nameLength = 16

// Config is a viewer's settings. An empty Data means a folder of the user's.
type Config struct {
	daemon.Options
	Link invite.Link
	// MaxUpload and Keep are the flags, or nil. Zero is no limit, and nothing kept.
	// What was set on the page holds until a flag has a new value.
	MaxUpload *unit.Rate
	Keep      *int64
	// MonthlyCap is the flag for the most bytes to send and receive in a month, or nil. Zero is no cap.
	MonthlyCap *int64
	// SaveData is the flag for taking only the small picture and relaying nothing, or nil.
	SaveData *bool
	// Headless makes a keeper: it relays too, but serves no player.
	Headless bool
	// Relay makes a headless peer a relay: it need keep nothing, and listens on the usual port.
	Relay bool
	// Name is what the operator's console calls a relay, and Pass shows there that it is one of the operator's own.
	Name string
	Pass fleet.Pass
	// Upload, if not zero, is what the connection can send, which is then not measured.
	Upload unit.Rate
	// Gateway is the address on which a relay serves HLS for a cache, or empty.
	Gateway string
	// Retire hands the kept data over to other keepers, and then exits.
	Retire bool
	// WaitForData waits for an existing data folder, and never makes one.
	WaitForData bool
}

type viewer struct {
	*daemon.Daemon
	cfg      Config
	settings settings
	hub      *play.Hub
	smallHub *play.Hub   // has all of the small picture, for a gateway
	past     *past.Store // nil at a keeper
	fetcher  *fetcher    // nil with no player
	keeper   *archive.Peer
	limiter  *limiter
	shelter  *shelter.Server // nil except at a relay
	sawEnd   bool            // an earlier process saw the broadcast end
}

// Run is the viewer, until ctx ends. It hands its children over before it returns.
func Run(ctx context.Context, cfg Config) error {
	if cfg.WaitForData && !WaitForFolder(ctx, cfg.Data, cfg.Log) {
		if cfg.Retire {
			return errNotRetired
		}
		return nil
	}
	if cfg.Retire && archive.NeverKept(cfg.Data) {
		return fmt.Errorf("there is no keeper to retire in %s: check the name, and that its drive is mounted", cfg.Data)
	}
	// A name that takes longer is waited for once the page is up, and can say so.
	starting, cancel := context.WithTimeout(ctx, firstLookupTime)
	defer cancel()
	entries := lookUpEntries(ctx, cfg.Link)
	origins, lookupErr := invite.Resolve(starting, cfg.Link.Origins)
	name := cfg.Link.ID()[:nameLength]
	dir, err := openFolder(cfg.Data, name)
	if err != nil {
		return err
	}
	d, err := daemon.Open(cfg.Options, cfg.role(), dir)
	if err != nil {
		return err
	}
	defer d.Close()
	if cfg.Retire {
		if err := (&daemon.ArchiveDrive{Dir: dir}).Check(); errors.Is(err, daemon.ErrNotMounted) {
			return fmt.Errorf("nothing was handed over: %w", err)
		}
	}
	d.Link = cfg.Link
	if err := d.ClaimForPeer(); err != nil {
		return err
	}
	v := &viewer{Daemon: d, cfg: cfg, hub: play.New(), smallHub: play.New()}
	defer v.smallHub.Close()
	defer v.hub.Close()
	if err := v.loadSettings(); err != nil {
		return err
	}
	var last played
	mark, err := dir.Mark("played-"+name+".json", &last)
	if err != nil {
		return err
	}
	ctx, exit := context.WithCancel(ctx)
	defer exit()
	v.startKeeping(exit)
	if err := v.rememberKeepers("keepers-" + name + ".json"); err != nil {
		return err
	}
	dir.DiscardDamaged() // with the origin off, there may be no news to replace them with
	v.rememberServed("served-" + name + ".json")
	out := startOutput(mark, v.hub, v.keeper.Chunk, d.Health)
	defer out.stop()
	out.last, out.witness, v.sawEnd = last, v.witness, last.Ended

	shelters, closeDoors := v.forwardForOrigins()
	defer closeDoors()
	err = d.NewPeer(peer.Config{
		Key:  d.Key.Private(),
		Sink: out, SmallSink: smallOutput{out}, WholeSmall: v.gatewaysSmallSink(), LiveFor: out.liveFor,
		Stream: func(channel io.ReadWriteCloser, from netip.AddrPort) {
			v.keeper.ServeTab(channel, from, d.Peer.PaceStream)
		},
		Viewer: &tree.ViewerConfig{
			Config: tree.Config{Origins: origins, Entries: v.awaitEntries(entries), AtHome: ownaddr.AtHome, Shelters: shelters, Upload: cfg.Upload, MaxUpload: v.settings.read().MaxUpload, Device: wire.Devices{Programs: 1}},
			Played: last.Seq, Witness: last.proof(), Keeper: cfg.Headless, Gateway: cfg.Gateway != "",
			Line: ownline.Name(d.Link.Key, origins), ShowsNotes: !cfg.Headless, Past: v.keepPast(out),
		},
	})
	if err != nil {
		return err
	}
	if !cfg.Headless {
		d.Peer.SaveData(v.settings.read().SaveData)
		v.logChangesOfPicture()
	}
	if v.past != nil {
		v.giveBackLostSeconds()
	}
	if err := v.startLimits(); err != nil {
		return err
	}
	token, err := v.loadToken()
	if err != nil {
		return err
	}
	v.route(token)
	gateway, err := v.openGateway()
	if err != nil {
		return err
	}
	v.watchOrigin(origins, lookupErr)
	if !cfg.Link.Loopback().IsValid() {
		d.MapPort(nil, nil)
	}
	return d.Run(ctx, daemon.Ready{Token: token, Gateway: gateway})
}

func (cfg Config) role() daemon.Role {
	role := daemon.Role{
		Name:    "viewer",
		KeyFile: datadir.PeerKey,
		UDP:     daemon.Port{Flag: "listen"},
		HTTP:    daemon.Port{Flag: "http", Host: "127.0.0.1"},
	}
	if cfg.Relay {
		role.Name, role.UDP.Usual = "relay", invite.UsualPort
	} else if cfg.Headless {
		role.Name = "keeper"
	}
	if ip := cfg.Link.Loopback(); ip.IsValid() {
		role.UDP.Host = ip.String()
	}
	return role
}

// loadToken returns the secret with which the owner changes settings. It outlasts restarts, and so do open pages.
func (v *viewer) loadToken() (string, error) {
	secrets, fresh, err := v.Dir.PeerSecrets()
	if fresh {
		v.SaveLater(datadir.SecretsFile, secrets, "the next start will print another secret address")
	}
	return secrets.Token, err
}

func (v *viewer) route(token string) {
	v.Serve(httpapi.OwnerGuard(token), func(s *httpapi.Status) {
		s.MaxUploadMbps, s.Traffic = v.settings.read().MaxUpload.InMbps(), v.trafficStatus()
		if v.cfg.Headless {
			s.Showing = nil
		} else {
			s.Player = v.hub.Status()
		}
	})
	if v.cfg.Relay {
		v.serveRelay()
		v.joinFleet()
	} else if v.cfg.Headless {
		v.Web.Handle("/", web.Handler(web.Keeper))
	} else {
		pages := web.Handler(web.Viewer)
		v.Web.Handle("/", pages)
		v.Web.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
			v.past.Start()
			pages.ServeHTTP(w, r)
		})
		httpapi.Control(v.Web, "save-data", v.setSaveData)
		v.hub.EndUnsure = func() bool { return v.Peer.Status().EndUnsure }
		v.hub.Register(v.Web.ServeMux)
		(&past.Server{Store: v.past, Archive: v.keeper.ShowReader(), Peers: v.fetcher}).Register(v.Web.ServeMux)
		v.Web.Handle("/archive/replay/", v.replayHandler())
		v.Web.LimitSendBuffers(play.SendBuffer)
	}
	httpapi.Control(v.Web, "max-upload", v.setMaxUpload)
	httpapi.Control(v.Web, "monthly-cap", v.setMonthlyCap)
	httpapi.Control(v.Web, "reset-traffic", v.resetTraffic)
	httpapi.Control(v.Web, "keep", v.setKeep)
	httpapi.Control(v.Web, "retire", v.retire)
}
