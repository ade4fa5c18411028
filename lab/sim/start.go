package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
	"umbra/internal/tuning"
	"umbra/lab/director"
	"umbra/lab/invariant"
	"umbra/lab/misbehave"
	"umbra/lab/scenario"
)

// disk is what the daemon keeps in a peer's data folder. Only its host's events touch it.
type disk struct {
	played    uint64
	left      *leftPage
	reserved  []reservation    // an origin's, oldest first
	decisions []savedDecisions // likewise
	full      bool
	quota     int64 // a keeper's pledge, in bytes
	retiring  bool
	bootNote  bootNote
	awakeNote bootNote
	archive   *fakedisk.FS // nil until a keeper or the origin has started on it
}

// bootNote implements registrar.BootNote for a computer that never restarts.
type bootNote []byte

func (n *bootNote) Load() []byte { return *n }

func (n *bootNote) Store(data []byte) error {
	*n = data
	return nil
}

type reservation struct {
	at    time.Duration
	seq   uint64
	clock unit.Instant // the origin's
}

// rollbackAge is how old the copy is that a rollback brings back.
const rollbackAge = 30 * time.Second

func (d *disk) rollBack(now time.Duration) {
	d.played -= min(d.played, uint64(rollbackAge/time.Second))
	d.reserved = slices.DeleteFunc(d.reserved, func(r reservation) bool { return r.at > now-rollbackAge })
	d.decisions = slices.DeleteFunc(d.decisions, func(s savedDecisions) bool { return s.at > now-rollbackAge })
	if d.archive != nil {
		d.archive.RollBack()
	}
}

// firstChunkAt is the true Unix time of the first chunk. Any would do.
const firstChunkAt = unit.Instant(1_800_000_000 * time.Second)

// What a seed is for.
const (
	seedKey = iota
	seedNode
	seedClock
	seedLoss
	seedNAT
	seedArchivist
	seedKeeperKey
	seedMachine
	seedRot
	seedClient
	seedClientKey
	seedTunnel
)

func (s *simulation) seed(purpose, index int) [32]byte {
	text := binary.BigEndian.AppendUint64(nil, s.scenario.Seed)
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(text, byte(purpose)), uint64(index)))
}

func (s *simulation) seed64(purpose, index int) uint64 {
	seed := s.seed(purpose, index)
	return binary.BigEndian.Uint64(seed[:])
}

func (s *simulation) config(p *process, origin netip.AddrPort) tree.Config {
	config := tree.Config{Self: p.identity, Seed: s.seed(seedNode, int(p.id)), Origins: s.origins(origin), Entries: s.entries, Carrier: listening{}, Verifier: s.memo, Tuning: s.Tuning}
	p.tunnels.configure(&config)
	return config
}

func rateOf(mbps float64) unit.Rate { return unit.Mbps.Times(mbps) }

// start runs a process on the host, in place of any that is still quitting.
func (h *host) start(spec director.Process, self identity.ID, d *disk, origin netip.AddrPort) {
	s := h.sim
	for len(h.seats) <= spec.Seat {
		h.seats = append(h.seats, nil)
	}
	if old := h.seats[spec.Seat]; old != nil {
		old.exit()
	}
	p := &process{host: h, id: spec.ID, seat: int32(spec.Seat), identity: self, disk: d, isOrigin: spec.IsOrigin(), isRelay: spec.Kind == scenario.Relay}
	p.watch = invariant.New(cmp.Or(s.Tuning, &tuning.Default))
	p.watch.Is(self)
	p.traced = s.Trace != nil && s.Trace.Process == p.id
	h.seats[spec.Seat], h.active = p, p
	p.openTunnels(spec)
	if spec.IsOrigin() {
		p.epoch = firstChunkAt.Add(spec.Skew)
		p.origin = pictures.NewOrigin(p.now(), s.broadcasterConfig(p, spec, origin), front{p})
		p.node = p.origin
	} else {
		// A viewer has only a monotonic clock, whose zero is anywhere in the past.
		p.epoch = unit.Instant(s.seed64(seedClock, int(p.id))>>8) + 1
		config := tree.ViewerConfig{Config: s.config(p, origin), Played: d.played, Line: h.lineName()}
		if spec.Kind == scenario.Relay {
			config.Keeper, config.Upload = true, rateOf(spec.UploadMbps)
		}
		p.learns(slices.Concat(config.Origins, config.Entries)...)
		p.fitCarrier(spec, &config)
		if config.Phone {
			p.page = newPage(spec)
		}
		p.fitLAN(&config)
		config.Past, config.OnlyReplays = p.pastConfig(spec.Kind), spec.Replays
		p.viewer = pictures.NewViewer(p.now(), pictures.ViewerConfig{ViewerConfig: config, Small: smallPlayer{p}, SmallVerifier: s.smallMemo}, front{p})
		p.node = p.viewer
		if spec.Slowed || spec.LeftWiFi {
			p.alterPage(spec)
		}
		p.resume()
	}
	p.startArchive(spec, origin)
	p.alter(spec.Traits, origin)
	p.startPausing(spec)
}

func (s *simulation) originConfig(p *process, addr netip.AddrPort) tree.OriginConfig {
	d := p.disk
	config := tree.OriginConfig{
		Config: s.config(p, addr), Key: s.key, Rate: rateOf(s.scenario.Stream.Mbps), SmallRate: rateOf(s.scenario.Stream.SmallMbps),
		Began: firstChunkAt.Add(-director.OriginLead), Restarted: p.id != 0,
		NamesServers: slices.ContainsFunc(s.scenario.Crowds, func(c scenario.Crowd) bool { return c.InLink > 0 }),
		Reserve: func(seq uint64) {
			if !d.full {
				d.reserved = append(d.reserved, reservation{p.host.now, seq, p.now()})
			}
		},
		Unshown: func(c *chunk.Chunk) {
			if a := p.archivist; a != nil {
				a.unshown(c)
				a.poke()
			}
		},
	}
	if !s.archiving { // keepers check chunks against the real key
		config.StandIn = standIn(s.key)
	}
	config.Upload = rateOf(s.scenario.Origin.UploadMbps)
	if n := len(d.reserved); n > 0 {
		config.Reserved, config.ReservedAt = d.reserved[n-1].seq, d.reserved[n-1].clock
	}
	return config
}

// alter applies a peer's traits. The live part reads the wall clock only at an
// origin's start.
func (p *process) alter(traits director.Traits, origin netip.AddrPort) {
	p.disk.full = traits.DiskFull
	if p.archivist != nil {
		p.archivist.alter(traits)
	}
	if p.rogue == nil && len(traits.Misbehaviours) > 0 {
		p.rogue = misbehave.New(tree.ViewerConfig{Config: p.host.sim.config(p, origin)}, p)
	}
	if p.rogue != nil {
		does := func(a scenario.Action) bool { return slices.Contains(traits.Misbehaviours, a) }
		p.rogue.Set(misbehave.Switches{
			Tamper: does(scenario.Tamper), Withhold: does(scenario.Withhold), Boast: does(scenario.Boast), Squat: does(scenario.Squat),
			Mislead: does(scenario.Mislead), Ignore: does(scenario.Ignore), Delay: does(scenario.Delay), Relabel: does(scenario.Relabel),
		})
	}
	p.advance()
}
