// Package building makes the screens behind one line share one copy of the stream.
//
// They form a tree of their own, which carries whichever picture its head gets. Only the head deals with the tree outside:
//
//	Directory  on an entry peer, tells the screens at one public address of each other
//	Screen     one process's place in the indoor tree, for both pictures
//	Feeder     sends one picture to the screen's children
//
// The slices, their signatures, the heartbeats and the counts are those of the tree outside. Like that tree,
// the package has no I/O and no clock. journal/buildings.md has the design.
package building

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// lookEvery is how often a screen that has neighbours, or is looking for some, looks at its feeds.
const lookEvery = 50 * time.Millisecond

// Config configures NewScreen.
type Config struct {
	// Node is the full picture's, which lasts as long as the process.
	Node *local.Node
	LAN  conn.LAN
	Seed [32]byte
	// Leaf says that the screen feeds nobody.
	Leaf bool
	// Server says that the node is there to relay outside, so it stays a head.
	Server bool
}

// Screen is one process's part in its building. A nil Screen is in none.
type Screen struct {
	node                  *local.Node
	lan                   conn.LAN
	rand                  *rand.Rand
	browser, leaf, server bool

	feeds [2]feed // by picture
	// These follow from the feeds.
	merit      wire.Merit
	places     int
	introducer netip.AddrPort
	downlink   unit.Rate // or from the parent

	visits     visits
	meetings   meetings
	neighbours []*neighbour
	metAt      unit.Instant // when a neighbour was last heard
	family     family
	heir       bool
	slowUntil  unit.Instant // unless it is zero, the screen takes no full picture from outside until then
	unproven   bool         // the head that it had that verdict from had not proved the line the cause
	search     search
	watch      watch
	crowding   crowding
	lot        uint8 // random, to stagger what many screens would do at once

	lookAt, wakeAt unit.Instant
}

// NewScreen returns a screen that looks for its neighbours as soon as it knows its public address.
func NewScreen(now unit.Instant, cfg Config) *Screen {
	s := &Screen{node: cfg.Node, lan: cfg.LAN, rand: randomFrom(cfg.Seed, "screen"), browser: cfg.LAN.Traits().Browser, leaf: cfg.Leaf, server: cfg.Server}
	s.visits, s.meetings = visits{s: s}, meetings{s: s}
	s.family = family{s: s, path: []identity.Tag{s.node.ID.Tag()}, size: 1}
	s.search.began, s.lot = now, uint8(s.rand.Uint32())
	return s
}

// Attach gives the screen the receiver of a picture.
func (s *Screen) Attach(picture chunk.Picture, r Receiver) {
	if s != nil {
		s.feeds[picture] = feed{from: r}
	}
}

// AddEntries takes the entry peers that the link names.
func (s *Screen) AddEntries(addrs []netip.AddrPort) {
	if s == nil {
		return
	}
	v := &s.visits
	if v.entries == nil {
		v.entries = addrs
	}
	for _, addr := range addrs {
		if !slices.Contains(v.entries, addr) {
			v.entries = append(slices.Clip(v.entries), addr)
		}
	}
	if v.hosts != [2]netip.Addr{} {
		v.rank()
	}
}

// Receive handles a message from the screen's directory or from a neighbour.
func (s *Screen) Receive(now unit.Instant, from netip.AddrPort, m *wire.Indoors) {
	if s == nil {
		return
	}
	s.lookAt = now
	switch by := s.visits.at(from); {
	case m.Hello != nil:
		s.onHello(now, from, m.Hello)
	case m.Ring != nil && by >= 0 && m.Ring.To == s.node.ID && m.Ring.Pass != 0 && m.Ring.Pass == s.visits.ranked[by].pass:
		s.visits.company = true
		s.meetings.onRing(now, s.visits.ranked[by], m.Ring)
	case m.Doors != nil:
		s.onDoors(now, from, m.Doors)
	}
}

func (s *Screen) onDoors(now unit.Instant, from netip.AddrPort, m *wire.Doors) {
	current := s.visits.onDoors(now, from, m)
	if !current {
		return
	}
	s.node.TakeServers(m.Servers)
	s.hearOfCrowding(now, m)
	s.search.doors, s.search.apart = m.Doors, m.Apart
	if s.search.heard == 0 {
		s.search.heard = now
	}
}

