package tree_test

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// twins is a broadcast with two origins, whose lines can be cut.
type twins struct {
	*internet
	first, backup *twin
	// parted, if set, reports whether two machines cannot reach each other.
	parted  func(a, b *machine) bool
	archive []archived    // all that either origin has signed
	loop    time.Duration // if set, the source repeats after so long
}

// twin is one of the origins, with its disk and its source.
type twin struct {
	*machine
	node      *failover.Broadcaster
	decisions decision.Set
	reserved  uint64
	private   netip.AddrPort // what it takes for its own address, if it is behind a router
	reopening failover.Reopening
	noSource  bool
	cutsApart bool          // its chunks differ from the other's
	ownRhythm bool          // and it knows why
	later     time.Duration // its feed is so many whole seconds behind the encoder
	ahead     time.Duration // its computer's clock is so far ahead
	counter   leaper
	inChunk   bool
	causes    []failover.Cause // of its takeovers
}

// cuttable is a node that hears nothing from machines that it is parted from.
type cuttable struct {
	tree.Node
	w *twins
	m *machine
}

func (c cuttable) Receive(now unit.Instant, p *wire.Packet) {
	if c.w.parted == nil {
		c.Node.Receive(now, p)
		return
	}
	from := c.w.hosts[slices.IndexFunc(c.w.hosts, func(m *machine) bool { return slices.Contains(m.addrs, p.Addr) })]
	if !c.w.parted(from, c.m) && !c.w.parted(c.m, from) {
		c.Node.Receive(now, p)
	}
}

func newTwins(t *testing.T) *twins {
	w := &twins{internet: &internet{t: t, now: 1e18}}
	w.first, w.backup = &twin{machine: w.add(hasIPv4, 20*streamRate)}, &twin{machine: w.add(hasIPv4, 6*streamRate)}
	w.start(w.first)
	w.start(w.backup)
	return w
}

func (w *twins) link() []netip.AddrPort {
	if w.backup.private.IsValid() {
		return w.first.addrs
	}
	return slices.Concat(w.first.addrs, w.backup.addrs)
}

func (w *twins) start(o *twin) {
	o.node = failover.NewBroadcaster(w.now.Add(o.ahead), w.nextStart(o), signing{o.machine, w})
	o.Node = cuttable{clockAhead{o.node, o.ahead}, w, o.machine}
}

// nextStart readies an origin for another start, and returns its settings.
func (w *twins) nextStart(o *twin) failover.BroadcasterConfig {
	o.config.Seed[1]++
	o.config.Origins, o.inChunk = w.link(), false
	return failover.BroadcasterConfig{
		OriginConfig: tree.OriginConfig{
			Config: o.config, Key: broadcastKey, Rate: streamRate, Began: 1e18, Restarted: w.now > 1e18, Backup: o == w.backup,
			Reserved: o.reserved, ReservedAt: w.now.Add(-time.Second), Reserve: func(seq uint64) { o.reserved = seq },
			Unshown: signing{o.machine, w}.Play,
		},
		Counter: &o.counter,
		Addr:    cmp.Or(o.private, o.addrs[0]), Decisions: o.decisions, OnDecisions: func(set decision.Set) { o.decisions = set },
		Reopen: o.reopening.At != 0, Reopening: o.reopening,
		Fingerprint: func(chunk []byte) uint64 { return binary.BigEndian.Uint64(chunk) },
		OnDuty: func(acting bool, why failover.Cause) {
			if acting {
				o.causes = append(o.causes, why)
			}
		},
	}
}

// clockAhead is a node whose clock is ahead.
type clockAhead struct {
	tree.Node
	ahead time.Duration
}

func (c clockAhead) Receive(now unit.Instant, p *wire.Packet) { c.Node.Receive(now.Add(c.ahead), p) }

func (c clockAhead) Advance(now unit.Instant) unit.Instant {
	return min(c.Node.Advance(now.Add(c.ahead)), now.Add(c.ahead+time.Second)).Add(-c.ahead)
}

func (w *twins) watch(count int) (viewers []*machine) {
	for range count {
		m := w.add(hasIPv4, leafUpload)
		m.config.Origins = w.link()
		m.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m), w, m}
		viewers = append(viewers, m)
	}
	w.run(4 * time.Second)
	return viewers
}

