package sim

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	live "umbra/internal/app/peer"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/misbehave"
	"umbra/lab/scenario"
)

// role is what joins a keeper's or the origin's archive to its live part, as the daemon does.
type role struct {
	chunk     func(*chunk.Chunk)
	unshown   func(*chunk.Chunk)  // the origin's
	offAir    func(offair.Missed) // the origin's
	spare     live.RecentMean
	conduct   misbehave.Keeper
	pledge    *keeper.Pledge       // a keeper's
	keeper    *keeper.Keeper       // once its disk is open
	registrar *registrar.Registrar // the origin's, once its disk is open
}

func (s *simulation) privateKey(purpose, index int) ed25519.PrivateKey {
	seed := s.seed(purpose, index)
	return ed25519.NewKeyFromSeed(seed[:])
}

func (s *simulation) keeperKey(self identity.ID) ed25519.PrivateKey {
	return s.privateKey(seedKeeperKey, makerOf(self))
}

// startArchive gives a process its part in the archive, if it has one.
func (p *process) startArchive(spec director.Process, origin netip.AddrPort) {
	h, s := p.host, p.host.sim
	if spec.KeepBytes == 0 && !(spec.IsOrigin() && s.archiving) {
		return
	}
	port := uint16(firstPort + p.seat)
	if quitting := h.archivistAt(port); quitting != nil {
		quitting.kill()
	}
	if p.disk.archive == nil {
		var memory time.Duration
		if s.scenario.Uses(scenario.Rollback) {
			memory = rollbackAge
		}
		p.disk.archive = fakedisk.NewWithHistory(func() time.Duration { return h.now }, memory)
	}
	a := h.newArchivist(s.seed(seedArchivist, int(p.id)), origin)
	p.archivist, a.process, a.mount = a, p, p.disk.archive.Mount()
	cfg := membership.Config{FS: a.mount, Key: s.key, Link: s.link, Fresh: p.id == 0, Standby: spec.Backup, Tick: membership.DefaultTick, Log: p.logger()}
	a.tunnels = p.tunnels
	binary.BigEndian.PutUint64(cfg.Machine[:], s.seed64(seedMachine, int(h.id)))
	if !spec.IsOrigin() {
		cfg.Key = s.keeperKey(p.identity)
	}
	if cfg.Socket = a.stack.Shared(port, identity.KeyOf(cfg.Key)); spec.IsOrigin() {
		if p.tunnels != nil {
			cfg.Socket = rpc.Sheltered{Socket: cfg.Socket, Shelter: p.tunnels}
		}
		a.startRegistrar(cfg)
	} else {
		a.startKeeper(cfg, spec)
	}
}

// must ends the process, which the checker reports: no fault that a scenario
// has may keep the archive from starting.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (a *archivist) startKeeper(cfg membership.Config, spec director.Process) {
	pledge := &keeper.Pledge{Conduct: &a.conduct, Env: task.Of(a.ctx)}
	a.pledge, a.chunk = pledge, pledge.Chunk
	if d := a.process.disk; d.quota == 0 {
		d.quota = spec.KeepBytes
	}
	a.applyPledge()
	a.main(func() {
		k, err := keeper.Open(a.ctx, keeper.Config{Config: cfg, Pledge: pledge, AlwaysOn: spec.Steady, Spare: func() float64 { return a.spare.Value.InMbps() }})
		must(err)
		a.keeper = k
		must(k.Run(a.ctx))
	})
}

// Pledge saves the owner's choice in the data folder, as the daemon does, so that it outlasts a restart.
func (s *simulation) Pledge(spec director.Process, bytes int64) {
	s.onProcess(spec, func(p *process) {
		if p.disk.retiring = bytes == 0; bytes > 0 {
			p.disk.quota = bytes
		}
		p.archivist.applyPledge()
	})
}

func (a *archivist) applyPledge() {
	a.pledge.Quota.Store(a.process.disk.quota)
	a.pledge.Retiring.Store(a.process.disk.retiring)
}

