package timeshift

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/local"
	"umbra/lab/knownbug"
)

const run = 7

var signer = chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

func at(s float64) unit.Instant { return unit.Instant((1000 + s) * float64(time.Second)) }

// secondAt has a keyframe at every fourth place.
func secondAt(epoch uint32, place int) *chunk.Chunk {
	c := &chunk.Chunk{Header: chunk.Header{Run: run, Seq: chunk.Number(epoch, uint32(place)), Time: at(float64(place)), Size: 1000}}
	if place%4 == 0 {
		c.Flags = chunk.Keyframe
	}
	return c
}

// show plays the places from one to another, each followed by a bulletin that says that of the origins.
func (h *holdings) show(epoch uint32, from, to int, origins *wire.SignedBulletin) {
	for place := from; place <= to; place++ {
		h.addPlayed(chunk.Full, secondAt(epoch, place))
		b := *cmp.Or(origins, new(wire.SignedBulletin))
		b.Run, b.Time = run, at(float64(place)+1.6)
		h.hear(chunk.Full, &b, nil)
	}
}

func (h *holdings) end(epoch uint32, from, to float64) {
	for _, signed := range []float64{to - 0.1, to} {
		s := &chunk.Slice{SliceHeader: chunk.SliceHeader{Marks: chunk.Ended, Run: run, Seq: chunk.Number(epoch, 999), Time: at(signed)}}
		s.NameEnd(at(from))
		h.hear(chunk.Full, nil, s)
	}
}

func (h *holdings) passedOn() (places []int) {
	for _, s := range h.lists[chunk.Full] {
		if s.cleared() {
			places = append(places, int(chunk.PlaceOf(s.Seq)))
		}
	}
	return places
}

func TestOnlyWhatIsKnownToBeOnAirIsPassedOn(t *testing.T) {
	inTouch, calling := &wire.SignedBulletin{Pair: &wire.Pair{Epoch: 1}}, &wire.SignedBulletin{Pair: &wire.Pair{Epoch: 1, CallDepth: 1}}
	restarted := &wire.SignedBulletin{Bulletin: wire.Bulletin{Apart: true}}
	apart := &wire.SignedBulletin{Bulletin: restarted.Bulletin, Pair: calling.Pair}
	for name, c := range map[string]struct {
		play func(*holdings)
		want []int
	}{
		"one origin":  {func(h *holdings) { h.show(1, 1, 3, nil) }, []int{1, 2, 3}},
		"no bulletin": {func(h *holdings) { h.addPlayed(chunk.Full, secondAt(1, 1)) }, nil},
		"the other origin has had no time to speak": {func(h *holdings) { h.show(1, 1, 3, inTouch) }, []int{1, 2}},
		"the other origin has died":                 {func(h *holdings) { h.show(1, 1, 3, apart) }, []int{1, 2}},
		"the origins meet again": {func(h *holdings) {
			h.show(1, 1, 3, inTouch)
			h.show(1, 4, 7, apart)
			h.show(1, 8, 9, inTouch)
		}, []int{1, 2, 7, 8}},
		"an origin meets its backup after a restart": {func(h *holdings) {
			h.show(1, 1, 4, restarted)
			h.show(1, 5, 6, inTouch)
		}, []int{4, 5}},
		"a backup with more upload loses its source": {func(h *holdings) {
			h.show(1, 1, 4, calling)
			h.show(1, 5, 6, inTouch)
		}, []int{1, 2, 3, 4, 5}},
		"a bulletin may have been missed": {func(h *holdings) {
			h.show(1, 1, 3, apart)
			h.show(1, 12, 13, apart)
		}, []int{12}},
		"a bulletin names some": {func(h *holdings) {
			h.show(1, 1, 5, inTouch)
			h.show(1, 6, 6, &wire.SignedBulletin{Pair: &wire.Pair{Epoch: 1, Refused: &offair.Missed{Stretch: offair.Stretch{From: at(2.5), To: at(3.5), Clock: run}, Last: chunk.Number(1, 5)}}})
		}, []int{1, 4, 5}},
		"the stream tells of an earlier end": {func(h *holdings) {
			h.show(1, 1, 6, nil)
			h.end(3, 3.5, 20)
		}, []int{1, 2}},
	} {
		h := &holdings{most: 100}
		if c.play(h); !slices.Equal(h.passedOn(), c.want) {
			t.Errorf("%s: passes on %v, want %v", name, h.passedOn(), c.want)
		}
	}
}

