// Package origin is the process that takes the encoder's stream, signs it and
// sends it to the first viewers.
package origin

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/datadir"
	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/app/sender/receiver"
	"umbra/internal/app/shelter"
	"umbra/internal/app/shrinker"
	"umbra/internal/app/web"
	"umbra/internal/archive"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// Off, as the value of Config.RTMP or Config.SRT, turns that listener off.
const Off = "off"

var (
	role = daemon.Role{
		Name:    "origin",
		KeyFile: datadir.OriginKey,
		UDP:     daemon.Port{Flag: "listen", Usual: invite.UsualPort},
		HTTP:    daemon.Port{Flag: "http", Host: "127.0.0.1", Usual: 7480},
	}
	rtmpPort = daemon.Port{Flag: "rtmp", Host: "127.0.0.1", Usual: 1935}
	srtPort  = daemon.Port{Flag: "srt", Host: "127.0.0.1"}
)

// Config is an origin's settings.
type Config struct {
	daemon.Options
	RTMP, SRT   string
	Stdin       io.ReadCloser // MPEG-TS, if not nil; closed when no more of it is wanted
	StdinIsFile bool          // so it is a recording
	Advertise   []string      // hosts for the link, each with or without a port
	Entries     []string      // likewise, the entry peers for the link
	Servers     []string      // likewise, those behind which the origin stays
	NoBackup    bool          // the link leaves out the backup's doors on those servers
	Upload      unit.Rate
	Rate        unit.Rate // the stream's
	Small       unit.Rate // the small picture's, or zero for none
	Telescopes  []string  // each gets a stream key of its own
	// TrustedKeepers, if any, are those of which one must have each item of the archive.
	TrustedKeepers []identity.Key
	Title          string
	StartsMS       int64        // when the show begins, in Unix milliseconds, or zero
	Expect         string       // --expect, as it was typed
	ExpectAt       string       // likewise
	PhonesOff      bool         // no phone may relay
	Reopen         bool         // take back an earlier "end broadcast"
	Backup         *invite.Link // the first origin's, if this one is its backup
}

type origin struct {
	*daemon.Daemon
	cfg        Config
	started    time.Time
	isBackup   bool              // it has the backup's seat
	reseated   bool              // this process had the other seat before
	machine    ed25519.PublicKey // see machineKey
	secrets    secretExchange
	hold       secretHold
	record     *record
	recordLost bool // the key is old, and nothing else is left of earlier runs
	source     *source
	small      *shrinker.Shrinker
	ingest     *ingest.Ingest
	leftovers  *ownLeftovers
	gaveWay    time.Time // when it last stopped acting; the peer's lock guards it
	listening  listening
	senders    *receiver.Receiver
	director   *director.Director
	history    *history
	servers    servers
	behind     []invite.Address // the servers that hide it, if any
	shelter    *shelter.Origin  // nil without those
	keep       *archive.Origin
	resolved   atomic.Pointer[[]netip.AddrPort] // the link's origins
	// privateAddr is a backup's own, if its link leaves that out.
	privateAddr netip.AddrPort

	applying  sync.Mutex // held while decisions are carried out; it guards what follows
	reopening reopening
}