// run passes the time, while one encoder sends a chunk each second to both origins.
func (w *twins) run(d time.Duration) {
	const step = 100 * time.Millisecond
	for end := w.now.Add(d); w.now < end; w.pass(step) {
		for _, o := range []*twin{w.first, w.backup} {
			if o.Node == nil || o.noSource {
				continue
			}
			now := w.now.Add(o.ahead)
			if time.Duration(w.now)%time.Second == 0 {
				if o.inChunk {
					o.node.Feed.EndChunk(now)
				}
				if o.ownRhythm {
					o.node.Feed.BeginTimed(now, slicer.Start{Keyframe: true, Made: now, After: time.Second, OwnRhythm: true})
				} else {
					o.node.Feed.BeginChunk(now, true)
				}
				if o.cutsApart {
					o.node.Feed.Write(now, []byte{0})
				}
				o.inChunk = true
			}
			if o.inChunk {
				o.node.Feed.Write(now, binary.BigEndian.AppendUint64(nil, uint64(1e18+w.now.Add(-o.later).Sub(1e18-unit.Instant(w.loop))%cmp.Or(w.loop, math.MaxInt64))))
			}
		}
	}
}

// isolate parts some machines from all the others.
func (w *twins) isolate(side ...*machine) {
	w.parted = func(a, b *machine) bool { return slices.Contains(side, a) != slices.Contains(side, b) }
}

func (w *twins) expectEnded(when string, want bool) {
	w.t.Helper()
	for _, o := range []*twin{w.first, w.backup} {
		if ended, _ := o.decisions.Ended(); o.Node != nil && ended != want {
			w.t.Errorf("%s, the origin at %v has %v", when, o.addrs, o.decisions.All())
		}
	}
}

func TestAnOriginThatStandsByCannotUndoAReopening(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	for _, ends := range []*twin{w.first, w.backup} {
		for _, reopens := range []*twin{w.first, w.backup} {
			for _, pause := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
				ends.node.SetEnded(w.now, true)
				w.run(pause)
				w.expectEnded("after the end", true)
				reopens.node.SetEnded(w.now, false)
				w.run(3 * time.Second)
				w.expectEnded("after the reopening", false)
				w.expect("after the reopening", playout.Live, viewers)
			}
		}
	}
}

func TestABackupThatMissedTheReopeningGoesOnWithTheShow(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	w.first.node.SetEnded(w.now, true)
	w.run(time.Second)
	w.backup.Node = nil
	w.first.node.SetEnded(w.now, false)
	w.run(3 * time.Second)
	w.first.Node = nil
	w.start(w.backup)
	w.run(8 * time.Second)
	w.expect("after the takeover", playout.Live, viewers)

	w.start(w.first)
	w.run(3 * time.Second)
	w.expectEnded("after the two have met", false)
}

func TestAnEndOnOneSideOfASplitEndsBoth(t *testing.T) {
	t.Parallel()
	for _, atBackup := range []bool{false, true} {
		w := newTwins(t)
		viewers := w.watch(4)
		w.isolate(w.backup.machine, viewers[0], viewers[1])
		w.run(5 * time.Second)
		ends := map[bool]*twin{false: w.first, true: w.backup}[atBackup]
		ends.node.SetEnded(w.now, true)
		w.run(5 * time.Second)
		// The viewers meet first, and carry word of the side that went on.
		w.parted = func(a, b *machine) bool { return a == w.first.machine && b == w.backup.machine }
		w.run(3 * time.Second)
		w.parted = nil
		w.run(15 * time.Second)
		w.expectEnded("after the two sides have met", true)
		w.expect("after the two sides have met", playout.Ended, viewers)
	}
}

func TestAnEndThatAnIsolatedOriginRepeatsDoesNotEndTheShow(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(4)
	w.first.node.SetEnded(w.now, true)
	w.run(time.Second)
	w.first.Node = nil
	w.isolate(w.first.machine, viewers[0])
	w.run(3 * time.Second)
	w.backup.node.SetEnded(w.now, false)
	w.start(w.first)
	w.run(5 * time.Second)
	w.expect("beside the first origin", playout.Ended, viewers[:1])
	w.parted = nil
	for range 200 {
		w.run(100 * time.Millisecond)
		if ended, _ := w.backup.decisions.Ended(); ended {
			t.Fatalf("the backup has %v", w.backup.decisions.All())
		}
	}
	w.expectEnded("after the two have met", false)
	w.expect("after the two have met", playout.Live, viewers)
}