func TestAFeedBeginsAtAKeyframeAndSkipsOnlyATimeOffAir(t *testing.T) {
	h := &holdings{most: 100}
	h.show(1, 2, 9, nil)
	h.show(2, 10, 13, nil) // a takeover
	h.end(2, 14.2, 16)
	for idle := 17.0; idle < 20.5; idle += 0.8 {
		h.hear(chunk.Full, nil, &chunk.Slice{SliceHeader: chunk.SliceHeader{Marks: chunk.Idle, Time: at(idle)}})
	}
	h.show(2, 20, 22, nil)
	h.show(2, 28, 30, nil) // the peer has lost some
	after := func(epoch uint32, place int, picture chunk.Picture) wire.PastPlace {
		return wire.PastPlace{Moment: secondAt(epoch, place).Moment(), Picture: picture}
	}
	moment := func(s float64) wire.PastPlace { return wire.PastPlace{Moment: chunk.Moment{Time: at(s)}} }
	for from, want := range map[wire.PastPlace]int{
		moment(0): -1, moment(3.5): -1, moment(4): 4, moment(11.5): 8, moment(17): 20, moment(25): -1, moment(40): -1,
		after(1, 9, chunk.Full): 10, after(1, 11, chunk.Full): 12, after(2, 13, chunk.Full): 20, after(2, 22, chunk.Full): -1, after(2, 30, chunk.Full): -1,
		after(1, 5, chunk.Small): -1, after(1, 7, chunk.Small): 8,
	} {
		got := h.next(chunk.Full, from)
		if got >= 0 {
			got = int(chunk.PlaceOf(h.lists[chunk.Full][got].Seq))
		}
		if got != want {
			t.Errorf("from %+v: place %d, want %d", from, got, want)
		}
	}
}

func TestASecondArrivesAsSignedOrNotAtAll(t *testing.T) {
	full := chunk.NewVerifier(signer.Key.Public().(ed25519.PublicKey))
	node := &Node{verifiers: [...]chunk.Verifier{full, chunk.Small.Verifier(full)}}
	rng := rand.New(rand.NewPCG(1, 2))
	for round := range 400 {
		data := make([]byte, 1+rng.IntN(3*partSize))
		if round < 200 { // around the end of the first part
			data = make([]byte, partSize-230+round)
		}
		rand.NewChaCha8([32]byte{byte(round)}).Read(data)
		sent := signer.Chunk(chunk.Header{Run: run, Seq: 5, Time: at(1), Link: chunk.Link("link"[:round%5])}, [][]byte{data[:len(data)/3], data[len(data)/3:], nil})
		var parts [][]byte
		for c := newCutter(chunk.Full, final, sent); !c.done(); {
			parts = append(parts, c.cut(chunk.Pos(len(parts)+1)).Raw)
		}
		join := func() (got *chunk.Chunk) {
			var j joiner
			for _, part := range parts {
				var err error
				if got, err = j.add(part, node); err != nil {
					return nil
				}
			}
			return got
		}
		if got := join(); got == nil || got.Header != sent.Header || !bytes.Equal(got.Bytes(), data) {
			t.Fatalf("%d bytes did not arrive", len(data))
		}
		part := parts[rng.IntN(len(parts))]
		spoilt := partHead + rng.IntN(len(part)-partHead)
		if part[spoilt] ^= 1; join() != nil && spoilt != partHead+1 { // the marks are only the holder's word
			t.Fatalf("a change to byte %d of a part passed", spoilt)
		}
	}
}

