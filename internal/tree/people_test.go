package tree_test

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/upstream"
)

// broadcast feeds the origin at a rate, and calls each, if it is not nil, ten times a second.
func (w *internet) broadcast(seconds int, rate unit.Rate, each func()) {
	const step = 100 * time.Millisecond
	for range seconds {
		w.origin().Slicer.BeginChunk(w.now, true)
		for range time.Second / step {
			w.origin().Slicer.Write(w.now, make([]byte, rate.Bytes(step)))
			if w.pass(step); each != nil {
				each()
			}
		}
		w.origin().Slicer.EndChunk(w.now)
	}
}

func (w *internet) people() *wire.People { return w.origin().Status(w.now).Origin.People }

func (w *internet) expectPeople(when string, want wire.People) {
	w.t.Helper()
	if got := w.people(); got == nil || *got != want {
		w.t.Errorf("%s, the origin counts %+v, not %+v", when, got, want)
	}
}

func TestViewersWhoAreCutOffCountAsBehind(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	relays := w.join(2, hasIPv4, 10*streamRate, false)
	leaves := w.join(12, hasIPv4, leafUpload, false)
	w.broadcast(10, streamRate, nil)
	w.expectPeople("at first", wire.People{Watching: 14})
	for _, m := range relays {
		m.Node = nil
	}
	w.broadcast(25, streamRate, func() {
		if p := w.people(); p.Watching+p.Behind < 12 || p.Watching+p.Behind > 14 {
			t.Fatalf("the origin counts %+v of 12 viewers and 2 that have died", p)
		}
	})
	var want wire.People
	for _, m := range leaves {
		if m.Status(w.now).State == playout.Behind {
			want.Behind++
		} else {
			want.Watching++
		}
	}
	if w.expectPeople("with the relays dead", want); want.Behind < 9 {
		t.Errorf("only %d viewers are behind", want.Behind)
	}
}

// A line that stalls lets go of all its datagrams at once, and its modem drops most of them.
func TestCountsThatWereLostInAStallStillReachTheOrigin(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	viewers := w.join(2, hasIPv4, leafUpload, false)
	w.broadcast(8, streamRate, nil)
	w.pass(500 * time.Millisecond)
	// They take turns, so that in no second do both get through.
	for turn := range 6 {
		stalled := viewers[turn%2]
		addrs := stalled.addrs
		stalled.addrs = nil
		w.broadcast(2, streamRate, func() { w.expectPeople("while lines stall", wire.People{Watching: 2}) })
		stalled.addrs = addrs
	}
}

func TestKeepersAreNotPeopleAndAQueueOfOneIsSeen(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	for range 3 { // one more than there is room for
		m := w.add(hasIPv4, leafUpload)
		m.Node = tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config, Keeper: true}, m)
	}
	w.broadcast(8, streamRate, nil)
	w.expectPeople("with keepers alone", wire.People{})
	viewer := w.join(1, hasIPv4, leafUpload, false)[0]
	w.broadcast(2, streamRate, nil)
	w.expectPeople("with one viewer waiting", wire.People{Queued: 1})
	if s := viewer.Status(w.now); s.WaitingFor != upstream.ForRoom || s.Audience != 0 {
		t.Errorf("the viewer waits for %q, and is shown an audience of %d", s.WaitingFor, s.Audience)
	}
	viewer.Node = nil
	w.broadcast(5, streamRate, nil)
	w.expectPeople("after it has left", wire.People{})
}

func TestARestartedOriginShowsTheWholeAudienceOrNothing(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	var viewers []*machine
	for range 5 {
		viewers = w.join(5, hasIPv4, 5*streamRate, false)
	}
	w.broadcast(5, streamRate, nil)
	w.startOrigin(true)
	restarted := w.now
	w.broadcast(20, streamRate, func() {
		if w.people() != nil || w.now.Sub(restarted) >= 5*time.Second {
			w.expectPeople(w.now.Sub(restarted).String()+" after the restart", wire.People{Watching: 25})
		}
	})
	if shown := viewers[0].Status(w.now).Audience; shown != 25 {
		t.Errorf("a viewer is shown an audience of %d", shown)
	}
}

// slowLine is a node whose line loses the stream's datagrams beyond a rate.
type slowLine struct {
	tree.Node
	rate   unit.Rate
	bucket unit.Bucket
}

func (l *slowLine) Receive(now unit.Instant, p *wire.Packet) {
	if p.Msg != nil || l.bucket.Take(now, l.rate, p.Size(), 200*time.Millisecond) {
		l.Node.Receive(now, p)
	}
}

