package archive

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/client"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/replays"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/drive"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/stream/chunk"
)

var errStarting = errors.New("the archive is still starting")

// Peer is the archive as a viewer's or a keeper's process uses it. It does nothing until it has a pledge
// of disk or gets a request.
type Peer struct {
	// WholeShow, if set before Run, makes a keeper fetch all of the show in both pictures, as far as its pledge has room to spare.
	WholeShow bool

	cfg     Config
	handler http.Handler
	pledge  keeper.Pledge
	keeper  atomic.Pointer[keeper.Keeper]
	paused  atomic.Pointer[Status] // what the disk holds, while the month's traffic is used up
	own     atomic.Pointer[httpSource]
	known   knownKeepers
	served  client.Served
	seats   *replays.Seats
	screens atomic.Pointer[screening] // nil unless a keeper runs
	watched watched
	folder  *drive.Folder
	drive   disk.Watch

	servedBytes, repairedBytes atomic.Int64 // bytes, of the keepers that this process has run before the present one

	pledged     chan struct{} // closed at the first pledge
	notePledged func()
	retired     chan struct{}

	mu      sync.Mutex
	client  *Client
	stopped bool
}

// NewPeer does no I/O.
func NewPeer(cfg Config) *Peer {
	if cfg.Spare == nil {
		cfg.Spare = func() float64 { return 0 }
	}
	rpc.Prepare(cfg.Transport, cfg.Key)
	p := &Peer{cfg: cfg, pledged: make(chan struct{}), retired: make(chan struct{})}
	p.seats = replays.NewSeats(func() unit.Rate { return unit.Rate(cfg.Spare() * float64(unit.Mbps)) })
	p.folder = drive.Follow(string(folderIn(cfg.Dir)))
	p.cfg.CheckDir = func() error { return p.checkInTurn(cfg.checkDir, p.folder.Check) }
	p.notePledged = sync.OnceFunc(func() { close(p.pledged) })
	p.handler = browseHandler(p.source)
	p.pledge.Conduct = cmp.Or[Conduct](cfg.Conduct, keeper.Honest{})
	p.SetKeep(cfg.KeepBytes)
	return p
}

// Handler serves /archive/.
func (p *Peer) Handler() http.Handler { return p.handler }

// Served is how far the peer's lists have gone. The caller keeps it from one run to the next.
func (p *Peer) Served() *client.Served { return &p.served }

// Chunk offers a verified chunk of the stream. It never blocks.
func (p *Peer) Chunk(c *chunk.Chunk) {
	if p.pledge.Quota.Load() > 0 {
		p.pledge.Chunk(c)
		p.watched.add(chunk.Full, c, p.WholeShow)
	}
}

// Small is Chunk for the small picture.
func (p *Peer) Small(c *chunk.Chunk) {
	if p.pledge.Quota.Load() > 0 {
		p.watched.add(chunk.Small, c, true)
	}
}

// SetKeep changes the pledge. What no longer fits is handed over, then dropped.
func (p *Peer) SetKeep(bytes int64) {
	if p.pledge.Quota.Store(max(bytes, 0)); bytes > 0 {
		p.pledge.Retiring.Store(false)
		p.notePledged()
	}
}

// Retire hands every shelf over to other keepers. A later SetKeep cancels that.
func (p *Peer) Retire() {
	p.pledge.Retiring.Store(true)
	p.notePledged()
}

// Retired is closed when a retiring keeper first holds nothing.
func (p *Peer) Retired() <-chan struct{} { return p.retired }

// Run works until ctx ends.
func (p *Peer) Run(ctx context.Context) error {
	defer p.stop()
	select {
	case <-p.pledged:
	case <-ctx.Done():
		return nil
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() { p.watchDrive(ctx) })
	retire := sync.OnceFunc(func() { close(p.retired) })
	for ctx.Err() == nil {
		if err := p.keep(ctx, retire); err != nil {
			return err
		}
	}
	return nil
}

