package socket

import "time"

const (
	headerBytes = 48 // IPv6 and UDP, the larger case
	burstTime   = 4 * time.Millisecond
	// Datagrams up to ackBytes are charged but go at once while the debt is
	// under ackCredit. They are mostly acknowledgements, and holding them
	// behind this peer's uploads would throttle its downloads.
	ackBytes  = 128
	ackCredit = 100 * time.Millisecond
	// fastest stands in for no limit, and keeps the arithmetic finite.
	fastest = 1e12
)

// Budget says when QUIC may send. It is pure, and the simulator uses it too.
// Times count from any fixed start.
type Budget struct {
	rate   float64 // bytes a second
	credit float64 // bytes; a write may start at zero, and leaves a debt
	at     time.Duration
}

// NewBudget has no limit yet.
func NewBudget(now time.Duration) Budget { return Budget{rate: fastest, at: now} }

// Cost is what so many datagrams, of so many bytes in all, are charged.
func Cost(bytes, datagrams int) int { return bytes + datagrams*headerBytes }

// Set changes the rate, and reports whether it rose.
func (b *Budget) Set(now time.Duration, bytesPerSecond float64) (raised bool) {
	b.accrue(now)
	raised, b.rate = bytesPerSecond > b.rate, min(max(bytesPerSecond, 1), fastest)
	return raised
}

// accrue keeps one burst of credit at most, so that a late wake-up loses no rate.
func (b *Budget) accrue(now time.Duration) {
	b.credit, b.at = min(b.credit+b.rate*(now-b.at).Seconds(), b.burst()), now
}

func (b *Budget) burst() float64 { return b.rate * burstTime.Seconds() }

// Take charges cost if there is no debt, or else returns how long paying that takes.
func (b *Budget) Take(now time.Duration, cost int) time.Duration { return b.take(now, cost, 0) }

// TakeShort is Take for a write of up to ShortBytes, which may go while the debt is small.
func (b *Budget) TakeShort(now time.Duration, cost int) time.Duration {
	return b.take(now, cost, ackCredit)
}

// TakeSmall reports whether a write may pass those that wait, and if so charges it.
func (b *Budget) TakeSmall(now time.Duration, bytes, cost int) bool {
	return bytes <= ackBytes && b.take(now, cost, ackCredit) == 0
}

func (b *Budget) take(now time.Duration, cost int, grace time.Duration) time.Duration {
	b.accrue(now)
	if wait := time.Duration(-b.credit/b.rate*1e9) - grace; wait > 0 {
		return wait
	}
	b.credit -= float64(cost)
	return 0
}