// startRegistrar also tells the checker what the origin calls archived, and the
// director the newest archive link.
func (a *archivist) startRegistrar(cfg membership.Config) {
	feed := registrar.NewFeed()
	feed.BootNote, feed.AwakeNote = &a.process.disk.bootNote, &a.process.disk.awakeNote
	feed.Uptime = func() time.Duration { return 0 } // the node's own clock shows a pause
	a.chunk, a.unshown = feed.Chunk, feed.Unshown
	a.offAir, feed.DecisionsKnownUntil = feed.OffAir, a.process.origin.Full.DecisionsKnownUntil
	for _, off := range a.process.recalled {
		feed.OffAir(off)
	}
	a.main(func() {
		r, err := registrar.Open(a.ctx, cfg, feed, a.claim)
		must(err)
		a.registrar = r
		r.SetActing(a.process.origin.Full.Acting() != nil)
		must(r.Run(a.ctx, func(ctx context.Context) {
			if a.host.sim.scenario.Uses(scenario.End) {
				task.Go(ctx, func() { a.exchangeDecisions(ctx) })
			}
			for task.Sleep(ctx, time.Second) {
				if p := a.process; p != nil && p.origin.Full.Acting() != nil {
					p.origin.Full.Acting().SetArchiving(feed.Uploading(), feed.KeepsUp())
					var viewers []identity.ID
					for _, child := range p.origin.Full.Acting().Children() {
						viewers = append(viewers, child.Peer)
					}
					r.HearViewers(viewers)
				}
				// An origin that has just lost its list of keepers would give a worse link than the last.
				if link := r.ArchiveLink(); len(link.Keepers) > 0 || r.Freshness.CaughtUp() {
					a.host.record(func() { a.host.sim.archiveLink = link })
				}
			}
		}))
	})
}

func (a *archivist) claim(archived registrar.Archived) {
	s := a.host.sim
	if a.host.now > s.end {
		return
	}
	holders := make([][]check.PeerID, len(archived.Holders))
	for i, keepers := range archived.Holders {
		for _, k := range keepers {
			if peer, known := s.keepers[k.Key]; known {
				holders[i] = append(holders[i], peer)
			}
		}
	}
	for _, item := range archived.Entry.Items() {
		sum := hex.EncodeToString(item.Hash[:])
		claim := check.Claim{At: a.host.now, Name: item.Path(), Seq: item.Seq, SHA256: sum, Holders: holders}
		a.host.record(func() {
			s.checker.Archive.Archived(claim)
			s.shelves[sum] = archived.Entry.Shelves
			if item.Entry.Telescope == catalogue.Stream {
				s.replay.chunks = append(s.replay.chunks, item)
			}
		})
	}
}

// charge and limit share the uplink as the daemon does: the node is charged what QUIC has
// sent, and QUIC may send what the node leaves over.
func (a *archivist) charge() {
	if bytes := a.stack.TakeSent(); bytes > 0 {
		a.process.node.Charge(a.process.now(), bytes)
	}
}

func (a *archivist) limit() {
	spare := a.process.node.SpareRate()
	a.stack.Limit(float64(spare) / 8)
	a.spare.Set(a.process.now(), spare)
	a.plan()
}

func (a *archivist) alter(traits director.Traits) {
	a.tasks.Skew = traits.Skew
	a.process.disk.archive.SetFull(traits.DiskFull)
	a.conduct.Set(slices.Contains(traits.Misbehaviours, scenario.Discard), slices.Contains(traits.Misbehaviours, scenario.Tamper))
}

// leave lets the archive wind down by itself, after its live part has.
func (a *archivist) leave() {
	a.process = nil
	a.stop()
	a.poke()
}

func (s *simulation) Rot(spec director.Process) {
	rng := rand.New(rand.NewChaCha8(s.seed(seedRot, int(s.acts))))
	s.onProcess(spec, func(p *process) {
		if p.disk.archive != nil {
			p.disk.archive.Rot(rng)
		}
	})
}

// logger puts the archive's log into a trace.
func (p *process) logger() *slog.Logger {
	if !p.traced {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(traceLog{p}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}}))
}
