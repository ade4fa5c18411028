// Package receiver is an origin's end of the uplink from `umbra send`. It stores no video: a sender keeps each second
// until the archive has answered for it, so an origin that restarts must remember only which senders are not done.
package receiver

import (
	"cmp"
	"context"
	"crypto/hmac"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

// helloTime is how long a connection may take to prove a key.
const helloTime = 5 * time.Second

// Config is what a Receiver needs of its origin.
type Config struct {
	Ingest  *ingest.Ingest
	Archive sent.Archive
	Sounds  sent.SoundArchive
	Debts   Debts
	// Duty says whether this origin acts, whether the broadcast has been ended, and what the broadcast's time is.
	Duty func() (acting, ended bool, date unit.Instant)
	// Clocks gives uplink.Pong.Clocks.
	Clocks func() [2]uint64
	// Rate gives the stream's.
	Rate func() unit.Rate
	// Admitted, if it is set, is told the address of each connection that has proved a stream key. Its result is called when that ends.
	Admitted func(netip.AddrPort) (ended func())
	Log      *slog.Logger
}

// Receiver is safe for concurrent use.
type Receiver struct {
	cfg     Config
	process uint64
	started time.Time
	life    context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	// connections has each *connection under its id.
	connections sync.Map

	mu      sync.Mutex
	feeds   map[feedKey]*feed
	senders map[string]heard // by telescope
}

// New returns a Receiver with no senders.
func New(cfg Config) *Receiver {
	r := &Receiver{cfg: cfg, process: rand.Uint64(), started: time.Now(), feeds: map[feedKey]*feed{}, senders: map[string]heard{}}
	r.life, r.stop = context.WithCancel(context.Background())
	return r
}

// Run hangs up on all senders when ctx ends, and returns once the Ingest and the Archive are no longer in use.
func (r *Receiver) Run(ctx context.Context) error {
	<-ctx.Done()
	r.mu.Lock()
	r.stop()
	r.mu.Unlock()
	r.running.Wait()
	return nil
}

// Serve takes a connection of uplink.Protocol, and closes it in the end. It does not wait for that.
func (r *Receiver) Serve(conn *quic.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	forget := context.AfterFunc(r.life, func() { conn.CloseWithError(uplink.Done, "") })
	if r.life.Err() != nil {
		return
	}
	r.running.Go(func() {
		defer forget()
		r.hangUp(conn, r.serve(conn))
	})
}

func (r *Receiver) hangUp(conn *quic.Conn, why error) {
	r.cfg.Log.Debug("a sender's connection has ended", "from", conn.RemoteAddr(), "reason", why)
	conn.CloseWithError(codeOf(why), "")
}

func codeOf(err error) quic.ApplicationErrorCode {
	switch err {
	case ingest.ErrWrongKey:
		return uplink.WrongKey
	case ingest.ErrKeyHeld:
		return uplink.KeyHeld
	case uplink.ErrOtherVersion:
		return uplink.OtherVersion
	}
	return uplink.Done
}

func (r *Receiver) serve(conn *quic.Conn) error {
	tooSlow := time.AfterFunc(helloTime, func() { conn.CloseWithError(uplink.Done, "") })
	defer tooSlow.Stop()
	control, err := conn.AcceptStream(r.life)
	if err != nil {
		return err
	}
	hello, err := uplink.Read[uplink.Hello](control, uplink.SmallMessage)
	if err != nil || hello.Version != uplink.Version || hello.Tape == 0 {
		return cmp.Or(err, error(uplink.ErrOtherVersion))
	}
	pass, err := r.cfg.Ingest.AdmitSender(conn.RemoteAddr().String(), func(key string) bool {
		proof, err := uplink.Proof(conn, key)
		return err == nil && hmac.Equal(proof, hello.Proof)
	})
	if err != nil {
		return err
	}
	tooSlow.Stop()
	if from, ok := conn.RemoteAddr().(*net.UDPAddr); ok && r.cfg.Admitted != nil {
		defer r.cfg.Admitted(from.AddrPort())()
	}
	key := feedKey{pass.Telescope(), hello.Tape}
	if hello.Joins != 0 {
		c, found := r.connections.Load(hello.Joins)
		if !found || c.(*connection).feed.key != key {
			return errMalformed
		}
		return c.(*connection).serveStrand(conn, control)
	}
	c := &connection{
		Receiver: r, id: rand.Uint64() | 1, conn: conn, pass: pass, began: time.Now(), feed: r.joinFeed(key),
		live: uplink.NewGatherer(conn.Context()), archive: uplink.NewGatherer(conn.Context()),
	}
	defer r.leaveFeed(c.feed)
	r.connections.Store(c.id, c)
	defer r.connections.Delete(c.id)
	return c.serve(control)
}