// Knocked takes an introduction, which may be the directory's call for a visit.
func (s *Screen) Knocked(now unit.Instant, m *wire.Knock) {
	if s != nil && m.Nonce == callBackNonce && now.Sub(s.visits.sentAt) > tuning.ListEvery {
		s.visits.called, s.lookAt = true, now
	}
}

// Advance does what is due, and returns when to call it next.
func (s *Screen) Advance(now unit.Instant) unit.Instant {
	if s == nil {
		return unit.Never
	}
	if now < s.lookAt && s.visits.hosts != [2]netip.Addr{} {
		return s.wakeAt
	}
	s.look(now)
	if read := s.node.Rounds.ReadUpTo(now); read != 0 { // or it would blame its neighbours for its own pause
		s.forget(now, read)
		if s.family.parent != nil {
			s.judgeParent(now, read)
		}
	}
	s.family.update(now)
	s.shareLine(now)
	s.seek(now)
	s.wakeAt = min(s.meetings.advance(now), s.visits.advance(now))
	s.sendHellos(now)
	s.lookAt = min(s.wakeAt, now.Add(tuning.QuickRound))
	if len(s.neighbours) > 0 || s.seeking() && s.search.asked != 0 {
		s.lookAt = min(s.lookAt, now.Add(lookEvery))
		s.wakeAt = min(s.wakeAt, now.Add(2*lookEvery))
	}
	return s.wakeAt
}

// look reads the feeds, and what else the node knows.
func (s *Screen) look(now unit.Instant) {
	self := s.node.Conns.NAT.Self()
	if self.Other != nil {
		s.visits.learn(self.Other.Addr.Addr())
	}
	s.visits.learn(self.Addr.Addr())
	s.visits.follow(s.node.OwnServers())
	if s.node.Counterpart == nil {
		s.feeds[chunk.Small] = feed{}
	}
	if now >= s.slowUntil {
		s.slowUntil = 0
	}
	had := s.merit.Picture()
	s.merit, s.introducer = 0, netip.AddrPort{}
	s.read(now, chunk.Small)
	s.read(now, chunk.Full)
	if s.merit.Picture() < had {
		s.visits.hurry()
	}
	s.places = s.usualPlaces()
}

func (s *Screen) read(now unit.Instant, picture chunk.Picture) {
	f := &s.feeds[picture]
	if f.from == nil {
		return
	}
	forged := f.Forged
	f.read(now)
	s.watch.cheated = s.watch.cheated || f.Indoors && f.Forged > forged && s.family.parent != nil && f.Parent == s.family.parent.id
	if f.Indoors || !f.Wanted {
		f.outsideAt = 0
	} else if f.Flowing && f.sound() {
		f.outsideAt = now
	}
	if f.outsideAt != 0 && now.Sub(f.outsideAt) < tuning.MeritLasts {
		s.merit = meritOf[picture]
		if f.Relays || s.server {
			s.merit |= wire.RelaysOutside
		}
	}
	if f.Downlink != 0 && picture == chunk.Full && !f.Indoors && s.family.parent == nil {
		s.downlink = f.Downlink
	}
	if f.Introducer.IsValid() {
		s.introducer = f.Introducer
	}
}

// usualPlaces is zero for a screen that would keep the building's full picture from those below it.
func (s *Screen) usualPlaces() int {
	parent := s.family.parent
	switch {
	case !s.mayFeed():
		return 0
	case parent != nil && parent.said.Flowing[chunk.Full] && !s.feeds[chunk.Full].Wanted:
		return 0
	case s.browser:
		return tuning.TabFeeds
	}
	return tuning.ProgramFeeds
}

// sound reports whether either picture arrives as it should.
func (s *Screen) sound() bool {
	return s.feeds[chunk.Full].sound() || s.feeds[chunk.Small].sound()
}

func (s *Screen) head() wire.Head {
	if parent := s.family.parent; parent != nil {
		return parent.said.Head
	}
	h := wire.Head{Tag: s.node.ID.Tag(), Merit: s.merit, Screens: uint16(s.family.size)}
	if s.places > 0 {
		h.Merit |= wire.FeedsIndoors
	}
	if s.search.began == 0 {
		h.Merit |= wire.AsksOutside
	}
	return h
}