// keep waits for the data folder, and runs a keeper until ctx ends or the folder
// goes away or is replaced, or the month's traffic is used up or allowed again.
func (p *Peer) keep(ctx context.Context, retire func()) error {
	var sameFolder func() error
	k := open(ctx, p.cfg, func(node membership.Config) (*keeper.Keeper, error) {
		sameFolder = p.folder.Pin()
		node.FS = p.drive.On(drive.Guard(node.FS, sameFolder))
		return keeper.Open(ctx, keeper.Config{
			Config: node, Pledge: &p.pledge, Drive: &p.drive, Spare: p.cfg.Spare, AlwaysOn: p.cfg.alwaysOn(),
			BlockBytes: cmp.Or(p.cfg.BlockBytes, folderIn(p.cfg.Dir).BlockBytes()), FilesBeside: p.cfg.FilesBeside, Strangers: p.cfg.Strangers, WroteTo: p.cfg.WroteTo,
		})
	})
	if k == nil {
		return nil
	}
	k.Network.Learnt = p.KnownKeepers
	own := ownSource(k.Node, k.Store())
	own.Remote.Served = &p.served
	own.Seconds = replays.OpenFolder(k.FS, cmp.Or(p.cfg.BlockBytes, folderIn(p.cfg.Dir).BlockBytes()))
	p.own.Store(&own)
	if p.pledge.Limits().Off {
		p.pause(ctx, k, sameFolder)
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	screens := p.newScreening(k, own)
	return k.Run(ctx, screens.run, func(ctx context.Context) {
		p.keeper.Store(k)
		p.screens.Store(screens)
		defer p.screens.Store(nil)
		for p.waitUnlessOff(ctx, k.Tick/3) {
			if p.checkInTurn(sameFolder, p.cfg.checkDir) != nil || p.pledge.Limits().Off {
				last := k.Status()
				p.keeper.Store(nil)
				p.servedBytes.Add(last.ServedBytes + screens.served.Load())
				p.repairedBytes.Add(last.RepairedBytes)
				p.warn(keeper.Status{})
				stop()
				return
			}
			status := k.Status()
			if p.warn(status); status.Retired {
				retire()
			}
		}
	})
}

// pause reports what a keeper holds without running it, until traffic is allowed again or the folder goes away.
func (p *Peer) pause(ctx context.Context, k *keeper.Keeper, sameFolder func() error) {
	held := Status{Keeper: new(k.Status())}
	held.fill(k.Node)
	held.Keepers, held.CaughtUp = 0, false // it hears from nobody
	defer k.Endpoint.Close()               // it takes no calls, and makes only those of the owner's own requests
	p.paused.Store(&held)
	defer p.paused.Store(nil)
	for wait.For(ctx, k.Tick/3) && p.pledge.Limits().Off && p.checkInTurn(sameFolder, p.cfg.checkDir) == nil {
	}
}

// checkInTurn returns the first failure among some checks of the folder. They may hang with its drive.
func (p *Peer) checkInTurn(checks ...func() error) error {
	defer p.drive.Begin(disk.Reading)()
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

// hangAfter is how long one operation may take before the drive is said to hang. It does not shrink with
// the tick, since drives do not get faster.
const hangAfter = 9 * time.Second

// watchDrive has a task of its own, since any that uses the drive may be hanging.
func (p *Peer) watchDrive(ctx context.Context) {
	for tick := cmp.Or(p.cfg.Tick, membership.DefaultTick); wait.For(ctx, tick/3); {
		p.cfg.Health.RaiseIf(p.drive.Judge(hangAfter), health.Warning{
			Code: "keeper-disk-hangs", Severity: health.Degraded,
			Text:   "The archive's disk does not answer.",
			Advice: "Check that the drive is connected and healthy. No restart is needed.",
		})
	}
}

// offCheck is how often the keeper looks whether its traffic is used up.
const offCheck = 100 * time.Millisecond

// waitUnlessOff is wait.For that ends early if the keeper is to stop.
func (p *Peer) waitUnlessOff(ctx context.Context, d time.Duration) bool {
	for ; d > 0 && !p.pledge.Limits().Off && wait.For(ctx, min(d, offCheck)); d -= offCheck {
	}
	return ctx.Err() == nil
}

func (c Config) checkDir() error {
	if c.CheckDir == nil {
		return nil
	}
	return c.CheckDir()
}

func (p *Peer) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped = true; p.client != nil {
		p.client.Close()
	}
}

func (p *Peer) warn(s keeper.Status) {
	p.cfg.Health.RaiseIf(s.Unreachable && !s.Filtered && !s.Retiring, health.Warning{
		Code: "keeper-unreachable", Severity: health.Degraded,
		Text:   "Nobody can fetch from this keeper, so it is given nothing to keep.",
		Advice: "Forward its UDP port on the router, or turn on UPnP or NAT-PMP there.",
	})
	p.cfg.Health.RaiseIf(s.Filtered && !s.Retiring, health.Warning{
		Code: "keeper-filtered", Severity: health.Degraded,
		Text:   "This keeper's router may let in only computers that the keeper has written to, so its copies do not count and it is given nothing to keep.",
		Advice: "Forward its UDP port on the router, or turn on UPnP or NAT-PMP there. It counts as soon as a new viewer, keeper or station has reached it.",
	})
	p.cfg.Health.RaiseIf(s.DiskFull, health.Warning{
		Code: "keeper-disk-full", Severity: health.Degraded,
		Text:   "The archive's disk is full. It goes on serving what it has.",
		Advice: "Free some space. No restart is needed.",
	})
	p.cfg.Health.RaiseIf(s.Outdated, health.Warning{
		Code: "keeper-outdated", Severity: health.Critical,
		Text:   "Other computers of this archive say that they run a later umbra, so this keeper's copies do not count.",
		Advice: "Upgrade to the version that the organisers name, and start it with the same command. Your data folder keeps working.",
	})
	p.cfg.Health.RaiseIf(s.Outgrown, health.Warning{
		Code: "keeper-outgrown", Severity: health.Notice,
		Text:   "The disk that you lend has no room for the newest part of the archive's list. This keeper goes on serving what it has.",
		Advice: "Lend a little more disk.",
	})
	p.cfg.Health.RaiseIf(s.DiskFailing, health.Warning{
		Code: "keeper-disk-failing", Severity: health.Degraded,
		Text:   "The archive cannot write to its disk. It goes on serving what it has.",
		Advice: "Check that the drive is connected, healthy and writable. The log has the error. No restart is needed.",
	})
	p.cfg.Health.RaiseIf(s.Unreadable > 0, health.Warning{
		Code: "keeper-unreadable", Severity: health.Degraded,
		Text:   "The disk gives errors when part of the archive is read. That part is left as it is and tried again, and retiring cannot finish without it.",
		Advice: "Check that the drive is connected and healthy. The log names the files.",
	})
	p.cfg.Health.RaiseIf(s.Unmended > 0, health.Warning{
		Code: "keeper-damaged", Severity: health.Notice,
		Text:   "Part of what this keeper holds is damaged, and has not been repaired from other copies yet.",
		Advice: "Leave it running: it goes on trying. Check that the drive is connected and healthy.",
	})
	p.cfg.Health.RaiseIf(s.Stuck && s.Unlisted > 0, health.Warning{
		Code: "keeper-lacks-entries", Severity: health.Notice,
		Text:   "This keeper has data that is not in its list of the archive. Too few other keepers take that data, so it still keeps it.",
		Advice: "Leave it running: it goes on trying. If a station's last `umbra archive add` failed, have it run again. Otherwise stop the keeper, and keep its folder.",
	})
	p.cfg.Health.RaiseIf(s.Stuck && s.Unlisted == 0, health.Warning{
		Code: "keeper-cannot-hand-over", Severity: health.Notice,
		Text:   "Too few other keepers answer and have room for what this one wants to hand over, so it still keeps that.",
		Advice: "Leave it running: it goes on trying.",
	})
}

// source returns the keeper's own index if there is one, or else a client on the shared socket. A new
// keeper's index is empty, so the client is used until that keeper has synced with another.
func (p *Peer) source(ctx context.Context) (httpSource, error) {
	if k := p.keeper.Load(); k != nil && (k.Freshness.Synced() || k.Catalogue.Totals().Items > 0) {
		return *p.own.Load(), nil
	}
	if held := p.paused.Load(); held != nil && held.Items > 0 {
		return *p.own.Load(), nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return httpSource{}, context.Canceled
	}
	if p.client == nil {
		socket, network := p.cfg.socket(), rpc.NewNetwork(p.cfg.Link)
		network.Learnt = p.KnownKeepers
		if err := resolve(ctx, socket, network); err != nil {
			return httpSource{}, err
		}
		client, err := newClient(socket, network, p.cfg.Link, p.cfg.Key)
		if err != nil {
			return httpSource{}, err
		}
		client.Endpoint.Upload = func() unit.Rate { return unit.Rate(p.cfg.Spare() * float64(unit.Mbps)) }
		p.client = client
		p.client.Timeout, p.client.Served, p.client.TwoHostsSuffice, p.client.OwnPages = pageTimeout, &p.served, true, true
	}
	return httpSource{Remote: p.client.Remote, Fetcher: p.client.Fetcher, View: p.client.View, Link: p.notingKeepers(p.client.Link)}, nil
}

// Status is cheap enough to call every second.
func (p *Peer) Status() Status {
	s := Status{Role: "browser", Link: linkWithKeepers(p.knownLink())}
	quota, retiring := p.pledge.Quota.Load(), p.pledge.Retiring.Load()
	var own keeper.Status
	switch k, paused := p.keeper.Load(), p.paused.Load(); {
	case k != nil:
		own = k.Status()
		s.fill(k.Node)
		if r := p.screens.Load(); r != nil {
			own.Replay = r.status()
			own.UsedBytes += own.Replay.Bytes
			own.ServedBytes += r.served.Load()
		}
	case paused != nil:
		s, own = *paused, *paused.Keeper
	case quota > 0 || retiring:
		own.Unmeasured = true
	default:
		return s
	}
	own.QuotaBytes, own.Retiring, own.Paused = quota, retiring, p.pledge.Limits().Off
	own.PublicKey = hex.EncodeToString(p.cfg.Key.Public().(ed25519.PublicKey))
	own.ServedBytes += p.servedBytes.Load()
	own.RepairedBytes += p.repairedBytes.Load()
	s.Role, s.Keeper = "keeper", &own
	return s
}
