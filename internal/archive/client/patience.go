package client

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/unit"
)

const (
	// maxBusyWait is how long a command waits for keepers that say only "busy". It is many times the longest wait in a crowd of hundreds.
	maxBusyWait = 10 * time.Minute
	// A holder that has not failed for outageGap may have been back meanwhile, so its next failure begins a new outage.
	outageGap = 15 * time.Second
	// crawlRate is where QUIC can back off no further, so that a few connections overflow the line.
	crawlRate = 100 * unit.Kbps
)

// outages remembers since when each holder has given nothing but failures and busy answers. So a fetch of
// many shelves waits for a holder once, and waits anew if it has been back. It is safe for concurrent use.
type outages struct {
	mu      sync.Mutex
	holders map[rpc.Contact]outage
}

type outage struct {
	began, lastFailure time.Time // zero if it has not failed since it delivered
	delivered          time.Time
	crawled, hurried   time.Time // see notePace
}

// crawls reports whether the holder has lately been slow with all that it gave, and not only with one of several pieces.
func (o outage) crawls() bool { return o.crawled.Sub(o.hurried) > outageGap }

// note records the end of a call, which brought bytes or not.
func (o *outages) note(holder rpc.Contact, now time.Time, delivered bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	current, known := o.holders[holder]
	if o.holders == nil {
		o.holders = map[rpc.Contact]outage{}
	} else if !known {
		maps.DeleteFunc(o.holders, func(_ rpc.Contact, old outage) bool {
			return now.Sub(old.lastFailure) > maxBusyWait && now.Sub(old.delivered) > maxBusyWait && now.Sub(old.crawled) > maxBusyWait
		})
	}
	if delivered {
		current = outage{delivered: now, crawled: current.crawled, hurried: current.hurried}
	} else if now.Sub(current.lastFailure) > outageGap {
		current.began, current.lastFailure = now, now
	} else {
		current.lastFailure = now
	}
	o.holders[holder] = current
}

// notePace records how long a holder took over some bytes. On a line that slow, other clients' pieces can crowd out
// every handshake for minutes, so its silence does not show that it has gone.
func (o *outages) notePace(holder rpc.Contact, now time.Time, bytes int, took time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.holders == nil {
		o.holders = map[rpc.Contact]outage{}
	}
	current := o.holders[holder]
	if took > fastPiece+crawlRate.Time(bytes) {
		current.crawled = now
	} else if crawlRate.Time(bytes) > fastPiece {
		current.hurried = now
	} else {
		return
	}
	o.holders[holder] = current
}

func (o *outages) of(holder rpc.Contact) outage {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.holders[holder]
}

// awaited returns the peers whose outage the shelf waits out: its known holders, and the bridges to them.
// A holder behind a bridge has been silent from the start, so its own outage says nothing.
func (s *Source) awaited() []*holder {
	return slices.DeleteFunc(slices.Clone(s.holders), func(h *holder) bool { return h.guessed && h.behind == nil })
}

// noteFruitlessTry starts the shelf's wait. It starts it anew if a holder that was silent or busy has since given pieces of another.
func (s *Source) noteFruitlessTry(now time.Time) {
	if s.stuck.IsZero() || slices.ContainsFunc(s.awaited(), func(h *holder) bool {
		return (errors.Is(h.failure, rpc.ErrUnreachable) || errors.Is(h.failure, rpc.ErrBusy)) && s.fetcher.outages.of(h.contact).delivered.After(s.stuck)
	}) {
		s.stuck = now
	}
}

// waited returns how long the shelf's holders have given nothing of it, or else nothing of any shelf, if that is longer.
func (s *Source) waited(now time.Time) time.Duration {
	var latest time.Time // when the last of them began to fail
	for _, h := range s.awaited() {
		if began := cmp.Or(s.fetcher.outages.of(h.contact).began, now); began.After(latest) {
			latest = began
		}
	}
	return max(now.Sub(s.stuck), now.Sub(cmp.Or(latest, now)))
}

// patienceNow is how long the shelf may wait. A holder that takes connections, on which calls then time out,
// is there behind an overloaded line. So may one be that crawled, and is now silent or breaks calls off. A fetch that waits at all waits for it as for a busy one.
func (s *Source) patienceNow() time.Duration {
	if s.patience > 0 && slices.ContainsFunc(s.knownHolders(), func(h *holder) bool {
		failure, ok := errors.AsType[net.Error](h.failure)
		brokeOff := h.failure != nil && !isVerdict(h.failure) && !errors.Is(h.failure, errWrongBytes)
		return ok && failure.Timeout() || brokeOff && s.fetcher.outages.of(h.contact).crawls()
	}) {
		return maxBusyWait
	}
	return s.patience
}