// cleanSince fails if a viewer has had a gap since its counters were taken, or has not played a chunk for each second.
func (w *twins) cleanSince(viewers []*machine) (check func()) {
	began, before := w.now, map[*machine]tree.Status{}
	for _, m := range viewers {
		before[m] = m.Status(w.now)
	}
	return func() {
		w.t.Helper()
		for _, m := range viewers {
			if played, want := m.Status(w.now).Counters.Chunks-before[m].Counters.Chunks, int(w.now.Sub(began)/time.Second); int(played) != want {
				w.t.Errorf("the viewer at %v has played %d chunks in %d s", m.addrs, played, want)
			}
		}
	}
}

func (w *twins) expectActing(when string, want *twin, causes ...failover.Cause) {
	w.t.Helper()
	for _, o := range []*twin{w.first, w.backup} {
		if o.Node != nil && (o.node.Acting() != nil) != (o == want) {
			w.t.Errorf("%s, the origin at %v acts: %v", when, o.addrs, o != want)
		}
	}
	if got := slices.Concat(w.backup.causes, w.first.causes); !slices.Equal(got, causes) {
		w.t.Errorf("%s, the takeovers were because %q", when, got)
	}
}

func TestAnOriginThatStartedBeforeItsNetworkDoesNotDisplaceTheOneThatServes(t *testing.T) {
	t.Parallel()
	for _, noSource := range []bool{true, false} {
		w := newTwins(t)
		viewers := w.watch(3)
		w.first.Node = nil
		w.run(5 * time.Second)
		check := w.cleanSince(viewers)
		w.isolate(w.first.machine)
		w.first.noSource = noSource
		w.start(w.first)
		w.run(4 * time.Second)
		w.parted = nil
		w.run(6 * time.Second)
		w.expectActing("after the first origin's line has come up", w.backup, failover.OriginSilent)
		w.first.noSource = false
		w.run(14 * time.Second)
		w.expectActing("once it has caught up", w.first, failover.OriginSilent, failover.HandBack)
		check()
	}
}

func TestABackupWithNoSourceDoesNotDisplaceTheFirstOrigin(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(4)
	check := w.cleanSince(viewers[1:])
	w.isolate(w.backup.machine, viewers[0])
	w.backup.noSource = true
	w.run(10 * time.Second)
	w.parted, w.backup.noSource = nil, false // the encoder is back at once
	w.run(8 * time.Second)
	w.expectActing("after the backup's line has come back", w.first, failover.OriginSilent)
	w.expect("after the backup's line has come back", playout.Live, viewers)
	check()
}

func TestAnOriginThatReachesOnlyTheOtherStandsByUntilViewersReachIt(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	check := w.cleanSince(viewers)
	w.parted = func(a, b *machine) bool { return a == w.first.machine && b != w.backup.machine }
	w.run(30 * time.Second)
	w.expectActing("while the first origin is cut off from viewers", w.backup, failover.Unreached)
	w.parted = nil
	w.run(8 * time.Second)
	w.expectActing("once they reach it", w.first, failover.Unreached, failover.HandBack)
	check()
}

func TestTheTwoMeetWhenOnlyTheFirstKnowsTheOthersAddress(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.watch(2)
	w.first.Node = nil
	w.run(5 * time.Second)
	moved := w.add(hasIPv4, w.first.config.Upload)
	w.first = &twin{machine: moved, reserved: w.first.reserved}
	w.start(w.first)
	w.run(3 * time.Second)
	w.expectActing("after the first origin has moved", w.backup, failover.OriginSilent)
}

func TestAViewerKeepsTheBackupsAddressWhenItLooksTheLinkUpAgain(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	m := w.add(hasIPv4, leafUpload)
	m.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m), w, m} // its link names only the first
	w.run(8 * time.Second)
	w.first.Node = nil
	w.run(5 * time.Second)
	w.backup.Node = nil
	w.run(10 * time.Second)
	m.SetOrigins(w.first.addrs)
	w.start(w.backup) // it takes over again only if a viewer turns to it
	w.run(15 * time.Second)
	w.expect("after the backup's restart", playout.Live, []*machine{m})
}

