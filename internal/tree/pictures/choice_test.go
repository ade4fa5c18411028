package pictures

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

const (
	fullRate, smallRate = 2 * unit.Mbps, 300 * unit.Kbps
	fastLine            = 50 * unit.Mbps
)

// home is an origin and one viewer, whose downlink has a deep queue.
type home struct {
	*testing.T
	now          unit.Instant
	passed       time.Duration
	origin       *Origin
	viewer       *Viewer
	above, below *outbox

	rate      unit.Rate
	burst     time.Duration // of the line's time, which a policer lets through at once
	queue     time.Duration // the longest that the line holds
	bunch     time.Duration // how often the viewer is handed what has come, as a busy browser is
	busyUntil unit.Instant
	inFlight  []arrival
	cutsFull  bool // the full picture's datagrams are lost
	cutsSmall bool
	frozen    bool // the viewer does not run
	muted     bool // nothing that the viewer sends arrives

	originCfg failover.BroadcasterConfig
	notes     string
	// questionsCarryNoWait treats the viewer's questions like those to a server, which do not tell of its wait.
	questionsCarryNoWait bool

	makesNoSmall bool
	sourceSilent bool
	excess       int // the bytes that the source adds to each frame, beyond the stream's rate

	seconds   map[uint64]chunk.Picture // in which each was first played in time
	fullSlot  time.Duration            // for how long the viewer has had one
	smallSlot time.Duration
}

type arrival struct {
	at unit.Instant
	wire.Packet
}

// eye notes what one picture brings.
type eye struct {
	*outbox
	home    *home
	picture chunk.Picture
}

func (e eye) Play(c *chunk.Chunk) {
	if _, had := e.home.seconds[c.Seq]; !had && e.home.now.Sub(c.Time) <= playout.MaxLag {
		e.home.seconds[c.Seq] = e.picture
	}
}

func newHome(t *testing.T, rate unit.Rate) *home { return newHomeUnder(t, rate, 20*unit.Mbps) }

func newHomeUnder(t *testing.T, rate, originUpload unit.Rate) *home {
	t.Parallel()
	h := &home{T: t, now: unit.Instant(1_800_000_000 * time.Second), rate: rate, queue: 400 * time.Millisecond, seconds: map[uint64]chunk.Picture{}}
	h.above, h.below = newOutbox(1, "203.0.113.1:7000"), newOutbox(2, "203.0.113.2:7000")
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	cfg := tree.Config{Self: h.above.id, Origins: []netip.AddrPort{h.above.addr}, Verifier: chunk.NewVerifier(key.Public().(ed25519.PublicKey)), Upload: originUpload}
	h.originCfg = failover.BroadcasterConfig{OriginConfig: tree.OriginConfig{
		Config: cfg, Key: key, Rate: fullRate, SmallRate: smallRate, Began: h.now, Reserve: func(uint64) {},
		Notes: func() []byte { return []byte(h.notes) },
	}}
	h.origin = NewOrigin(h.now, h.originCfg, h.above)
	cfg.Self, cfg.Seed[0], cfg.Upload = h.below.id, 1, 0
	h.viewer = NewViewer(h.now, ViewerConfig{ViewerConfig: tree.ViewerConfig{Config: cfg, Leaf: true}, Small: eye{h.below, h, chunk.Small}}, eye{h.below, h, chunk.Full})
	return h
}

