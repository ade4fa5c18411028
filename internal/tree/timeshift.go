package tree

import (
	"iter"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/timeshift"
	"umbra/internal/tuning"
)

// This file joins a viewer's nodes in both pictures to package timeshift.

const (
	// A leaf that looks back asks for hollow slices every hollowEvery, each time for hollowFor.
	hollowEvery = 400 * time.Millisecond
	hollowFor   = 1500 * time.Millisecond
	// hollowRate is about what hollow slices take.
	hollowRate = 20 * unit.Kbps
)

// past is shared by a process's two nodes, and is the timeshift.Tree of its Node.
type past struct {
	*timeshift.Node
	nodes [chunk.Pictures]*Viewer // the small one is nil, or done, while the process is not in that tree
	// looksBack says that nothing here needs the live video.
	looksBack bool
	asked     [chunk.Pictures]struct {
		at   unit.Instant // when the node last asked for hollow slices, or zero once it has taken that back
		from *conn.Conn
	}
}

// keeping shows the past each chunk that a node plays.
type keeping struct {
	playout.Sink
	viewer *Viewer
}

func (k keeping) Play(c *chunk.Chunk) {
	if p := k.viewer.past; p != nil {
		p.Played(k.viewer.node.Conns.Picture, c)
	}
	k.Sink.Play(c)
}

func (v *Viewer) joinPast(now unit.Instant, cfg ViewerConfig) {
	if cfg.Past != nil {
		v.past = &past{nodes: [chunk.Pictures]*Viewer{v}}
		v.past.Node = timeshift.New(*cfg.Past, &v.node, v.past, cfg.Verifier)
		v.player.KeepBridged = func(c *chunk.Chunk) { v.past.Played(chunk.Small, c) }
	}
	if v.node.OnlyReplays = cfg.OnlyReplays; cfg.OnlyReplays {
		v.up.Forgo(now, true)
	}
}

func (v *Viewer) sharePast(small *Viewer) {
	if small.past = v.past; v.past != nil {
		v.past.nodes[chunk.Small] = small
	}
}

// Past returns the viewer's part in the past. It is nil without ViewerConfig.Past.
func (v *Viewer) Past() *timeshift.Node {
	if v.past == nil {
		return nil
	}
	return v.past.Node
}

// LookBack says whether the viewer's only screen shows the past. A leaf may then lend its slot, and gets a gap for that time.
func (v *Viewer) LookBack(back bool) { v.past.looksBack = back }

// PastStatus says where a viewer gets the past, and to how many it sends that.
type PastStatus struct {
	Parent   identity.ID
	Children int
	// Lent says that the viewer's live slot carries no video.
	Lent bool
}

func (v *Viewer) pastStatus() (s PastStatus) {
	if p := v.past; p != nil {
		s = PastStatus{p.Parent(), p.Children(), p.asked[chunk.Full].at != 0 || p.asked[chunk.Small].at != 0}
	}
	return s
}

// LendsSlot reports whether the node is asking its parent for no video, so that none is missed.
func (v *Viewer) LendsSlot() bool { return v.past != nil && v.past.asked[v.node.Conns.Picture].at != 0 }

// HasLentSlot reports whether the viewer has lately done without the live video.
func (v *Viewer) HasLentSlot(now unit.Instant) bool {
	if v.past == nil {
		return false
	}
	for node := range v.past.each {
		if node.player.TakesHollow(now) {
			return true
		}
	}
	return false
}

// receivePast reports whether a packet was for the past alone.
func (v *Viewer) receivePast(now unit.Instant, c *conn.Conn, p *wire.Packet) bool {
	if v.past == nil {
		return false
	}
	if m, ok := p.Msg.(*wire.Hollow); ok && m.For > 0 {
		v.past.Wanted(now)
	}
	return v.past.Receive(now, c, p)
}

func (v *Viewer) advancePast(now unit.Instant) unit.Instant {
	p, picture := v.past, v.node.Conns.Picture
	if p == nil {
		return unit.Never
	}
	p.Heard(picture, v.node.Bulletins.Signed, v.node.Store.Tip())
	if picture == chunk.Small {
		return unit.Never
	}
	if small := p.nodes[chunk.Small]; small != nil && small.done {
		p.nodes[chunk.Small], p.asked[chunk.Small].at = nil, 0
	}
	for node := range p.each {
		p.askHollow(now, node) // before the request that is to use the slot
	}
	fetching, _ := p.Fetching()
	v.node.Replays = v.node.OnlyReplays || fetching && p.placeless()
	return p.Advance(now)
}

