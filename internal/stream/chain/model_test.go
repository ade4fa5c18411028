package chain

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// randomShow has two telescopes, of which A is the chosen one. B stands in during A's drops, and A's sender brings those seconds late.
// Halfway through, the first origin is cut off and goes on by itself for a while. played is what the backup's viewers can decode.
func randomShow(random *rand.Rand, apart int) (chunks, played []Place) {
	phases := map[string]int{"A": 1, "B": random.IntN(apart)}
	lag := map[string]time.Duration{"B": time.Duration(random.IntN(900)-450) * time.Millisecond}
	signed := map[uint32]string{}
	sign := func(epoch uint32, source string, number int) Place {
		signed[epoch] += words(source, number, number)
		run := withKeyframes(tapeRun(epoch, epoch == 3, signed[epoch]), phases[source], apart)
		p := run[len(run)-1]
		p.Time = p.Time.Add(lag[source])
		return p
	}
	// air changes telescopes now and then, at a keyframe of the new one.
	air := func(epoch uint32, source string, from, to int) (run []Place, last string) {
		for number := from; number <= to; number++ {
			other := map[string]string{"A": "B", "B": "A"}[source]
			changes := (number-phases[other])%apart == 0 && number > 1 && random.IntN(10) < 1+apart/2
			if changes {
				source = other
			}
			p := sign(epoch, source, number)
			p.Break = changes
			run = append(run, p)
		}
		return run, source
	}
	const seconds = 60
	split := 10 + random.IntN(20)
	before, source := air(1, "A", 1, split)
	alone, _ := air(1, source, split+1, split+random.IntN(15))
	for i := random.IntN(6); i < len(alone); i++ {
		alone[i].Unseen = true
	}
	after, _ := air(2, source, split+1, seconds)
	chunks, played = slices.Concat(before, alone, after), slices.Concat(before, after)
	for number := 1; number <= seconds; number++ {
		p := sign(3, "A", number)
		if !slices.ContainsFunc(chunks, func(live Place) bool { return live.Sent() == p.Sent() }) {
			chunks = append(chunks, p)
		}
	}
	return chunks, played
}

func TestTheShowHasAllThatWasPlayedInOrderAndDecodable(t *testing.T) {
	for _, apart := range []int{1, 2, 8} {
		for seed := range uint64(150) {
			chunks, played := randomShow(rand.New(rand.NewPCG(seed, 0)), apart)
			if seed%3 == 0 {
				chunks = atOneTelescope(chunks)
			}
			show, notes := Show(chunks)
			decodable := false
			for i, p := range show {
				decodable = p.Keyframe || decodable && p.Sent().Follows(show[i-1].Sent())
				if decodable && len(played) > 0 && p.Sent() == played[0].Sent() {
					played = played[1:]
				}
			}
			if len(played) > 0 || slices.ContainsFunc(notes, func(n Note) bool { return n.Kind == Unaccounted }) {
				words, _ := tapeShow(chunks)
				t.Fatalf("with seed %d and keyframes %d s apart, the last %d seconds cannot be followed in %s. The notes are %v", seed, apart, len(played), words, notes)
			}
		}
	}
}
