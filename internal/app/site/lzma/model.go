package lzma

// How LZMA turns steps into bits. The format fixes every number here.

import (
	"math/bits"
	"slices"
)

// history is what the bits of a step depend on, beside the bytes before it.
type history struct {
	state     int    // stands for the kinds of the last few steps
	distances [4]int // of the last copies, the newest first
}

// afterCopy is the first of the states in which the last step was a copy.
const afterCopy = 7

var stateAfterLiteral = [12]int{0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 4, 5}

func (h history) after(s step) history {
	recent := slices.Index(h.distances[:], s.distance)
	states := [2]int{8, 11} // if the step before was a literal, and if it was a copy
	switch {
	case s.distance == 0:
		return history{stateAfterLiteral[h.state], h.distances}
	case recent < 0:
		states, recent = [2]int{7, 10}, len(h.distances)-1
	case s.length == 1:
		states = [2]int{9, 11}
	}
	copy(h.distances[1:], h.distances[:recent])
	h.state, h.distances[0] = states[h.state/afterCopy], s.distance
	return h
}

// model has the odds of every bit.
type model struct {
	data []byte

	isCopy, isLong            [12]odds // by state
	isRecent                  [12]odds
	isOlder                   [3][12]odds
	literals                  [4][0x300]odds // by the top two bits of the byte before
	newLengths, recentLengths lengths
	magnitudes                [4][64]odds // of distances, by length
	nearDistances             [14][32]odds
	farDistances              [16]odds
}

type lengths struct {
	over7, over15 odds
	short, middle [8]odds
	long          [256]odds
}

func (m *model) step(c *rangeCoder, at int, h history, s step) price {
	total := c.bit(&m.isCopy[h.state], s.distance != 0)
	if s.distance == 0 {
		return total + m.literal(c, at, h)
	}
	recent := slices.Index(h.distances[:], s.distance)
	total += c.bit(&m.isRecent[h.state], recent >= 0)
	if recent < 0 {
		total += m.newLengths.write(c, s.length)
		return total + m.distance(c, s)
	}
	for i := range min(recent+1, len(m.isOlder)) {
		total += c.bit(&m.isOlder[i][h.state], recent > i)
	}
	if recent == 0 {
		total += c.bit(&m.isLong[h.state], s.length > 1)
	}
	if s.length > 1 {
		total += m.recentLengths.write(c, s.length)
	}
	return total
}

// literal writes a byte. After a copy, its odds depend on the byte with which that would have gone on, for as long as the two agree.
func (m *model) literal(c *rangeCoder, at int, h history) (total price) {
	before, expected, agrees := 0, 0, h.state >= afterCopy
	if at > 0 {
		before = int(m.data[at-1])
	}
	if agrees {
		expected = int(m.data[at-h.distances[0]])
	}
	tree := &m.literals[before>>6]
	for node, i := 1, 7; i >= 0; i-- {
		bit, index := int(m.data[at])>>i&1, node
		if agrees {
			index += (1 + expected>>i&1) << 8
			agrees = bit == expected>>i&1
		}
		total += c.bit(&tree[index], bit == 1)
		node = node<<1 | bit
	}
	return total
}

func (l *lengths) write(c *rangeCoder, length int) price {
	length -= shortestCopy
	total := c.bit(&l.over7, length > 7)
	if length <= 7 {
		return total + c.number(l.short[:], length, 3)
	}
	total += c.bit(&l.over15, length > 15)
	if length <= 15 {
		return total + c.number(l.middle[:], length-8, 3)
	}
	return total + c.number(l.long[:], length-16, 8)
}

// distance writes the number of bits with the second highest of them, and then the rest. The lowest come in reverse.
func (m *model) distance(c *rangeCoder, s step) price {
	d := s.distance - 1
	rest := max(0, bits.Len(uint(d))-2)
	magnitude := 2*rest + d>>rest
	total := c.number(m.magnitudes[min(s.length-shortestCopy, 3)][:], magnitude, 6)
	reversed := int(bits.Reverse8(uint8(d)))
	if magnitude < len(m.nearDistances) {
		return total + c.number(m.nearDistances[magnitude][:], reversed>>(8-rest), rest)
	}
	total += c.even(d>>4, rest-4)
	return total + c.number(m.farDistances[:], reversed>>4, 4)
}