func TestViewersFollowABackupThatKnowsOnlyItsPrivateAddress(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.backup.private = netip.AddrPortFrom(netip.MustParseAddr("192.168.1.2"), w.backup.addrs[0].Port())
	w.start(w.first)
	w.start(w.backup)
	w.run(3 * time.Second)
	viewers := w.watch(3)
	w.run(3 * time.Second)
	w.first.Node = nil
	w.run(12 * time.Second)
	w.expect("after the takeover", playout.Live, viewers)
}

func TestAHandBackWaitsUntilTheOriginsCutAlike(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ownRhythm, getsInStep bool
		waits                 time.Duration
	}{
		"one encoder": {true, true, 30 * time.Second}, "two encoders": {false, false, 8 * time.Second}, "a still picture": {true, false, 118 * time.Second},
	} {
		w := newTwins(t)
		w.watch(2)
		w.first.Node = nil
		w.run(5 * time.Second)
		w.first.cutsApart, w.first.ownRhythm = true, c.ownRhythm
		w.start(w.first)
		w.run(c.waits)
		w.expectActing("while it waits with "+name, w.backup, failover.OriginSilent)
		if c.getsInStep {
			w.first.cutsApart, w.first.ownRhythm = false, false
		}
		w.run(6 * time.Second)
		w.expectActing("with "+name, w.first, failover.OriginSilent, failover.HandBack)
	}
}

func TestDecisionsReachAnOriginWhoseAddressHasChangedWithNoBreak(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.watch(2)
	moved := netip.MustParseAddrPort("198.51.100.7:7000")
	w.backup.addrs = []netip.AddrPort{moved}
	w.run(3 * time.Second)
	w.first.node.Decide(w.first.decisions.Next(w.now, "title", "Moved"))
	w.run(time.Second)
	if title := w.backup.decisions.Get("title").Value; title != "Moved" {
		t.Errorf("the backup has the title %q", title)
	}
}

func TestAStationIsWitnessEnoughWhenNobodyWatches(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	call := func() {
		for range 8 {
			w.backup.node.Witness(w.now, netip.MustParseAddrPort("198.51.100.1:7000"))
			w.run(500 * time.Millisecond)
		}
	}
	call()
	w.expectActing("while the first origin runs", w.first)
	w.first.Node = nil
	w.run(5 * time.Second)
	w.expectActing("while nobody calls", nil)
	call()
	w.expectActing("after a station has called", w.backup, failover.OriginSilent)
}

func TestADeadBackupDoesNotCostAJoinerEachReferral(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	asks := map[*twin]int{}
	for _, o := range []*twin{w.first, w.backup} {
		o.Node = overheard{tree.NewViewer(w.now, tree.ViewerConfig{Config: tree.Config{Self: o.config.Self}}, o.machine), func(p *wire.Packet) {
			m := p.Msg.(*wire.Ask)
			if asks[o]++; o == w.first {
				o.Send(&wire.Packet{Addr: p.Addr, Msg: &wire.Welcome{Nonce: m.Nonce, Verdict: wire.Referred, Entries: []netip.AddrPort{netip.MustParseAddrPort("203.0.113.99:7000")}}})
			}
			p.Msg = &wire.Rally{} // so that the node itself answers nothing
		}}
		o.noSource = true
	}
	w.watch(1)
	w.run(2 * time.Minute)
	if referrals := asks[w.first]; referrals < 8 || 4*asks[w.backup] > referrals {
		t.Errorf("%d referrals cost %d questions to the backup", referrals, asks[w.backup])
	}
}

func TestTheStrongerOriginRelaysWhileItHasNoSource(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.watch(11)
	w.isolate(w.first.machine)
	w.first.noSource = true
	w.run(2 * time.Second)
	w.parted = nil
	w.run(6 * time.Second)
	w.expectActing("while the first origin has no source", w.backup, failover.OriginSilent)
	if first, backup := w.first.Status(w.now), w.backup.Status(w.now); first.Parent.IsZero() || len(backup.Children) > 5 {
		t.Errorf("the first origin has the parent %v and %d children, and the backup has %d on 5 slots", first.Parent, len(first.Children), len(backup.Children))
	}
}
