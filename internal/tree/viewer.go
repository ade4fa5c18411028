package tree

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/building"
	"umbra/internal/tree/local"
	"umbra/internal/tree/notes"
	"umbra/internal/tree/upstream"
	"umbra/internal/tuning"
)

// Viewer is a Node that gets the stream from a parent, plays it and relays it.
type Viewer struct {
	*relay
	player playout.Player
	up     upstream.Upstream
	screen *building.Screen // nil in the small picture's node, and where there can be no local paths
	past   *past            // nil unless the viewer takes part in the past
}

// NewViewer returns a viewer that starts to join at its first Advance.
func NewViewer(now unit.Instant, cfg ViewerConfig, env Env) *Viewer {
	return newViewer(now, cfg, env, new(relay))
}

func newViewer(now unit.Instant, cfg ViewerConfig, env Env, r *relay) *Viewer {
	v := &Viewer{relay: r}
	limits := &local.ViewerLimits
	if cfg.Leaf {
		limits = &local.LeafLimits
	} else if cfg.Carrier != nil && cfg.Carrier.Traits().Browser {
		limits = &local.BrowserLimits
	}
	v.init(now, cfg.Config, env, limits, wire.Cone, v.closed)
	if cfg.Phone {
		v.node.Allowance = local.Allowance{Phone: true, Relaying: Stopped}
	}
	v.player = playout.NewPlayer(keeping{env, v}, cfg.Verifier, cfg.Played)
	v.node.Line, v.node.Conns.NAT.Server = cfg.Line, cfg.Keeper
	v.node.Rounds = local.NewRounds(now, now.Add(unit.Jitter(v.node.Rand, tuning.SlowRound)), tuning.EarliestRound)
	v.up.Init(now, &v.node, &v.down, &v.player, cfg.Verifier, cfg.Witness, !cfg.Keeper && !cfg.OnlyReplays)
	v.enterBuilding(now, cfg)
	v.up.Backdate(cfg.Waited)
	v.up.Counter().Relay.Device, v.up.Counter().Relay.Gateway = cfg.Device, cfg.Gateway
	if cfg.ShowsNotes {
		v.up.Notes = notes.NewReader(&v.node, &v.player, cfg.Verifier)
	}
	v.SetOrigins(cfg.Origins)
	v.AddEntries(cfg.Entries)
	v.admitter.Fetch, v.up.Restocked = v.up.Asker().Restock, v.admitter.Restock
	v.serve(&v.player.Store, v.up.Source())
	v.joinPast(now, cfg)
	return v
}

func (v *Viewer) closed(now unit.Instant, c *conn.Conn) {
	v.down.Closed(c)
	v.feeder.Closed(c)
	v.up.Meter.Closed(c)
	v.up.Closed(now, c)
	if v.past != nil {
		v.past.Closed(c)
	}
}

// Receive implements Node.
func (v *Viewer) Receive(now unit.Instant, p *wire.Packet) {
	if v.done {
		return
	}
	if m, ok := p.Msg.(*wire.Ask); ok && !v.node.Quitting {
		if v.node.Named {
			v.node.Conns.AskedAtLink(now, p.Addr, m.Self.Reach)
		}
		v.up.Counter().TakeCounts(now, m)
		v.admitter.Answer(now, p.Addr, m)
	}
	// Without the stream its notes may be old. They are still of use to an origin that has lost its disk.
	if m, ok := p.Msg.(*wire.AskNotes); ok && !v.node.Quitting && (v.source.Flowing(now) || slices.Contains(v.node.Conns.Origins, p.Addr)) {
		v.notesResponder.Answer(now, &v.node, p.Addr, m, v.player.NotesSlice())
	}
	v.receiveIndoors(now, p)
	if v.up.OnAnswer(now, p.Addr, p.Msg) {
		return
	}
	c := v.node.Conns.Receive(now, p)
	if c == nil || v.receivePast(now, c, p) {
		return
	}
	switch {
	case c.Outgoing():
		v.up.Receive(now, c, p)
	case c.Indoors():
		v.feeder.Receive(now, c, p)
	default:
		v.down.Receive(now, c, p)
	}
	if m, ok := p.Msg.(*wire.Probed); ok { // both parents and children time this node's probes
		v.up.Meter.OnProbed(now, c, m)
	}
}

// Advance implements Node.
func (v *Viewer) Advance(now unit.Instant) unit.Instant {
	if v.done {
		return unit.Never
	}
	// Relaying comes first. Everything else can wait the microseconds that it takes.
	next := min(v.down.Send(now), v.feeder.Send(now), v.screen.Advance(now))
	if v.node.Rounds.Wake(now) {
		v.beginRound(now)
		v.admitter.Round(now)
		v.feeder.Round(now)
		v.up.Round(now)
		v.up.TakeOpenings(now, v.admitter.OfferOpenings(now))
		if v.admitter.Busy() {
			v.up.Asker().LookAround(now)
		}
		v.down.SendHeartbeats(now)
		v.node.Rounds.Finished(now, v.down.Subtree.RoundLength())
	}
	next = min(next, v.down.AnswerProbes(now), v.up.Advance(now), v.advancePast(now))
	if v.leavesNow(now) {
		v.up.MayReturn(now)
	}
	return v.node.Rounds.Sleep(min(next, v.advanceQuit(now)))
}