func (h *home) run(seconds float64) {
	const step, latency = 2 * time.Millisecond, 40 * time.Millisecond
	for range int(seconds * float64(time.Second/step)) {
		h.encode()
		h.origin.Advance(h.now)
		for _, train := range h.above.sent {
			for i := range train.Datagrams() {
				p := train
				if train.Datagrams() > 1 {
					p = train.Cut(i, 1)
				}
				cut := h.cutsFull && p.Picture == chunk.Full || h.cutsSmall && p.Picture == chunk.Small
				if _, offersPlace := p.Msg.(*wire.Openings); offersPlace && h.cutsFull {
					cut = true
				}
				if h.busyUntil.Sub(h.now) < h.queue && !cut {
					h.busyUntil = max(h.busyUntil, h.now.Add(-h.burst)).Add(h.rate.Time(p.Size()))
					h.inFlight = append(h.inFlight, arrival{max(h.busyUntil, h.now).Add(latency), p})
				}
			}
		}
		h.above.sent = nil
		for ; len(h.inFlight) > 0 && h.inFlight[0].at <= h.now && h.passed%max(step, h.bunch) == 0; h.inFlight = h.inFlight[1:] {
			h.above.sent = append(h.above.sent, h.inFlight[0].Packet)
		}
		h.above.deliverEach(h.now, h.viewer)
		if !h.frozen {
			h.viewer.Advance(h.now)
		}
		for _, p := range h.below.sent {
			if m, ok := p.Msg.(*wire.Ask); ok && h.questionsCarryNoWait && m.Purpose != wire.ToBeCounted {
				m.Waiter = nil
			}
		}
		if h.muted {
			h.below.sent = nil
		}
		h.below.deliverEach(h.now, h.origin)
		if !h.viewer.Parent().IsZero() {
			h.fullSlot += step
		}
		if !h.viewer.SmallParent().IsZero() {
			h.smallSlot += step
		}
		h.now, h.passed = h.now.Add(step), h.passed+step
	}
}

// deliverEach gives a node all that was sent, each packet in its own picture.
func (o *outbox) deliverEach(now unit.Instant, to tree.Node) {
	for _, p := range o.sent {
		o.sent = []wire.Packet{p}
		o.deliver(now, to, p.Picture)
	}
}

func (h *home) encode() {
	const frame = 40 * time.Millisecond
	feed, into := &h.origin.Full.Feed, h.passed%time.Second
	if into == 0 && !h.sourceSilent {
		feed.BeginChunk(h.now, true)
	}
	if into%frame == 0 && !h.sourceSilent {
		feed.Write(h.now, make([]byte, fullRate.Bytes(frame)+h.excess))
	}
	if into == time.Second-frame && !h.sourceSilent {
		feed.EndChunk(h.now)
	}
	if into == 400*time.Millisecond && h.above.last != nil && !h.makesNoSmall {
		h.origin.AddSmall(h.above.last.Header, make([]byte, smallRate.Bytes(time.Second)))
	}
}

func (h *home) expect(picture chunk.Picture, why Reason) {
	h.Helper()
	if s := h.viewer.Showing(h.now); s.Picture != picture || s.Why != why || s.State != playout.Live {
		h.Errorf("after %v it shows %+v, want the %s picture, live, for %q", h.passed, s, picture, why)
	}
}

// expectEverySecond checks that none was dark, and the order of the pictures.
func (h *home) expectEverySecond(pictures ...chunk.Picture) {
	h.Helper()
	var shown []chunk.Picture
	for seq := h.viewer.Played(); len(shown) < len(h.seconds); seq-- {
		picture, played := h.seconds[seq]
		if !played {
			h.Fatalf("the second %d before the last was dark", h.viewer.Played()-seq)
		}
		shown = slices.Insert(shown, 0, picture)
	}
	if got := slices.Compact(shown); !slices.Equal(got, pictures) {
		h.Errorf("the pictures were %v, want %v", got, pictures)
	}
}

func TestAViewerThatLosesItsPlaceMissesNoSecond(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(10)
	h.cutsFull = true
	h.run(15)
	h.expect(chunk.Small, LostPlace)
	h.cutsFull = false
	h.run(25)
	h.expect(chunk.Full, "")
	h.expectEverySecond(chunk.Full, chunk.Small, chunk.Full)
	if h.viewer.small != nil {
		t.Error("it is still in the small picture's tree")
	}
}

func TestAShortRepairTakesNoSmallSlot(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(10)
	h.cutsFull = true
	h.run(0.8)
	h.cutsFull = false
	h.run(10)
	h.expectEverySecond(chunk.Full)
	if h.smallSlot != 0 {
		t.Errorf("it had a small slot for %v", h.smallSlot)
	}
}

