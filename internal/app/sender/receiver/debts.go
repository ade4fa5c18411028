package receiver

import (
	"sync"
	"time"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
)

// Debts remembers what senders owe. The methods are those of archive.Origin.
type Debts interface {
	HearSender(word rpc.Debt, parts ...sent.Part)
	LastEnd() unit.Instant
}

// account works out what the sender on one connection owes. The zero value is ready for concurrent use.
//
// An encoder may run on after the end, so that its sender always holds a few seconds. Those are no debt.
type account struct {
	mu      sync.Mutex
	end     unit.Instant // the version of the last end or reopening
	endedAt time.Time    // when this connection first saw that the show has ended, or zero while it is on air
	offAir  bool         // the sender has nothing left from before that
	guessed bool         // the word on its last ping was a guess
}

// noteEnd forgets what held for an earlier end. The show may have been reopened and ended again between two pings.
func (a *account) noteEnd(version unit.Instant) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if version != a.end {
		a.end, a.endedAt, a.offAir = version, time.Time{}, false
	}
}

// noteAsked takes the seconds of a question, which always include the sender's oldest.
func (a *account) noteAsked(seconds []sent.Second) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.offAir = !a.endedAt.IsZero()
	for _, s := range seconds {
		a.offAir = a.offAir && beganOffAir(s, a.endedAt)
	}
}

// beganOffAir reports whether a second is sure to have nothing from before an end.
func beganOffAir(s sent.Second, endedAt time.Time) bool {
	start := offair.At(unit.Instant(s.Made.Add(-s.Lead.Abs()).Sub(endedAt)), 0)
	start.Guessed = s.Undated && !s.Accepted
	return offair.Stretch{To: unit.Never}.Judge(start) == offair.OffAir
}

// notePing returns the sender's state.
func (a *account) notePing(ping uplink.Ping, ended bool) rpc.DebtState {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case !ended:
		a.endedAt, a.offAir = time.Time{}, false
	case a.endedAt.IsZero():
		a.endedAt = time.Now()
	case ping.Backlog.Seconds == 0:
		a.offAir = true
	}
	switch {
	case ping.Leaving && !ping.Undecided && (ping.Backlog.Seconds == 0 || a.offAir):
		return rpc.Settled
	case ping.Leaving:
		return rpc.Stopped
	case a.offAir && !ping.Undecided:
		return rpc.OffAir
	}
	return rpc.Running
}

// judge is notePing for either origin, and also returns the serial of its word.
//
// A sender asks only the acting origin about its seconds, so after an end the other can only guess that they are owed.
// Its first guess takes back what it has said before, since it may have missed a reopening.
// Further guesses have the lowest serial, so that they do not replace the acting origin's word.
func (a *account) judge(ping uplink.Ping, pong uplink.Pong) (state rpc.DebtState, serial int64) {
	guesses := pong.Ended && !pong.Acting && !ping.Undecided && ping.Backlog.Seconds > 0
	a.mu.Lock()
	if !guesses || !a.guessed {
		serial = int64(ping.At)
	}
	a.guessed = guesses
	a.offAir = a.offAir && !guesses
	a.mu.Unlock()
	return a.notePing(ping, pong.Ended), serial
}

func (c *connection) reportDebt(ping uplink.Ping, pong uplink.Pong) {
	end := c.cfg.Debts.LastEnd()
	c.account.noteEnd(end)
	state, serial := c.account.judge(ping, pong)
	c.cfg.Debts.HearSender(rpc.Debt{
		Telescope: c.pass.Telescope(), Run: c.feed.key.tape, Folder: ping.Card, Serial: serial, Left: int64(ping.Backlog.Seconds), State: state, End: end,
	}, ping.Parts...)
}
