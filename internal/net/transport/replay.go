package transport

// replayWindow is how far a datagram may be overtaken and still be accepted:
// about a second of a lane at ten times the usual rate.
const replayWindow = 2048

// replayFilter remembers which packet numbers a session has accepted.
type replayFilter struct {
	next uint64                    // one more than the highest accepted
	seen [replayWindow / 64]uint64 // a ring of bits, for the numbers just below next
}

// fresh reports whether number is new and recent enough to tell.
func (f *replayFilter) fresh(number uint64) bool {
	if number >= f.next {
		return true
	}
	return f.next-number <= replayWindow && *f.word(number)&bit(number) == 0
}

// accept records a fresh number. Only an authenticated one may be recorded.
func (f *replayFilter) accept(number uint64) {
	if number >= f.next+replayWindow {
		clear(f.seen[:])
		f.next = number
	}
	for ; f.next <= number; f.next++ {
		*f.word(f.next) &^= bit(f.next)
	}
	*f.word(number) |= bit(number)
}

func (f *replayFilter) word(number uint64) *uint64 { return &f.seen[number%replayWindow/64] }

func bit(number uint64) uint64 { return 1 << (number % 64) }
