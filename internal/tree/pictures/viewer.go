package pictures

import (
	"cmp"
	"net/netip"
	"slices"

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
	// SmallVerifier is nil except in the simulator, whose peers share their results.
	SmallVerifier chunk.Verifier
}

// Viewer is the nodes of a viewer, keeper or relay. It is in the small picture's tree
// while it lacks the full picture, and while it has upload that only the small one can use.
type Viewer struct {
	nodes
	Full *tree.Viewer

	cfg      ViewerConfig
	screen   screen
	choice   choice
	viewer   *tree.Viewer // the small node, or the last one
	upload   unit.Rate    // that the small node was given
	lookedAt unit.Instant
	neededAt unit.Instant // when there was last a reason to be in the small tree
}

// NewViewer returns a viewer that starts to join the full picture's tree at its first Advance. env takes that picture.
func NewViewer(now unit.Instant, cfg ViewerConfig, env tree.Env) *Viewer {
	v := &Viewer{cfg: cfg, screen: screen{full: env, small: cfg.Small, shown: cfg.Played, told: Unused}}
	v.Full = tree.NewViewer(now, cfg.ViewerConfig, fullEnv{env, fullSink{&v.screen}})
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
	if v.small != nil {
		v.viewer.SetMaxUpload(now, v.config.MaxUpload)
	}
}

// Played returns the newest chunk that was played in either picture, perhaps by an earlier process.
func (v *Viewer) Played() uint64 { return v.screen.shown }

// Advance implements tree.Node.
func (v *Viewer) Advance(now unit.Instant) unit.Instant {
	if v.smallSent > 0 && v.cfg.Upload == 0 { // a declared upload has been split
		v.Full.Charge(now, v.smallSent)
	}
	v.smallSent = 0
	next := v.Full.Advance(now)
	if now.Sub(v.lookedAt) >= tuning.QuickRound && v.cfg.Small != nil && !v.quitting {
		v.lookedAt = now
		v.choose(now)
		v.joinOrLeave(now)
	}
	return min(next, v.advanceSmall(now), v.screen.advance(now))
}

func (v *Viewer) joinOrLeave(now unit.Instant) {
	offered := v.Full.HearsOfSmall()
	if !offered && v.small == nil {
		return
	}
	spare := v.spareUpload()
	upload := max(spare, tuning.WatchingUpload)
	if offered && (spare >= tuning.LeastSmallUpload && !v.saving() || v.wantsSmall(now)) {
		v.neededAt = now
	}
	switch {
	case v.small == nil && v.neededAt == now:
		v.join(now, upload)
	case v.small == nil:
	case now.Sub(v.neededAt) > tuning.KeepSmallFor:
		v.small.Quit(now)
		v.share(0)
	case upload < v.upload.Times(1-tuning.SmallUploadStep) || upload > v.upload.Times(1+tuning.SmallUploadStep):
		v.viewer.SetUpload(upload)
		v.share(upload)
	}
}

// spareUpload returns what the small picture may have: a fixed share of a server's upload, and what is left of anybody else's.
func (v *Viewer) spareUpload() unit.Rate {
	values := valuesOf(v.config)
	if v.cfg.Upload != 0 {
		return v.cfg.Upload.Times(values.SmallAtServers)
	}
	return v.Full.Remainder().Times(values.SmallOfRemainder)
}

// share notes the small node's upload, and takes it out of a declared one.
func (v *Viewer) share(small unit.Rate) {
	v.upload = small
	if v.cfg.Upload != 0 {
		v.Full.SetUpload(v.cfg.Upload - small)
	}
}

func (v *Viewer) join(now unit.Instant, upload unit.Rate) {
	cfg := tree.ViewerConfig{Config: v.smallConfig(v.cfg.SmallVerifier, upload), Keeper: v.cfg.Keeper, Leaf: v.cfg.Leaf, Line: v.cfg.Line}
	v.viewer = tree.NewViewer(now, cfg, smallEnv{smallSink{&v.screen}, &v.nodes})
	v.small, v.fullIntroduces = v.viewer, v.Full.Introduces
	v.share(upload)
	if v.mapped.IsValid() {
		v.small.Mapped(now, v.mapped)
	}
}

func valuesOf(cfg tree.Config) *tuning.Values { return cmp.Or(cfg.Tuning, &tuning.Default) }
