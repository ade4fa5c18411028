package sim

import (
	"container/heap"
	"slices"
	"time"
)

// A mailbox is a line's events to come. Most letters come nearly in order, and are sorted into a list.
// A server has thousands on their way, so a letter whose place is deep in the list goes on a heap instead.
type mailbox struct {
	leg     time.Duration
	letters []letter // in order
	taken   int      // from the front, since the last tidy
	strays  letterHeap
}

// mostShifts is how many letters of the list may be moved to make way for one.
const mostShifts = 24

func (m *mailbox) insert(l letter) {
	i := len(m.letters)
	if i-mostShifts >= m.taken && l.before(&m.letters[i-mostShifts]) {
		m.strays.add(l)
		return
	}
	m.letters = append(m.letters, l)
	for ; i > m.taken && l.before(&m.letters[i-1]); i-- {
		m.letters[i] = m.letters[i-1]
	}
	m.letters[i] = l
}

// strayIsNext reports whether the earliest letter is on the heap.
func (m *mailbox) strayIsNext() bool {
	return len(m.strays) > 0 && (m.taken == len(m.letters) || m.strays[0].before(&m.letters[m.taken]))
}

func (m *mailbox) next() time.Duration {
	switch {
	case m.strayIsNext():
		return m.strays[0].at
	case m.taken == len(m.letters):
		return never
	}
	return m.letters[m.taken].at
}

func (m *mailbox) take() letter {
	if m.strayIsNext() {
		return m.strays.take()
	}
	m.taken++
	return m.letters[m.taken-1]
}

// putBack returns the letter just taken, which is now due later. That is seldom much later, so its place is sought from the front.
func (m *mailbox) putBack(l letter) {
	if far := m.taken + mostShifts; m.taken == 0 || far < len(m.letters) && m.letters[far].before(&l) {
		m.insert(l)
		return
	}
	m.taken--
	i := m.taken
	for ; i+1 < len(m.letters) && m.letters[i+1].before(&l); i++ {
		m.letters[i] = m.letters[i+1]
	}
	m.letters[i] = l
}

// usualLetters is as many as a viewer's mailbox needs room for, except in a burst.
const usualLetters = 64

// tidy forgets the letters that have been taken, and gives back the room that a burst took.
func (m *mailbox) tidy() {
	m.letters, m.taken = slices.Delete(m.letters, 0, m.taken), 0
	if room := cap(m.letters); room > usualLetters && len(m.letters) < room/16 {
		m.letters = append(make([]letter, 0, room/4), m.letters...)
	}
}

// letterHeap has its earliest letter first.
type letterHeap []letter

func (h *letterHeap) Len() int           { return len(*h) }
func (h *letterHeap) Less(i, j int) bool { return (*h)[i].before(&(*h)[j]) }
func (h *letterHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *letterHeap) Push(l any)         { *h = append(*h, l.(letter)) }

// Pop drops the last letter. To return it would take an allocation.
func (h *letterHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// add is heap.Push without an allocation.
func (h *letterHeap) add(l letter) {
	*h = append(*h, l)
	heap.Fix(h, len(*h)-1)
}

func (h *letterHeap) take() letter {
	first := (*h)[0]
	heap.Pop(h)
	if len(*h) == 0 {
		*h = nil
	}
	return first
}