// run is the origin in one seat.
func (o *origin) run(ctx context.Context) error {
	cfg := o.cfg
	if cfg.Backup != nil {
		if err := checkBackupKey(cfg.Data, cfg.Backup); err != nil {
			return err
		}
	}
	dir, err := datadir.Open(cfg.Data)
	if err != nil {
		return err
	}
	var announced <-chan struct{}
	cfg.Emit, announced = o.emitOnceTold(cfg.Emit)
	d, err := daemon.Open(cfg.Options, role, dir)
	if err != nil {
		return err
	}
	defer d.Close()
	o.Daemon, o.history = d, newHistory(dir, d.Log)
	for _, step := range []func() error{o.makeLink, o.openDisk, o.loadDecisions, o.hide, o.makeRoot, o.openLeftovers, o.listenForEncoders, o.takeSenders, o.attachDirector} {
		if err := step(); err != nil {
			return err
		}
	}
	defer o.callServers(ctx)()
	o.started = time.Now()
	o.route()
	o.listServers()
	if err := o.keepFigures(); err != nil {
		return err
	}
	o.Go(o.record.run)
	o.Go(o.history.run)
	o.Go(o.small.Run)
	o.Go(o.watchForWaking)
	o.EachSecond(o.watcher())
	o.EachSecond(o.followWallClock)
	o.EachSecond(o.notePeers)
	o.EachSecond(func(_ context.Context, p peer.Status) { o.record.see(p.Origin.Epoch, o.Hooks.Wall(time.Now())) })
	defer o.record.flush() // the node outlives the tasks
	accounts := o.openAccounts()
	urls := o.ingestURLs()
	err = o.Run(ctx, daemon.Ready{HTTP: o.Web.SharedURL(), RTMPURL: urls.RTMP, SRTURL: urls.SRT, Telescopes: urls.Telescopes})
	<-announced
	return errors.Join(err, accounts.close(), o.leftovers.close())
}

// openDisk puts a new key on disk, and its note, before any link that names it is shown. The
// origin waits for no other write.
func (o *origin) openDisk() (err error) {
	if err := o.SaveKey(); err != nil {
		return err
	}
	if err := o.loadSecrets(); err != nil {
		return err
	}
	if o.record, err = loadRecord(o.Dir, o.Health); err != nil {
		return err
	}
	o.recordLost = !o.FreshKey && reflect.ValueOf(o.record.current()).IsZero()
	o.chooseSeat()
	o.holdOldSecrets()
	if o.FreshKey {
		o.noteSecrets() // or a restart just after this start would pass for one of the computer
	}
	return nil
}

