package processor

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const (
	span   = 500 * time.Millisecond
	stream = 2 * unit.Mbps
	// saturated is the most that a node can be busy.
	saturated = 0.68
)

// page is a model of one that always finds as many children as it may take.
type page struct {
	Meter
	perCopy  float64 // the share of the time that a copy takes
	children int
}

// run returns the time for which its children were starved.
func (p *page) run(length time.Duration) (starved time.Duration) {
	for range length / span {
		sent := min(float64(p.children), max(0, saturated/p.perCopy-watching))
		w := Work{
			Busy: time.Duration(min(saturated, (watching+sent)*p.perCopy) * float64(span)), Span: span, Relayed: tuning.Feed(stream, tuning.Default.FullCost).Times(sent).Bytes(span), Stream: stream,
			Booked: float64(p.children), Behind: sent < float64(p.children),
		}
		if w.Behind {
			starved += span
		}
		p.children = p.Worked(w)
	}
	return starved
}

func TestAPageTakesWhatItsProcessorCarries(t *testing.T) {
	for perCopy, want := range map[float64]int{0.03: tuning.BrowserSlots, 0.07: 6, 0.11: 3, 0.18: 1, 0.3: 0} {
		p := page{perCopy: perCopy}
		if starved := p.run(5 * time.Minute); p.children != want || starved > 0 {
			t.Errorf("at %v for a copy it has %d children, want %d, and starved them for %v", perCopy, p.children, want, starved)
		}
	}
}

func TestAPageThatSlowsDownShedsThoseItStarvesAndTakesThemBackSlowly(t *testing.T) {
	p := page{perCopy: 0.03}
	p.run(time.Minute)
	p.perCopy = 0.15
	if starved := p.run(recovery); p.children != 2 || starved > 6*time.Second {
		t.Errorf("it has %d children, and starved them for %v", p.children, starved)
	}
	p.perCopy = 0.03
	if p.run(recovery / 2); p.children > 5 {
		t.Errorf("it has %d children again at once", p.children)
	}
	if p.run(tuning.BrowserSlots * recovery); p.children != tuning.BrowserSlots {
		t.Errorf("it has only %d children in the end", p.children)
	}
}

func TestNeitherAFreezeNorASlowLineIsBlamedOnTheProcessor(t *testing.T) {
	p := page{perCopy: 0.03}
	p.run(time.Minute)
	if most := p.Worked(Work{Busy: time.Minute, Span: time.Minute, Stream: stream, Booked: 8, Behind: true}); most != 8 {
		t.Errorf("after a freeze it keeps %d", most)
	}
	for range 100 {
		if most := p.Worked(Work{Busy: span / 5, Span: span, Relayed: stream.Bytes(span), Stream: stream, Booked: 8, Behind: true}); most != 8 {
			t.Fatalf("on a slow line it keeps %d", most)
		}
	}
}

// Another program takes the processor for a moment, and the page then makes up what its children have missed.
func TestAPageThatIsBusyForAMomentKeepsItsChildren(t *testing.T) {
	for _, length := range []time.Duration{span, 2 * span, 3 * span} {
		p := page{perCopy: 0.07}
		p.run(time.Minute)
		before, feed := p.children, tuning.Feed(stream, tuning.Default.FullCost)
		w := Work{Busy: span, Span: span, Stream: stream, Booked: float64(before), Behind: true}
		for passed := time.Duration(0); passed < 7*length; passed += span {
			if passed == length {
				w.Busy, w.Relayed = span*2/3, feed.Times(float64(before+1)).Bytes(span)
			}
			if most := p.Worked(w); most < before {
				t.Fatalf("%v after a stall of %v began, it keeps %d of %d", passed, length, most, before)
			}
		}
	}
}

func TestAChildThatIsCatchingUpIsKept(t *testing.T) {
	var m Meter
	for range 100 {
		if most := m.Worked(Work{Busy: span, Span: span, Relayed: stream.Times(1.6).Bytes(span), Stream: stream, Booked: 1, Behind: true}); most != 1 {
			t.Fatalf("it keeps %d", most)
		}
	}
}

// Each of the two loses a tenth of a second in each second.
func TestAPageThatIsJustTooSlowForItsChildrenShedsOne(t *testing.T) {
	p := page{perCopy: saturated / (watching + 1.8), children: 2}
	if starved := p.run(time.Minute); p.children != 1 || starved > 6*time.Second {
		t.Errorf("it has %d children, and starved them for %v", p.children, starved)
	}
}

func TestAPageWithNoTimeToLetItsChildrenCatchUpShedsOne(t *testing.T) {
	for children := 1; children <= 4; children++ {
		var m Meter
		sent := tuning.Feed(stream, tuning.Default.FullCost).Times(1.01 * float64(children))
		w := Work{Busy: span * 9 / 10, Span: span, Relayed: sent.Bytes(span), Stream: stream, Booked: float64(children), Behind: true}
		most := children
		for range 2 * patience / span {
			most = m.Worked(w)
		}
		if most != children-1 {
			t.Errorf("it can only just feed %d children that are behind, and keeps %d", children, most)
		}
	}
}

// The whole tree is late, and the page's parent gives it no more than the stream's rate.
func TestAFullPageThatIsLateItselfKeepsChildrenThatGetTheirDue(t *testing.T) {
	var m Meter
	w := Work{Busy: span * 58 / 100, Span: span, Relayed: tuning.Feed(stream, tuning.Default.FullCost).Times(6.05).Bytes(span), Stream: stream, Booked: 6, Late: true}
	for range 100 {
		if most := m.Worked(w); most != 6 {
			t.Fatalf("it keeps %d of 6", most)
		}
	}
}
