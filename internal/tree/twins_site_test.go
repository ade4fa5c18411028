package tree_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/tree"
	"umbra/lab/knownbug"
)

// screens starts viewers that record what they play, and whose lines can be cut.
func (w *twins) screens(count int) (screens []*screen) {
	for range count {
		s := &screen{machine: w.add(hasIPv4, leafUpload)}
		s.config.Origins = w.link()
		s.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: s.config}, s), w, s.machine}
		screens = append(screens, s)
	}
	w.run(8 * time.Second)
	return screens
}

// cutSite parts the first origin, the encoder and some viewers from the rest for a while. The backup's feed comes back 3 s after the line, without what it missed.
func (w *twins) cutSite(inside []*screen, lasts time.Duration) {
	site := []*machine{w.first.machine}
	for _, s := range inside {
		site = append(site, s.machine)
	}
	w.isolate(site...)
	if w.backup.noSource = true; time.Duration(w.now)%time.Second == 0 {
		w.setSource(w.backup, false)
	}
	w.run(lasts)
	w.parted = nil
	w.run(3 * time.Second)
	w.backup.node.Feed.AbortChunk()
	w.backup.noSource, w.backup.inChunk = false, false
}

func TestAShortOutageOfTheFirstOriginsSiteCostsNoSecond(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		inside, outside   int
		shortest, longest time.Duration // in ms
	}{{0, 4, 1500, 5000}, {1, 4, 1500, 5000}, {4, 1, 2000, 2500}} {
		for lasts := c.shortest * time.Millisecond; lasts <= c.longest*time.Millisecond; lasts += 500 * time.Millisecond {
			for _, into := range []time.Duration{0, 300 * time.Millisecond} {
				t.Run(fmt.Sprintf("%d viewers of %d inside, for %v from %v into a chunk", c.inside, c.inside+c.outside, lasts, into), func(t *testing.T) {
					t.Parallel()
					w := newTwins(t)
					viewers := w.screens(c.inside + c.outside)
					w.run(into)
					w.cutSite(viewers[:c.inside], lasts)
					w.run(6 * time.Second)
					if len(w.backup.causes) != 1 || w.first.node.Acting() == nil || w.backup.node.Acting() != nil {
						t.Errorf("the takeovers were %q and %q", w.backup.causes, w.first.causes)
					}
					for i, s := range viewers {
						if newest := int(w.now.Sub(1e18)/time.Second) - 2; s.skipped() > 0 || s.seconds[len(s.seconds)-1] < newest {
							t.Errorf("viewer %d played %v", i, s.seconds)
						}
					}
				})
			}
		}
	}
}

// siteFailsWithinAChunk cuts the first origin and the encoder off, and has the backup end its open chunk short, as its ingest does.
func siteFailsWithinAChunk(t *testing.T) (*twins, *screen) {
	w := newTwins(t)
	viewers := w.screens(4)
	w.run(500 * time.Millisecond)
	w.isolate(w.first.machine)
	w.backup.noSource = true
	w.run(1300 * time.Millisecond)
	w.backup.node.Feed.BreakOff()
	w.setSource(w.backup, false)
	return w, viewers[0]
}

func TestViewersGetTheWholeOfTheSecondInWhichTheSiteWasCutOff(t *testing.T) {
	t.Parallel()
	w, viewer := siteFailsWithinAChunk(t)
	w.run(2500 * time.Millisecond)
	w.parted = nil
	if w.run(5 * time.Second); viewer.skipped() > 0 || slices.Min(viewer.sizes) != slices.Max(viewer.sizes) {
		t.Errorf("the viewer played %v, with the sizes %v", viewer.seconds, viewer.sizes)
	}
}

func TestViewersGetTheShortChunkIfTheSiteStaysCutOff(t *testing.T) {
	t.Parallel()
	w, viewer := siteFailsWithinAChunk(t)
	if w.run(5 * time.Second); viewer.skipped() > 0 || viewer.sizes[len(viewer.sizes)-1] != viewer.sizes[0]/2 {
		t.Errorf("the viewer played %v, with the sizes %v", viewer.seconds, viewer.sizes)
	}
}

func TestALargerAudienceIsNotSentALongOutageAgain(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.screens(5)
	began, before := w.now, w.first.Status(w.now).Counters.Chunks
	w.cutSite(viewers[:4], 10*time.Second)
	if signed, seconds := w.first.Status(w.now).Counters.Chunks-before, w.now.Sub(began)/time.Second; len(w.backup.causes) != 1 || int(signed) != int(seconds) {
		t.Errorf("the first origin signed %d chunks in %d s, and the backup's takeovers were %q", signed, seconds, w.backup.causes)
	}
}

func TestAFewViewersOutsideLoseNothingToAnOutageOfTheSite(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.screens(5)
	w.cutSite(viewers[:4], 4*time.Second)
	w.run(6 * time.Second)
	var seen error
	if outside := viewers[4]; outside.skipped() > 0 {
		seen = fmt.Errorf("the viewer outside played %v", outside.seconds)
	}
	knownbug.Open(t, "If most of the first origin's own children are at its site, a short outage of that site's line can cost the viewers outside those seconds, though it costs none without a backup.", seen)
}