// makeRoot sets up the origin's archive and its node, which is the root of the tree.
func (o *origin) makeRoot() (err error) {
	// The node learns from these only which kinds of address it may send to. A
	// name may not resolve from inside, and then counts as public.
	starting, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	own, _ := invite.Resolve(starting, o.Link.Origins)
	own = o.shelter.Aliases(own)
	archiving, config := o.ArchiveConfig(), tree.Config{Origins: own, Upload: o.cfg.Upload}
	if o.hidden() {
		archiving.Shelter, config.Shelter = o.shelter, o.shelter
	} else {
		o.MapPort(own, o.mapped)
	}
	archiving.Standby, archiving.Guest = o.isBackup, o.sendersProtocol()
	archiving.Trusted, archiving.Decisions = o.cfg.TrustedKeepers, o.director.Decisions
	keep := archive.NewOrigin(archiving)
	o.Archive, o.keep = keep, keep
	keep.NoteEnd(o.director.Decisions().EndVersion())
	o.resolved.Store(&own)
	o.Go(o.followNames)
	keep.TurnedAway = func(caller netip.AddrPort) {
		o.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) { node.Witness(now, caller) })
	}
	keep.ServeBridged(func(seq uint64) (c *chunk.Chunk) {
		o.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
			if acting := node.Acting(); acting != nil {
				c = acting.LendBridged(now, seq)
			}
		})
		return c
	})
	keep.AwaitDecisions(func() (until unit.Instant) {
		o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { until = node.DecisionsKnownUntil() })
		return until
	})
	o.Go(keep.Run)
	o.EachSecond(func(context.Context, peer.Status) {
		keepers := keep.SomeKeepers()
		o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) {
			if acting := node.Acting(); acting != nil {
				acting.SetKeepers(keepers)
				acting.SetArchiving(keep.Uploading(), keep.KeepsUp())
			}
		})
	})
	o.small = o.newShrinker()
	o.source = &source{small: o.small, health: o.Health, ended: o.record.ended, hasValidToken: o.hasValidToken, save: keep.Save, drops: dropReporter{rate: o.director.Rate, health: o.Health}}
	counts, reopen := newHLSCounts(o.record), o.reopens()
	key := o.machineKey()
	o.machine = key.Public().(ed25519.PublicKey)
	err = o.NewPeer(peer.Config{
		Key: key,
		Sink: chunkSink(func(c *chunk.Chunk) {
			keep.Chunk(c)
			o.small.Add(c)
		}),
		Stream: func(channel io.ReadWriteCloser, _ netip.AddrPort) { keep.ServeTab(channel, o.Socket.ShareQUICLimit) },
		Origin: &failover.BroadcasterConfig{OriginConfig: tree.OriginConfig{
			Config:       config,
			Key:          o.Key.Private(),
			NamesServers: len(o.Link.Entries) > 0,
			Rate:         o.director.Rate(),
			SmallRate:    o.small.Rate(),
			Began:        unit.Instant(o.Key.Made.UnixNano()),
			Restarted:    !o.FreshKey,
			Reserved:     o.record.reserved(),
			ReservedAt:   instantOf(o.record.current().At),
			Seen:         o.record.current().Seen,
			SeenAt:       instantOf(o.record.current().SeenAt),
			Reserve:      func(seq uint64) { o.record.reserve(seq, o.Hooks.Wall(time.Now())) },
			Notes:        o.notes,
			Label:        counts.label,
			Retime:       counts.retime,
			Span:         media.Span,
			Unshown:      keep.Unshown,
			Dropped:      o.record.drop,
			SetAside:     o.setAside,
			Backup:       o.isBackup,
		},
			Addr: o.ownAddr(starting), Fingerprint: media.Fingerprint, OnDuty: o.changeDuty, OnSeatTaken: o.watchSeat(), Counter: counts,
			OnOthersChunk: func(c *chunk.Chunk) {
				counts.follow(c)
				keep.Follow(c)
				o.small.Follow(c)
			},
			Decisions: o.director.Decisions(), OnDecisions: o.followDecisions, OnOffAir: keep.OffAir, Recall: o.recaller(), KnowsLess: o.keep.KnowsLess,
			SignedClocks: o.record.current().Clocks, OnClock: o.record.noteClock,
			Replacement: o.cfg.Backup != nil && !o.isBackup,
			Reopen:      reopen, Reopening: failover.Reopening{At: o.reopening.at, Used: o.reopenFlagKey()},
		},
	})
	o.source.peer = o.Peer
	return err
}

// chunkSink is a playout.Sink that passes on the signed chunks and ignores the rest.
type chunkSink func(*chunk.Chunk)

func (s chunkSink) Play(c *chunk.Chunk) { s(c) }
func (chunkSink) State(playout.State)   {}
func (chunkSink) Gap(_, _ uint64)       {}

func (o *origin) route() {
	o.Serve(o.guard, func(s *httpapi.Status) {
		s.Encoder, s.Origin.Posting = o.ingest.Status(), s.State == playout.Live && o.source.posted.Load()
		s.SmallPicture, s.Fleet = o.small.Status(), o.servers.status()
		s.Shelter = o.shelter.Status()
		s.Directing = o.director.Directing()
		shown, _ := chunk.SplitNotes(o.notes())
		s.Programme = tree.Programme(shown, o.Peer.Status().EndUnsure)
		s.Telescopes, s.Senders = o.telescopeStatuses(), o.senders.Senders()
		s.Backup = o.pairReport(s.Origin.Pair, o.keep.Status().Origin.Paired)
		s.MaxUploadMbps = o.cfg.Upload.InMbps()
	})
	o.Web.Handle("/", web.Handler(web.Console))
	o.Web.Handle("GET /link.png", web.QR(o.Link.String()))
	o.Web.Handle("GET /history", o.history)
	o.routeVouching()
	o.Web.Guarded("POST /source", o.source)
	o.Web.Guarded("GET /control/ingest", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(w, o.ingestURLs())
	}))
	o.Web.Guarded("GET /control/preview", http.HandlerFunc(o.servePreview))
	o.director.Route(o.Web)
	httpapi.Direct(o.Web, "rate", o.setRate)
}