func TestASlowLineSoonPlaysTheSmallPictureAndLeavesTheFullOneAlone(t *testing.T) {
	for _, rate := range []unit.Rate{600 * unit.Kbps, unit.Mbps, 1500 * unit.Kbps} {
		t.Run(fmt.Sprint(rate.InMbps(), " Mbps"), func(t *testing.T) {
			h := newHome(t, rate)
			h.run(6)
			h.expect(chunk.Small, SlowLine)
			h.run(200)
			h.expectEverySecond(chunk.Small)
			if h.fullSlot > 3*time.Second {
				t.Errorf("it held a full slot for %v", h.fullSlot)
			}
			h.rate = fastLine
			h.run(6)
			h.expect(chunk.Full, "")
		})
	}
}

func TestALineThatIsSlowForAWhileMissesNoSecondAndComesBack(t *testing.T) {
	for _, rate := range []unit.Rate{600 * unit.Kbps, unit.Mbps, 1500 * unit.Kbps} {
		t.Run(fmt.Sprint(rate.InMbps(), " Mbps"), func(t *testing.T) {
			h := newHome(t, fastLine)
			h.run(10)
			h.rate = rate
			h.run(100)
			h.expect(chunk.Small, SlowLine)
			h.rate = fastLine
			h.run(6)
			h.expect(chunk.Full, "")
			h.expectEverySecond(chunk.Full, chunk.Small, chunk.Full)
		})
	}
}

func TestSavingDataGivesTheFullPlaceUpAndMissesNoSecond(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(10)
	h.viewer.SaveData(h.now, true)
	h.run(10)
	h.expect(chunk.Small, SavingData)
	if children := h.origin.Status(h.now).Children; len(children) != 0 {
		t.Errorf("the origin still sends the full picture to %v", children)
	}
	h.viewer.SaveData(h.now, false)
	h.run(10)
	h.expect(chunk.Full, "")
	h.expectEverySecond(chunk.Full, chunk.Small, chunk.Full)
}

func TestAQueuedViewerFindsItsLineSlowWithoutAFullSlot(t *testing.T) {
	h := newHome(t, 1500*unit.Kbps)
	h.run(0.03) // the first answer tells of the small picture
	h.cutsFull = true
	h.run(15)
	h.cutsFull = false
	h.run(60)
	h.expect(chunk.Small, SlowLine)
	if h.fullSlot != 0 {
		t.Errorf("it held a full slot for %v", h.fullSlot)
	}
}

// A policer passes each slice of the small picture at once, so only a try shows whether the line is still slow.
func TestAPolicedLineIsTriedNowAndThenAndComesBack(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(10)
	h.rate, h.burst = unit.Mbps, 120*time.Millisecond
	h.run(10)
	h.fullSlot = 0
	h.run(50)
	h.expect(chunk.Small, SlowLine)
	if h.fullSlot > 8*time.Second {
		t.Errorf("it held a full slot for %v of 50 s", h.fullSlot)
	}
	h.rate = fastLine
	h.run(25)
	h.expect(chunk.Full, "")
	h.expectEverySecond(chunk.Full, chunk.Small, chunk.Full)
}

func TestAViewerThatSavesDataTakesTheFullPictureOnceThereIsNoSmallOne(t *testing.T) {
	h := newHome(t, fastLine)
	h.viewer.SaveData(h.now, true)
	h.run(15)
	h.expect(chunk.Small, SavingData)
	h.makesNoSmall = true
	before := h.viewer.Played()
	h.run(40)
	for seq, picture := range h.seconds {
		if seq > before && picture == chunk.Full {
			t.Fatal("it took the full picture while the small one was still offered")
		}
	}
	h.origin.SetSmallRate(0)
	h.run(20)
	h.expect(chunk.Full, "")
	h.makesNoSmall = false
	h.origin.SetSmallRate(smallRate)
	h.run(15)
	h.expect(chunk.Small, SavingData)
}

func TestAJoinerThatSavesDataNeverTakesAFullSlot(t *testing.T) {
	h := newHome(t, fastLine)
	h.cutsFull = true
	h.run(5.3)
	h.cutsFull, h.viewer = false, NewViewer(h.now, h.viewer.cfg, eye{h.below, h, chunk.Full})
	h.viewer.SaveData(h.now, true)
	h.run(10)
	h.expect(chunk.Small, SavingData)
	if h.fullSlot != 0 {
		t.Errorf("it held a full slot for %v", h.fullSlot)
	}
}

