package pictures

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// ViewerConfig configures NewViewer.
type ViewerConfig struct {
	tree.ViewerConfig
	// Small takes the small picture while it stands in for the full one. If it is nil, the viewer never joins that tree.
	Small playout.Sink
	// WholeSmall, if it is not nil, takes all of the small picture, as a gateway needs. The viewer then stays in that tree.
	WholeSmall playout.Sink
	// LiveFor, if it is not nil, is told before each chunk for the screen how much longer that is young enough for the state "live".
	LiveFor func(time.Duration)
	// SmallVerifier is nil except in the simulator, whose peers share their results.
	SmallVerifier chunk.Verifier
}

// Viewer is the nodes of a viewer, keeper or relay. It is in the small picture's tree
// while it lacks the full picture, and while that tree needs its upload.
type Viewer struct {
	nodes
	Full *tree.Viewer

	cfg      ViewerConfig
	screen   screen
	choice   choice
	relaying tree.Relaying // as last set
	counted  int64         // the relayed bytes that FollowConsent has told of
	viewer   *tree.Viewer  // the small node, or the last one
	lookedAt unit.Instant
	saw      playout.State // the full picture's, then
	neededAt unit.Instant  // when there was last a reason to be in the small tree
}

// NewViewer returns a viewer that starts to join the full picture's tree at its first Advance. env takes that picture.
func NewViewer(now unit.Instant, cfg ViewerConfig, env tree.Env) *Viewer {
	v := &Viewer{cfg: cfg, screen: newScreen(env, cfg)}
	v.Full = tree.NewViewer(now, cfg.ViewerConfig, fullEnv{env, fullSink{&v.screen}})
	if cfg.Phone {
		v.relaying = tree.Stopped
	}
	v.screen.began = v.began
	if cfg.Small != nil && !cfg.Keeper {
		v.Full.OnBridged(v.screen.passBridged)
	}
	v.nodes = nodes{Node: v.Full, network: env, config: cfg.Config}
	return v
}

// AddEntries adds to Config.Entries, after a name has resolved.
func (v *Viewer) AddEntries(addrs []netip.AddrPort) {
	for _, addr := range addrs {
		if !slices.Contains(v.config.Entries, addr) {
			v.config.Entries = append(slices.Clip(v.config.Entries), addr)
		}
	}
	v.Full.AddEntries(addrs)
	if v.small != nil {
		v.viewer.AddEntries(addrs)
	}
}

// SetMaxUpload changes Config.MaxUpload. A viewer that saves data stays under it, and relays nothing.
func (v *Viewer) SetMaxUpload(now unit.Instant, limit unit.Rate) {
	v.cfg.MaxUpload, v.config.MaxUpload = limit, limit
	if v.saving() {
		v.config.MaxUpload = min(cmp.Or(limit, tuning.WatchingUpload), tuning.WatchingUpload)
	}
	v.Full.SetMaxUpload(now, v.config.MaxUpload)
}

// Status implements tree.Node. It is the full picture's, but either tree may have told of the keepers.
func (v *Viewer) Status(now unit.Instant) tree.Status {
	s := v.Full.Status(now)
	if v.viewer != nil && (len(s.Keepers) == 0 || s.Parent.IsZero()) {
		named, none := v.viewer.Keepers()
		if len(named) > 0 {
			s.Keepers = named
		}
		s.NoKeepers = len(s.Keepers) == 0 && (s.NoKeepers || none)
	}
	return s
}

// Played returns the newest chunk that was played in either picture, perhaps by an earlier process.
func (v *Viewer) Played() uint64 { return v.screen.shown }

// Advance implements tree.Node.
func (v *Viewer) Advance(now unit.Instant) unit.Instant {
	v.screen.now = now
	if v.saving() && !v.choice.forgoes && !v.screen.admitted && v.joinsSmall() {
		v.choose(now) // before it asks for the full place that an answer may just have offered
	}
	next := v.Full.Advance(now)
	due := now.Sub(v.lookedAt) >= tuning.QuickRound || v.screen.fullState != v.saw
	if due && v.joinsSmall() && !v.quitting {
		v.lookedAt, v.saw = now, v.screen.fullState
		v.choose(now)
		v.joinOrLeave(now)
	}
	return min(next, v.advanceSmall(now), v.screen.advance(now))
}

func (v *Viewer) joinsSmall() bool { return v.cfg.Small != nil && !v.cfg.OnlyReplays }

// joinOrLeave keeps the viewer in the small tree while it has a reason to be there, and then until its children have found other parents.
func (v *Viewer) joinOrLeave(now unit.Instant) {
	if v.Full.HearsOfSmall() && (v.wantsSmall(now) || v.Full.OwesSmallIndoors() || v.Full.OwesSmall() && !v.Full.Narrow()) {
		v.neededAt = now
	}
	if v.small == nil {
		v.screen.smallState = playout.Joining
		if v.neededAt == now {
			v.join(now)
		}
		return
	}
	unneeded := now.Sub(v.neededAt) > tuning.KeepSmallFor || v.neededAt != now && v.smallIsInTheWay(now)
	v.viewer.Retire(unneeded)
	if unneeded && !v.viewer.HasChildren() {
		v.small.Quit(now)
	} else if unneeded && v.Full.Narrow() { // it cannot wait until it hears of places for them
		v.viewer.PressChildren(now)
	}
}

func (v *Viewer) join(now unit.Instant) {
	cfg := tree.ViewerConfig{Config: v.smallConfig(v.cfg.SmallVerifier), Keeper: v.cfg.Keeper, Leaf: v.cfg.Leaf, Phone: v.cfg.Phone, Line: v.cfg.Line}
	v.viewer = v.Full.NewCounterpart(now, cfg, smallEnv{smallSink{&v.screen}, v.network})
	v.viewer.StandInFor(now, v.Full)
	v.small, v.fullIntroduces = v.viewer, v.Full.Introduces
}
