package pictures

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

// expectNoDarkSecond passes a minute, and checks that the viewer played all of it.
func (h *home) expectNoDarkSecond() {
	h.Helper()
	from := h.above.last.Seq
	h.run(70)
	for seq := from; seq < from+60; seq++ {
		if _, played := h.seconds[seq]; !played {
			h.Fatalf("second %d was dark", seq-from)
		}
	}
}

// Below the origin there is no second sender to try. A browser gets its datagrams in bunches, so their spacing shows nothing either.
func TestTheFullPictureGivesWayOnALineThatItFills(t *testing.T) {
	for _, rate := range []unit.Rate{500 * unit.Kbps, 600 * unit.Kbps, unit.Mbps} {
		t.Run(fmt.Sprint(rate.InMbps(), " Mbps"), func(t *testing.T) {
			h := newHome(t, fastLine)
			h.run(10)
			h.rate, h.bunch, h.queue = rate, 50*time.Millisecond, 200*time.Millisecond
			h.run(5)
			h.expectNoDarkSecond()
			h.expect(chunk.Small, SlowLine)
		})
	}
}

type carrier nat.Traits

func (c carrier) Traits() nat.Traits { return nat.Traits(c) }

func newHomeOverTCP(t *testing.T, rate unit.Rate) *home {
	h := newHome(t, rate)
	cfg := h.viewer.cfg
	h.originCfg.Carrier, cfg.Carrier = carrier{ListensOnTCP: true}, carrier{OverTCP: true}
	h.origin, h.viewer = NewOrigin(h.now, h.originCfg, h.above), NewViewer(h.now, cfg, eye{h.below, h, chunk.Full})
	return h
}

func TestASlowLineOverTCPKeepsTheSmallPicture(t *testing.T) {
	for name, first := range map[string]unit.Rate{"from the start": 500 * unit.Kbps, "after it has slowed down": fastLine} {
		t.Run(name, func(t *testing.T) {
			h := newHomeOverTCP(t, first)
			h.run(10)
			h.rate = 500 * unit.Kbps
			h.run(5)
			h.expectNoDarkSecond()
			h.expect(chunk.Small, SlowLine)
		})
	}
}

func TestALineIsNotCalledSlowOnceThatCannotBeTestedAgain(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(10)
	h.rate = unit.Mbps
	h.run(10)
	h.expect(chunk.Small, SlowLine)
	h.rate, h.cutsFull = fastLine, true
	h.run(20)
	h.expect(chunk.Small, LostPlace)
	if byNeed := h.origin.Status(h.now).Origin.SmallByNeed; byNeed != 0 {
		t.Errorf("the origin counts %d who need the small picture", byNeed)
	}
}

func TestALineThatBarelyCarriesTheSmallPictureMakesUpAnOutage(t *testing.T) {
	for _, queue := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint("a queue of ", queue), func(t *testing.T) {
			h := newSaver(t)
			h.rate, h.queue = 400*unit.Kbps, queue
			h.run(5)
			h.cutsSmall = true
			h.run(2)
			h.cutsSmall = false
			h.expectNoDarkSecond()
		})
	}
}

// requestLog is a viewer's line that notes what the viewer asks for in the full picture's tree.
type requestLog struct {
	eye
	intents *[]wire.Intent
}

func (l requestLog) Send(p *wire.Packet) {
	if m, asks := p.Msg.(*wire.Attach); asks && p.Picture == chunk.Full && m.Intent.Feeds() {
		*l.intents = append(*l.intents, m.Intent)
	}
	l.eye.Send(p)
}

func TestAViewerKeepsItsClaimThroughEveryRest(t *testing.T) {
	h := newHome(t, fastLine)
	var intents []wire.Intent
	h.viewer = NewViewer(h.now, h.viewer.cfg, requestLog{eye{h.below, h, chunk.Full}, &intents})
	h.run(10)
	h.rate, h.burst, intents = unit.Mbps, 120*time.Millisecond, nil
	h.run(60)
	if len(intents) < 3 || slices.Contains(intents, wire.Join) {
		t.Errorf("it asked with the intents %v; want several tries, and none as a joiner", intents)
	}
}