// A process that is short of processor time may be asked for its status before its timer has had its turn.
func TestAViewerThatHasNotRunDoesNotCallOldVideoLive(t *testing.T) {
	for picture, save := range map[chunk.Picture]bool{chunk.Full: false, chunk.Small: true} {
		t.Run(picture.String(), func(t *testing.T) {
			h := newHome(t, fastLine)
			h.viewer.SaveData(h.now, save)
			h.run(10)
			later := h.now.Add(playout.MaxLag)
			if s := h.viewer.Showing(later); s.Picture != picture || s.State != playout.Behind || s.Lag <= playout.MaxLag {
				t.Errorf("it shows %+v", s)
			}
			if s := h.viewer.Status(later); s.State == playout.Live {
				t.Errorf("it is live, with a lag of %v", s.Lag)
			}
		})
	}
}

// The line carries the full picture with little to spare, so that cannot catch up beside the small one.
func TestANarrowLineDropsTheSmallPictureOnceTheFullOneIsBack(t *testing.T) {
	h := newHome(t, 2300*unit.Kbps)
	h.run(15)
	h.expect(chunk.Full, "")
	h.cutsFull = true
	h.run(9)
	h.cutsFull = false
	h.run(15)
	h.expect(chunk.Full, "")
	h.smallSlot = 0
	h.run(15)
	if h.smallSlot != 0 {
		t.Errorf("the line carried both pictures for %v more", h.smallSlot)
	}
}

func TestEachChunkComesWithTheTimeForWhichItIsLive(t *testing.T) {
	h := newHome(t, fastLine)
	var told []time.Duration
	cfg := h.viewer.cfg
	cfg.LiveFor = func(d time.Duration) {
		told = append(told, d)
		h.expectLag(playout.MaxLag - d)
	}
	h.viewer = NewViewer(h.now, cfg, eye{h.below, h, chunk.Full})
	h.run(10)
	h.viewer.SaveData(h.now, true)
	h.run(10)
	h.expect(chunk.Small, SavingData)
	if len(told) < len(h.seconds) {
		t.Errorf("it told of %d chunks, and played %d seconds", len(told), len(h.seconds))
	}
}

// expectLag checks a lag against that of a viewer on a fast line, in either picture.
func (h *home) expectLag(lag time.Duration) {
	h.Helper()
	if lag < 900*time.Millisecond || lag > 2500*time.Millisecond {
		h.Errorf("after %v, the lag is given as %v", h.passed, lag)
	}
}

// slowAsker is a viewer's line on which the requests for the time wait.
type slowAsker struct {
	eye
	held *[]arrival
	wait *time.Duration
}

func (s slowAsker) Send(p *wire.Packet) {
	switch p.Msg.(type) {
	case *wire.Ask, *wire.StampRequest:
		*s.held = append(*s.held, arrival{s.home.now.Add(*s.wait), *p})
	default:
		s.eye.Send(p)
	}
}

func (s slowAsker) run(seconds int) {
	for range 50 * seconds {
		s.home.run(0.02)
		for held := s.held; len(*held) > 0 && (*held)[0].at <= s.home.now; *held = (*held)[1:] {
			s.eye.Send(&(*held)[0].Packet)
		}
	}
}

func TestAViewerStopsOverratingItsLagOnceItsComputerHasTime(t *testing.T) {
	h := newHome(t, fastLine)
	line := slowAsker{eye{h.below, h, chunk.Full}, new([]arrival), new(1800 * time.Millisecond)}
	h.viewer = NewViewer(h.now, h.viewer.cfg, line)
	line.run(120)
	if s := h.viewer.Showing(h.now); s.State != playout.Live || s.Lag < *line.wait+time.Second {
		t.Fatalf("while its requests are slow, it shows %+v", s)
	}
	if margin := h.viewer.Full.Status(h.now).LagMargin; margin < *line.wait {
		t.Errorf("it says that its lag may be too high by only %v", margin)
	}
	*line.wait = 0
	line.run(25)
	if lag := h.viewer.Showing(h.now).Lag; lag > 2500*time.Millisecond {
		t.Errorf("25 s after the load has passed, the lag is given as %v", lag)
	}
}
