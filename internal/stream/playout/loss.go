package playout

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// keptBegins is more chunks than one picture plays before the other knows that it has lost the first of them.
const keptBegins = 12

// LossMeter finds the seconds of the show that a player will never get, as soon as that is certain.
// A gap is reported only when the next chunk comes, which for a viewer that is cut off may be never.
type LossMeter struct {
	played  uint64 // the player's figures at the last reading
	chunks  int
	readAt  unit.Instant
	settled unit.Instant // on the local clock: the show before this was played, or has been counted as lost

	servedAt    unit.Instant // how far the stream had got when it last brought a chunk, or said that there was none to bring
	missedUntil unit.Instant // the stream shows that the seconds from settled until then will not come
	afterEnd    bool         // the broadcast has been ended since the last chunk
	endedUntil  unit.Instant // the player's offAir.To at the last reading, which shows an end that fell between two readings

	unfilled int          // lost seconds that Filled has not returned
	compared unit.Instant // when the last of the other picture's chunks that it has looked at began
}

// Read returns the seconds that were lost since the last call, which should be about a second ago.
func (m *LossMeter) Read(now unit.Instant, p *Player) (lost int) {
	fresh, wasAdmitted := p.Chunks-m.chunks, m.chunks > 0
	skipped := p.Played - m.played - uint64(fresh)
	m.played, m.chunks = p.Played, p.Chunks
	m.afterEnd, m.endedUntil = m.afterEnd || p.state == Ended || p.offAir.To != m.endedUntil, p.offAir.To
	reached := now.Add(-p.Lateness(now))
	// The stream goes on without chunks while the origin drops them all.
	blackout := reached.Sub(m.servedAt) > MaxLag
	switch {
	case fresh > 0:
		end := p.Began().Add(time.Second) // the next chunk is due by its date
		if wasAdmitted {
			// Numbers jump when another run begins, so the time that has passed bounds the loss too.
			unplayed := int(end.Sub(m.settled).Round(time.Second)/time.Second) - fresh
			lost, end = int(min(skipped, uint64(max(unplayed, 0)))), max(end, m.settled)
		}
		if m.afterEnd { // an end and a reopening use up numbers that were never on air
			lost = 0
		}
		m.settled, m.servedAt, m.missedUntil = end, reached, 0
		m.afterEnd = p.state == Ended || p.run == p.offAir.run && p.signed < p.offAir.From
	case !wasAdmitted || p.state == SourceIdle || p.state == Ended:
		// No later chunk may come to show the gap before the source stopped.
		lost = m.settle(m.missedUntil)
		m.settled, m.servedAt = m.settled.Add(now.Sub(m.readAt)), now // there was nothing to play
	case blackout || p.Lateness(now) > giveUpAfter:
		// The chunk that begins at settled is lost once it is giveUpAfter old.
		lost, m.afterEnd = m.settle(now.Add(time.Second-giveUpAfter)), false
		if blackout {
			m.missedUntil = reached
		}
	case chunk.EpochOf(p.Store.tip.Seq) == chunk.EpochOf(p.Played):
		// The last number that the origin has passed over does not count, since a source that stops leaves a chunk unfinished.
		passed := time.Duration(p.Store.tip.Seq-p.Played) - 1
		m.missedUntil = min(reached, p.Began().Add(passed*time.Second))
	}
	m.readAt, m.unfilled = now, m.unfilled+lost
	return lost
}

// settle counts the whole seconds before a time as lost, and returns how many had not been counted yet.
func (m *LossMeter) settle(until unit.Instant) (lost int) {
	lost = max(0, int(until.Sub(m.settled)/time.Second))
	m.settled, m.missedUntil = m.settled.Add(time.Duration(lost)*time.Second), 0
	return lost
}

// Filled returns how many of the seconds that Read has found lost were played in the viewer's other picture. It returns each only once.
func (m *LossMeter) Filled(p *Player) (filled int) {
	if !p.Admitted() {
		return 0
	}
	others := p.bridged
	if p.other != nil {
		others = slices.Sorted(slices.Values(slices.Concat(others, p.other.begins)))
	}
	for _, began := range others {
		if began.Sub(m.compared) < midChunk/2 || began.Add(midChunk) > m.settled {
			continue
		}
		m.compared = began
		played := slices.ContainsFunc(p.begins, func(own unit.Instant) bool { return own.Sub(began).Abs() < midChunk })
		if !played && began > p.begins[0] && filled < m.unfilled {
			filled++
		}
	}
	m.unfilled -= filled
	return filled
}

// BeforeOther returns how many of the seconds that Read has just found lost lie before the other picture's first chunk. That one's meter cannot know of them.
func (m *LossMeter) BeforeOther(p *Player, lost int) int {
	if p.other == nil || !p.other.Admitted() || p.other.Chunks > keptBegins {
		return 0
	}
	since := int(m.settled.Sub(p.other.begins[0]).Round(time.Second) / time.Second)
	return max(0, lost-max(0, since))
}
