package tree_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/lab/knownbug"
)

// atSite is a node behind a line that drops what it sends out, what it is sent from outside, or both.
type atSite struct {
	tree.Node
	inside []netip.AddrPort
	mute   bool
	w      *internet
}

func (s atSite) Receive(now unit.Instant, p *wire.Packet) {
	if slices.Contains(s.inside, p.Addr) {
		s.Node.Receive(now, p)
		s.dropSent()
	}
}

func (s atSite) Advance(now unit.Instant) unit.Instant {
	defer s.dropSent()
	return s.Node.Advance(now)
}

func (s atSite) dropSent() {
	for i := range s.w.pending {
		if d := &s.w.pending[i]; s.mute && slices.Contains(s.inside, d.datagram.Addr) && !slices.Contains(s.inside, d.to) {
			d.to = netip.AddrPort{}
		}
	}
}

// cutOff has the viewers of a site hear only each other, until mend is called. If they are mute, nobody else hears them either.
func (w *internet) cutOff(mute bool, site ...*machine) (mend func()) {
	var inside []netip.AddrPort
	for _, m := range site {
		inside = append(inside, m.addrs...)
	}
	for _, m := range site {
		m.Node = atSite{m.Node, inside, mute, w}
	}
	return func() {
		for _, m := range site {
			m.Node = m.Node.(atSite).Node
		}
	}
}

// missedAndCounted plays an outage, and returns the seconds that the viewers missed in it and those that the origin counts as lost.
func (w *internet) missedAndCounted(viewers []*machine, outage func()) (missed, counted int) {
	tally := func(sign int) {
		for _, m := range viewers {
			s := m.Status(w.now)
			missed += sign * (int(s.Played) - s.Counters.Chunks)
		}
		total := w.quality().Total
		counted += sign * int(total.Lost-total.Queued)
	}
	tally(-1)
	outage()
	w.broadcast(40, streamRate, nil)
	tally(1)
	return missed, counted
}

// wrongCount returns an error unless the count is right, give or take the seconds at the edges of an outage.
func wrongCount(missed, counted int) error {
	if margin := 2 + missed/10; counted < missed-margin || counted > missed+margin {
		return fmt.Errorf("the viewers missed %d seconds, and the origin counts %d", missed, counted)
	}
	return nil
}

func TestTheOutageOfViewersBehindARelayThatIsCutOffIsCounted(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.join(1, hasIPv4, leafUpload, false)
	site := slices.Clone(w.join(1, hasIPv4, 10*streamRate, false))
	site = append(site, w.join(4, hasIPv4, leafUpload, false)...)
	w.broadcast(20, streamRate, nil)
	seen := wrongCount(w.missedAndCounted(site, func() {
		defer w.cutOff(true, site...)()
		w.broadcast(30, streamRate, nil)
	}))
	knownbug.Open(t, "The report lacks most of the dark seconds of viewers whose relay is cut off along with them.", seen)
}

func TestOneViewersOutageCancelsNoOthers(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	viewers := w.join(2, hasIPv4, leafUpload, false)
	w.broadcast(20, streamRate, nil)
	w.cutOff(false, viewers[0])
	w.broadcast(35, streamRate, nil)
	viewers[0].Node = nil
	w.broadcast(15, streamRate, nil)
	seen := wrongCount(w.missedAndCounted(viewers[1:], func() {
		defer w.cutOff(true, viewers[1])()
		w.broadcast(30, streamRate, nil)
	}))
	knownbug.Open(t, "A viewer that hears nobody and then leaves hides as many of the others' dark seconds from the report.", seen)
}

func TestAnOutageWhileTheSourceIsIdleCountsAsNoLoss(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	viewers := w.join(2, hasIPv4, leafUpload, false)
	w.broadcast(20, streamRate, nil)
	w.pass(12 * time.Second)
	seen := wrongCount(w.missedAndCounted(viewers, func() {
		mend := w.cutOff(true, viewers...)
		w.pass(25 * time.Second)
		mend()
		w.pass(20 * time.Second)
	}))
	knownbug.Open(t, "A viewer whose line drops while the source is idle adds a few dark seconds to the report, though it misses none.", seen)
}