// While the origins are apart, the archive lists what one of them signs after the other has ended the show.
func TestWhatWasListedOrFetchedDuringASplitIsNotPassedOnAfterIt(t *testing.T) {
	inTouch := &wire.SignedBulletin{Pair: &wire.Pair{Epoch: 1}}
	apart := &wire.SignedBulletin{Bulletin: wire.Bulletin{Apart: true}, Pair: inTouch.Pair}
	list := func(h *holdings, last int) {
		var show []Archived
		for place := 1; place <= last; place++ {
			show = append(show, Archived{Moment: secondAt(1, place).Moment(), Size: 1000})
		}
		h.setArchived(chunk.Full, show)
	}
	server := &holdings{most: 100}
	server.show(1, 1, 3, inTouch)
	server.show(1, 4, 7, apart)
	list(server, 6)
	if list(server, 3); !slices.Equal(server.passedOn(), []int{1, 2, 3}) {
		t.Errorf("a server passes on %v, though the replay ends with 3", server.passedOn())
	}

	viewer := &holdings{most: 100}
	viewer.show(1, 4, 4, inTouch)
	viewer.show(1, 9, 9, apart)
	for _, place := range []int{1, 2, 6, 7} {
		viewer.add(chunk.Full, secondOf(secondAt(1, place), onAir))
	}
	if viewer.show(1, 10, 10, inTouch); !slices.Equal(viewer.passedOn(), []int{1, 2, 9}) {
		t.Errorf("a viewer passes on %v of what it has played and fetched", viewer.passedOn())
	}
}

func TestTheArchiveFillsWhatHasNotComeLive(t *testing.T) {
	h := &holdings{most: 100}
	h.show(1, 8, 11, nil)
	list := func(places ...int) {
		var show []Archived
		for _, place := range places {
			show = append(show, Archived{Moment: secondAt(1, place).Moment(), Size: 1000, Keyframe: place%4 == 0, AfterEnd: place == 8})
		}
		h.setArchived(chunk.Full, show)
	}
	gives := func(after int) bool {
		return h.cost(chunk.Full, wire.PastPlace{Moment: secondAt(1, after).Moment()}) != 0
	}
	list(1, 2, 3, 8, 9)
	if h.forget(chunk.Full, 0, secondAt(1, 8).Seq); !gives(1) || !gives(3) || gives(4) || !gives(10) {
		t.Errorf("with the archive before and across a time off air, it holds %+v", h.lists[chunk.Full])
	}
	if list(1, 3); gives(1) || !gives(8) {
		t.Errorf("after a second has left the replay, it holds %+v", h.lists[chunk.Full])
	}
}

func TestAMomentInALongExposureIsInThatExposure(t *testing.T) {
	h := &holdings{most: 100}
	for place, s := range []float64{0, 8, 16, 100} {
		h.add(chunk.Full, second{Moment: chunk.Moment{Seq: chunk.Number(1, uint32(place+1)), Time: at(s)}, keyframe: true, verdict: onAir})
	}
	for s, want := range map[float64]int{1: 0, 3: 0, 7.9: 0, 11: 1, 90: 3} {
		if got := h.next(chunk.Full, wire.PastPlace{Moment: chunk.Moment{Time: at(s)}}); got != want {
			t.Errorf("second %v is in exposure %d, want %d", s, got, want)
		}
	}
}

type keepsAll struct{ Store }

func (keepsAll) Keep(chunk.Picture, *chunk.Chunk, bool) bool { return true }

// A page that only replays hears no bulletin, and so never learns that two origins have met and have found a second to be off air.
func TestAReplayPassesOnOnlyWhatItCanStillVouchFor(t *testing.T) {
	n := &Node{cfg: Config{Store: keepsAll{}}, node: new(local.Node), holdings: holdings{most: 100}}
	n.Hold(at(5), chunk.Full, secondAt(1, 4))
	n.Hold(at(3600), chunk.Full, secondAt(1, 8))
	var seen error
	if slices.Contains(n.holdings.passedOn(), 4) {
		seen = errors.New("an hour later, with no word from anybody, it passes on a second that it fetched while that was live")
	}
	knownbug.Open(t, "A page that plays the replay during a split passes on seconds from off air after the origins have met.", seen)
}
