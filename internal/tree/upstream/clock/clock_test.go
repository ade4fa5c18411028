package clock

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

var signer = chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

// nowhere drops a node's packets and its player's output.
type nowhere struct{}

func (nowhere) Send(*wire.Packet)   {}
func (nowhere) Forget(wire.ConnID)  {}
func (nowhere) State(playout.State) {}
func (nowhere) Gap(_, _ uint64)     {}
func (nowhere) Play(*chunk.Chunk)   {}

// unanswered returns the Setter of a node whose parent answers no request for the time.
func unanswered() *Setter {
	verifier := chunk.NewVerifier(signer.Key.Public().(ed25519.PublicKey))
	player, l := new(playout.NewPlayer(nowhere{}, verifier, 0)), new(line.Line)
	n := &local.Node{Tuning: &tuning.Default, Rand: rand.New(rand.NewPCG(1, 2)), Store: &player.Store}
	n.Conns.Config = conn.Config{Network: nowhere{}, Uplink: new(lane.Uplink)}
	above := new(parent.New(n, player, l, verifier))
	above.Link = &parent.Link{Conn: new(conn.Conn)}
	return &Setter{Config: Config{Node: n, Player: player, Verifier: verifier, Line: l, Parent: above}}
}

// secondOf returns a run's first chunk, in one slice.
func secondOf(run uint64, began unit.Instant) *chunk.Slice {
	data := []byte("video")
	whole := signer.Chunk(chunk.Header{Run: run, Seq: 10, Time: began}, [][]byte{data})
	return signer.Slice(chunk.SliceHeader{Pos: chunk.FirstPos(10), Run: run, Seq: 10, Time: began}, data, whole)
}

func TestAPictureThatGetsNoAnswerTakesTheTimeThatTheOtherHadEarlier(t *testing.T) {
	const oldRun, newRun, laterRun = 1, 2, 3
	const start, setBack, roundTrip = unit.Instant(time.Hour), 45 * time.Second, 200 * time.Millisecond
	for name, c := range map[string]struct {
		toldBy uint64 // the run that has answered the full picture
		age    time.Duration
		want   playout.State
	}{
		"a new second":       {newRun, time.Second, playout.Live},
		"an old second":      {newRun, playout.MaxLag, playout.Behind},
		"another run's time": {laterRun, time.Second, playout.Behind},
	} {
		t.Run(name, func(t *testing.T) {
			small, full := unanswered(), unanswered()
			small.Counterpart, small.Node.Counterpart = full, full.Node
			small.Player.Clock.Set(start, start, start, oldRun)
			full.Player.Clock.Set(start.Add(roundTrip), start, start.Add(roundTrip/2-setBack), c.toldBy)

			now := start.Add(10 * time.Second)
			small.Player.Add(now, secondOf(newRun, now.Add(-setBack-c.age)))
			if small.Player.Advance(now); small.Player.State() != playout.Behind {
				t.Fatalf("by the old run's clock it is %s", small.Player.State())
			}
			small.Doubt(now)
			for end := now.Add(time.Second); now < end; now = now.Add(10 * time.Millisecond) {
				small.Advance(now)
			}
			if small.Player.Advance(now); small.Player.State() != c.want {
				t.Errorf("it is %s, want %s", small.Player.State(), c.want)
			}
			if clock := &small.Player.Clock; c.want == playout.Live && (clock.Now(now) != full.Player.Clock.Now(now) || clock.Margin() != roundTrip) {
				t.Errorf("its clock is %v off the other's, with a margin of %v", clock.Now(now).Sub(full.Player.Clock.Now(now)), clock.Margin())
			}
		})
	}
}