// firewall is the carrier of a viewer whose line has another rate for TCP than for UDP.
type firewall struct {
	home     *home
	udp, tcp unit.Rate
	overTCP  bool
	detours  int
}

func (f *firewall) Traits() nat.Traits { return nat.Traits{OverTCP: f.overTCP} }
func (f *firewall) AvoidUDP()          { f.home.rate, f.overTCP, f.detours = f.tcp, true, f.detours+1 }
func (f *firewall) ResumeUDP()         { f.home.rate, f.overTCP = f.udp, false }

type listensOnTCP struct{}

func (listensOnTCP) Traits() nat.Traits { return nat.Traits{ListensOnTCP: true} }

// behindFirewall drops what is over the line's rate if policed is true, and otherwise queues it.
func behindFirewall(t *testing.T, tcp unit.Rate, policed bool) (*home, *firewall) {
	h := newHome(t, unit.Mbps)
	if policed {
		h.burst, h.queue = time.Second, time.Millisecond
	}
	h.originCfg.Carrier = listensOnTCP{}
	h.origin = NewOrigin(h.now, h.originCfg, h.above)
	f, cfg := &firewall{home: h, udp: h.rate, tcp: tcp}, h.viewer.cfg
	cfg.Carrier = f
	h.viewer = NewViewer(h.now, cfg, eye{h.below, h, chunk.Full})
	return h, f
}

func TestAViewerTriesTCPWhereUDPIsThrottled(t *testing.T) {
	h, _ := behindFirewall(t, fastLine, true)
	h.run(40)
	h.expect(chunk.Full, "")
}

func TestAViewerGoesBackToUDPIfTCPIsNoFaster(t *testing.T) {
	h, f := behindFirewall(t, unit.Mbps, true)
	h.run(300)
	if h.expect(chunk.Small, SlowLine); f.overTCP || f.detours != 1 {
		t.Errorf("over TCP: %v, after %d tries; want one try, and UDP", f.overTCP, f.detours)
	}
}

func TestAViewerOnASlowLineLeavesOpenRelaysAlone(t *testing.T) {
	h, f := behindFirewall(t, unit.Mbps, false)
	if h.run(60); f.detours != 0 {
		t.Errorf("it tried TCP %d times", f.detours)
	}
}

func TestTheSmallPictureDoesNotFloodALineThatOnlyJustCarriesIt(t *testing.T) {
	for _, rate := range []unit.Rate{350 * unit.Kbps, 360 * unit.Kbps, 370 * unit.Kbps} {
		t.Run(fmt.Sprint(rate.InMbps(), " Mbps"), func(t *testing.T) {
			h := newSaver(t)
			h.rate, h.queue, h.cutsSmall = rate, 500*time.Millisecond, true
			h.run(2)
			h.cutsSmall = false
			h.expectNoDarkSecond()
		})
	}
}

// darkAfterOutage returns how many seconds a viewer of the small picture loses in the 80 s after an outage, on a line with a short queue.
func darkAfterOutage(t *testing.T, rate unit.Rate, seconds float64) int {
	h := newSaver(t)
	h.rate, h.queue, h.cutsSmall = rate, 200*time.Millisecond, true
	h.run(seconds)
	h.cutsSmall = false
	h.run(80)
	if len(h.seconds) < 75 {
		t.Fatalf("it played only %d of over 90 s", len(h.seconds))
	}
	return int(h.viewer.Played()-slices.Min(slices.Collect(maps.Keys(h.seconds)))) + 1 - len(h.seconds)
}

func TestALineWithAlmostNothingToSpareMakesUpAShortOutage(t *testing.T) {
	if dark := darkAfterOutage(t, 335*unit.Kbps, 1); dark > 0 {
		t.Errorf("%d s were dark", dark)
	}
}

func TestALineWithEvenLessToSpareMakesUpALongerOutage(t *testing.T) {
	var seen error
	if dark := darkAfterOutage(t, 325*unit.Kbps, 2); dark > 0 {
		seen = fmt.Errorf("%d s were dark", dark)
	}
	knownbug.Open(t, "On a line of under 0.4 Mbps, a viewer that has fallen behind once can keep losing seconds of the small picture.", seen)
}