// Quit implements Node.
func (v *Viewer) Quit(now unit.Instant) {
	if !v.node.Quitting {
		v.quit(now.Add(tuning.HandOverTime))
		v.down.HandOver(now)
	}
}

// Resumption returns what a page keeps through a reload. v is the full picture's node.
func (v *Viewer) Resumption(now unit.Instant) *wire.Resumption { return v.up.Resumption(now) }

// Resume has a viewer that has just been made ask for the place and the turn of an earlier one with the same key, which ended so long ago.
func (v *Viewer) Resume(now unit.Instant, r *wire.Resumption, away time.Duration) {
	v.up.Resume(now, r, away)
}

// Woke implements Node. The children have found other parents by now.
func (v *Viewer) Woke(now unit.Instant) {
	v.down.DropAll(now)
	v.up.Woke(now)
}

// Mapped implements Node.
func (v *Viewer) Mapped(now unit.Instant, addr netip.AddrPort) { v.node.Conns.NAT.Mapped(now, addr) }

// SetOrigins implements Node.
func (v *Viewer) SetOrigins(addrs []netip.AddrPort) {
	v.up.Asker().SetOrigins(addrs)
	v.screen.AddEntries(nil) // the origins are its last directories
}

// AddEntries adds to Config.Entries, after a name has resolved.
func (v *Viewer) AddEntries(addrs []netip.AddrPort) {
	v.up.AddEntries(addrs)
	v.screen.AddEntries(addrs)
}

// TellPlayed is for a gateway that has listed a chunk with higher counts than the stream now has. The origin then leaps above them.
func (v *Viewer) TellPlayed(now unit.Instant, played chunk.SignedHeader) {
	if !v.done {
		v.up.Asker().TellPlayed(now, played)
	}
}

// Parent implements Node.
func (v *Viewer) Parent() identity.ID { return v.up.Parent() }

// SpareRate implements Node.
func (v *Viewer) SpareRate() unit.Rate {
	if v.up.Meter.Running() {
		return tuning.ArchiveTrickle
	}
	uplink := v.node.Uplink
	idle := !v.down.Feeds() && v.up.Idle(v.node.Rounds.WakeAt())
	if uplink.Ample || uplink.Capacity() == 0 || idle && !uplink.Declared() {
		return v.down.ArchiveShare(uplink.Capped(local.Unlimited))
	}
	return v.down.ArchiveShare(uplink.Capacity())
}

// SetMaxUpload changes Config.MaxUpload.
func (v *Viewer) SetMaxUpload(now unit.Instant, limit unit.Rate) {
	uplink := v.node.Uplink
	if raised := uplink.Limit != 0 && (limit == 0 || limit > uplink.Limit); raised {
		v.up.Meter.Doubt(now) // it measured only up to the old limit
	}
	uplink.Limit = limit
	v.node.Rounds.Now(now)
}

// Status implements Node.
func (v *Viewer) Status(now unit.Instant) Status {
	s, p := v.status(), &v.player
	s.State, s.Lag = p.StateAt(now)
	s.Place, s.EndUnsure, s.LagMargin = v.up.State(), p.EndUnsure(now), p.Clock.Margin()
	s.OriginNow, s.Played, s.Audience = v.up.Clock().Now(now), p.Played, v.up.Watching()
	s.Counters.Chunks, s.Counters.Gaps, s.Counters.Skips, s.Notes = p.Chunks, p.Gaps, p.Skips, v.Notes()
	s.Past = v.pastStatus()
	s.AlsoFrom, s.Indoors = v.up.AlsoFrom(now), v.screen.Status()
	s.Wait, s.Unanswered = v.up.Asker().Wait(), v.up.Asker().Unanswered(now)
	s.WaitingFor, s.Outdated = v.up.WaitCause(now), p.Waiting == playout.Refused && v.up.Parent().IsZero()
	if s.Parent, s.Standby = v.up.Parent(), v.up.Standby(); !s.Parent.IsZero() {
		s.Depth = v.node.Position.Depth()
	}
	return s
}

// Notes returns Status.Notes, at less cost.
func (v *Viewer) Notes() []byte { return v.up.NewestNotes() }

// Rate returns Status.Rate, at less cost.
func (v *Viewer) Rate() unit.Rate { return v.node.Rate }

// SetLine changes ViewerConfig.Line.
func (v *Viewer) SetLine(line wire.Line) { v.node.Line = line }