func TestAViewerWithAPlaceSaysWhyItCannotPlay(t *testing.T) {
	t.Parallel()
	for want, rates := range map[tree.WaitCause]struct{ source, download unit.Rate }{
		upstream.ForSource:   {8 * streamRate, 100 * streamRate},
		upstream.ForDownload: {streamRate, streamRate / 4},
	} {
		w := newInternet(t)
		w.broadcast(10, rates.source, nil)
		m := w.add(hasIPv4, leafUpload)
		m.Node = &slowLine{Node: tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m), rate: rates.download}
		w.broadcast(6, rates.source, nil)
		w.broadcast(20, rates.source, func() {
			if s := m.Status(w.now); s.State != playout.Queued || s.WaitingFor != want {
				t.Fatalf("the viewer is %v and waits for %q, not for %q", s.State, s.WaitingFor, want)
			}
		})
		w.expectPeople("while it cannot play", wire.People{Queued: 1})
		if slow := w.origin().Status(w.now).Origin.Caveats.TooSlow; (slow == 1) != (want == upstream.ForDownload) {
			t.Errorf("the viewer waits for %q, and the origin counts %d whose line is too slow", want, slow)
		}
	}
}

// Such a line lets a chunk through now and then. Whenever the viewer is not live, it says why.
func TestAViewerWithAPartOfTheRateSaysThatItsDownloadIsTooSlow(t *testing.T) {
	t.Parallel()
	for _, download := range []unit.Rate{streamRate / 3, streamRate / 2, streamRate.Times(0.7)} {
		w := newInternet(t)
		w.broadcast(10, streamRate, nil)
		m := w.add(hasIPv4, leafUpload)
		m.Node = &slowLine{Node: tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m), rate: download}
		w.broadcast(6, streamRate, nil)
		var told bool
		w.broadcast(30, streamRate, func() {
			s := m.Status(w.now)
			if told = told || s.State != playout.Live; s.State != playout.Live && s.WaitingFor != upstream.ForDownload {
				t.Fatalf("with %v, the viewer is %v and waits for %q", download, s.State, s.WaitingFor)
			}
		})
		if !told {
			t.Errorf("with %v, the viewer was never told", download)
		}
	}
}

// unanswered is a node that gets no answer from the origin.
type unanswered struct{ tree.Node }

func (n unanswered) Receive(now unit.Instant, p *wire.Packet) {
	switch p.Msg.(type) {
	case *wire.Welcome, *wire.PlainStamp, *wire.Stamp:
	default:
		n.Node.Receive(now, p)
	}
}

func TestJoinersThatSeldomAskLeaveTheQueueAtOnce(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.join(2, hasIPv4, leafUpload, false)
	var joiners []*machine
	for i := range 400 { // enough for long pauses at so small an origin
		m := w.add(hasIPv4, leafUpload)
		m.addrs[0] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, byte(i >> 8), byte(i)}), 7000)
		m.config.Seed[2] = byte(i >> 8)
		if m.Node = tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m); i%4 == 0 {
			m.Node = unanswered{m.Node} // it never learns the time
		}
		joiners = append(joiners, m)
	}
	w.pass(25 * time.Second)
	if p := w.people(); p.Queued < 398 || p.Queued > 402 {
		t.Errorf("the origin counts %+v, with 400 waiting", p)
	}
	for _, m := range joiners {
		m.Node = nil
	}
	w.pass(5 * time.Second)
	w.expectPeople("5 s after they have left", wire.People{Watching: 2})
}

// wrongClock is an origin whose clock is off.
type wrongClock struct {
	*tree.Origin
	by time.Duration
}

func (o wrongClock) Receive(now unit.Instant, p *wire.Packet) { o.Origin.Receive(now.Add(o.by), p) }
func (o wrongClock) Advance(now unit.Instant) unit.Instant    { return o.Origin.Advance(now.Add(o.by)) }

func TestViewersAreCountedOnANewClockBeforeTheyHaveAskedForIt(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-40 * time.Second, 40 * time.Second} {
		w := newInternet(t)
		for range 3 {
			w.join(4, hasIPv4, 5*streamRate, false)
		}
		w.broadcast(5, streamRate, nil)
		for _, m := range w.hosts[1:] {
			if m.Status(w.now).Depth > 1 { // in a large crowd, they ask only minutes later
				m.Node = unanswered{m.Node}
			}
		}
		w.now = w.now.Add(by)
		w.startOrigin(true)
		w.now = w.now.Add(-by)
		origin := w.origin()
		w.hosts[0].Node = wrongClock{origin, by}
		w.pass(5 * time.Second)
		if p := origin.Status(w.now.Add(by)).Origin.People; p == nil || p.Watching+p.Behind != 12 {
			t.Errorf("with a clock that is off by %v, the origin counts %+v of 12 viewers", by, p)
		}
	}
}

func TestARestartedOriginFailsNoneOfManyHonestChildren(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.hosts[0].config.Upload = 30 * streamRate
	w.startOrigin(false)
	for range 20 {
		w.join(1, hasIPv4, 5*streamRate, false)
	}
	w.broadcast(10, streamRate, nil)
	before := w.origin().Status(w.now).Origin.Spare
	w.startOrigin(true)
	w.broadcast(10, streamRate, nil)
	w.broadcast(40, streamRate, func() {
		if spare := w.origin().Status(w.now).Origin.Spare; spare < before {
			t.Fatalf("there is room for %d, and was for %d before the restart", spare, before)
		}
	})
}
