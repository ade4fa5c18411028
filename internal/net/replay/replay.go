// Package replay tells a datagram that has been seen before by its number.
package replay

// window is how far a datagram may be overtaken and still be accepted:
// about a second of a lane at ten times the usual rate.
const window = 2048

// Filter remembers which packet numbers a session has accepted.
type Filter struct {
	next uint64              // one more than the highest accepted
	seen [window / 64]uint64 // a ring of bits, for the numbers just below next
}

// Fresh reports whether number is new and recent enough to tell.
func (f *Filter) Fresh(number uint64) bool {
	if number >= f.next {
		return true
	}
	return f.next-number <= window && *f.word(number)&bit(number) == 0
}

// Accept records a fresh number. Only an authenticated one may be recorded.
func (f *Filter) Accept(number uint64) {
	if number >= f.next+window {
		clear(f.seen[:])
		f.next = number
	}
	for ; f.next <= number; f.next++ {
		*f.word(f.next) &^= bit(f.next)
	}
	*f.word(number) |= bit(number)
}

func (f *Filter) word(number uint64) *uint64 { return &f.seen[number%window/64] }

func bit(number uint64) uint64 { return 1 << (number % 64) }

// Next returns one more than the highest number that was accepted.
func (f *Filter) Next() uint64 { return f.next }