func (s *Screen) door() wire.Door {
	children := len(s.family.children)
	return wire.Door{
		ID: s.node.ID, Head: s.head(), Depth: uint8(len(s.family.path) - 1), Unreached: s.meetings.refuted > 0 && s.head().Screens == 1,
		Free: uint8(max(0, s.places-children)), Spare: uint8(max(0, s.places*tuning.FeedsInNeed-children)),
	}
}

func (s *Screen) send(now unit.Instant, to netip.AddrPort, m *wire.Indoors) {
	s.node.Conns.SendPlain(now, to, m)
}

// Guide says where the screen should get a picture now.
func (s *Screen) Guide(picture chunk.Picture) Guide {
	if s == nil {
		return Guide{}
	}
	parent := s.family.parent
	if parent == nil {
		barred := s.crowding.shares[picture].barred || picture == chunk.Full && s.slowUntil != 0
		housed := s.seeking() && (s.metAt != 0 || s.inBuilding() && s.crowding.screens > 2*tuning.ScreensPerDoor)
		return Guide{Pause: s.seeking() || barred, StayIn: housed || barred, Member: housed, Barred: barred, Unproven: s.inheritsUnproven(), Downlink: s.downlink}
	}
	byItself := picture == chunk.Small && s.watch.fetchesSmall
	outing := s.watch.outing && (picture == chunk.Small || !parent.said.SlowLine || s.watch.lack < lacksAll || !s.feeds[chunk.Full].HasSmall)
	stay := !outing && !byItself
	g := Guide{Pause: stay, StayIn: stay, Member: true, Heir: s.heir, Downlink: s.downlink, SlowLine: parent.said.SlowLine, Unproven: parent.said.Unproven, Shared: parent.said.Head.Merit.Picture() == meritOf[picture]}
	if parent.said.Flowing[picture] && (stay || parent.said.Sound) && (picture == chunk.Small || !s.testsLine()) {
		g.Feeder = parent.id
	}
	return g
}

func (s *Screen) inheritsUnproven() bool { return s.slowUntil != 0 && s.unproven }

// Kin returns the neighbour above the screen, if it has one, and then those right below it.
func (s *Screen) Kin() (ids []identity.ID) {
	if s == nil {
		return nil
	}
	if parent := s.family.parent; parent != nil {
		ids = append(ids, parent.id)
	}
	for _, n := range s.family.children {
		ids = append(ids, n.id)
	}
	return ids
}

// Gives reports whether the screen may send its neighbours anything.
func (s *Screen) Gives() bool { return s != nil && s.mayFeed() }

func (s *Screen) mayFeed() bool {
	n := s.node
	turnedOff := n.Uplink.Limit != 0 && n.Uplink.Limit < max(n.Rate, unit.Mbps) // such a limit is how a user turns relaying off
	return !s.leaf && !n.IsPhone() && n.Allowance.Relaying == local.Relays && !n.Quitting && !turnedOff
}

// Feeds reports whether a peer is one of the screen's children.
func (s *Screen) Feeds(peer identity.ID) bool {
	return s != nil && slices.ContainsFunc(s.family.children, func(n *neighbour) bool { return n.id == peer })
}

// choosesSmall reports whether the screen has given the full picture up, or is about to though that still comes well.
func (s *Screen) choosesSmall() bool {
	full, small := &s.feeds[chunk.Full], &s.feeds[chunk.Small]
	return small.Wanted && (!full.Wanted || small.Depends && full.Healthy)
}

// OwesSmall reports whether a screen below this one needs the small picture, so that this one must fetch it too.
func (s *Screen) OwesSmall() bool {
	return s != nil && slices.ContainsFunc(s.family.children, func(n *neighbour) bool { return n.said.WantsSmall })
}

// LeadsBuilding reports whether a place outside would serve several screens through this one.
func (s *Screen) LeadsBuilding() bool {
	return s != nil && s.family.parent == nil && s.family.size >= tuning.ScreensPerDoor
}