// placeless reports whether the viewer has no place in either tree, and has had none.
func (p *past) placeless() bool {
	for v := range p.each {
		if v.player.Admitted() || v.up.ParentConn() != nil {
			return false
		}
	}
	return true
}

// lendsSlot reports whether the viewer should do without the live video. Its return then takes longer, so it does only if the upload is needed.
func (p *past) lendsSlot(v *Viewer) bool {
	if !p.looksBack || !v.player.Admitted() || v.down.Feeds() {
		return false
	}
	fetching, refused := p.Fetching()
	for node := range p.each {
		// One that could feed others can feed nobody meanwhile, so it lends only when it has been refused.
		if node.node.SafeSlots() > 0 && !refused || node.feeder.Len() > 0 {
			return false
		}
	}
	short := v.node.Position.Short != 0
	return fetching && (short || refused || v.node.Narrow || v.node.Small()) || short && v.node.Crowd() > tuning.StandbyCrowd
}

// askHollow asks no origin, since that passes no past on.
func (p *past) askHollow(now unit.Instant, v *Viewer) {
	asked, parent := &p.asked[v.node.Conns.Picture], v.up.ParentConn()
	switch lends := parent != nil && !parent.Indoors() && v.node.Position.Depth() > 1 && p.lendsSlot(v); {
	case lends && (asked.at == 0 || asked.from != parent || now.Sub(asked.at) >= hollowEvery):
		asked.at, asked.from = now, parent
		v.player.ExpectHollow(now)
		v.node.Conns.Send(now, parent, &wire.Hollow{For: hollowFor})
	case !lends && asked.at != 0:
		v.player.EndHollow()
		v.node.Rounds.Now(now) // its report asks for the chunk that is under way
		if asked.at = 0; parent != nil {
			v.node.Conns.Send(now, parent, &wire.Hollow{})
			v.node.Conns.Send(now, parent, &wire.Hollow{}) // a lost one would cost the viewer a second
		}
	}
}

func (p *past) each(yield func(*Viewer) bool) {
	for _, v := range p.nodes {
		if v != nil && !v.done && !yield(v) {
			return
		}
	}
}

func (p *past) Parents() (conns []*conn.Conn) {
	for v := range p.each {
		if c := v.up.ParentConn(); c != nil && !c.Indoors() {
			conns = append(conns, c)
		}
	}
	return conns
}

func (p *past) Kin() []identity.ID { return p.nodes[chunk.Full].screen.Kin() }

func (p *past) GivesIndoors() bool { return p.nodes[chunk.Full].screen.Gives() }

func (p *past) Neighbours() iter.Seq[*conn.Conn] {
	return func(yield func(*conn.Conn) bool) {
		if v := p.nodes[chunk.Full]; v.node.Replays && v.up.RendezvousConn() != nil && !yield(v.up.RendezvousConn()) {
			return
		}
		for v := range p.each {
			for c := range v.down.Children.Relays() {
				if !yield(c) {
					return
				}
			}
		}
	}
}

func (p *past) Strangers() (peers []wire.Contact) {
	for _, addr := range p.nodes[chunk.Full].up.Asker().Servers() {
		peers = append(peers, wire.Contact{Features: wire.Introduces | wire.AcceptsTCP, Way: wire.Way{Addr: addr, Reach: wire.Open}})
	}
	for v := range p.each {
		peers = append(peers, v.up.Acquaintances()...)
	}
	return peers
}

func (p *past) Self(now unit.Instant) (self wire.Contact) {
	for v := range p.each {
		if self, _ = v.source.Advertise(now); self.Reachable() {
			break
		}
	}
	return self
}

func (p *past) Live(now unit.Instant) (load timeshift.Load) {
	for v := range p.each {
		hollow := v.down.Children.Hollow(now)
		fed := v.down.Children.Len() - hollow
		wire, slot := tuning.Feed(v.node.Rate, tuning.WireCost), tuning.Feed(v.node.Rate, v.node.Tuning.SafeCost)
		load.Rate += wire*unit.Rate(fed) + hollowRate*unit.Rate(hollow)
		load.Margin += (slot - wire) * unit.Rate(fed)
		load.Lent += wire * unit.Rate(hollow)
		load.Children += fed
	}
	return load
}

func (p *past) IsHollow(now unit.Instant, id identity.ID) bool {
	for v := range p.each {
		if v.down.Children.IsHollow(now, id) {
			return true
		}
	}
	return false
}

func (p *past) KnowsOffAir(picture chunk.Picture, c *chunk.Chunk) bool {
	return p.nodes[chunk.Full].player.Refuses(picture, c)
}
