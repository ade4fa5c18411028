package lane

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// A window has a cell for each windowStep of a second, and one for the step that has begun.
	windowStep  = 10 * time.Millisecond
	windowCells = int64(time.Second/windowStep) + 1
	// ownBytes of each second are left for the messages that keep a peer's own stream coming.
	ownBytes = 3000
	// The archive gives way once the last second has used declaredFill of a declared upload. Messages cannot wait, so they need the rest.
	declaredFill = 0.95
)

// window counts the bytes of the last second.
type window struct {
	cells [windowCells]int32
	step  int64 // the newest
	sum   int
}

func (w *window) bytes(now unit.Instant) int {
	step := int64(now) / int64(windowStep)
	for w.step = max(w.step, step-windowCells); w.step < step; {
		w.step++
		cell := &w.cells[uint64(w.step)%uint64(windowCells)]
		w.sum, *cell = w.sum-int(*cell), 0
	}
	return w.sum
}

func (w *window) add(now unit.Instant, bytes int) {
	w.sum = w.bytes(now) + bytes
	w.cells[uint64(w.step)%uint64(windowCells)] += int32(bytes)
}

// spent is what has been sent under the user's present limit. The pacer only spreads the stream; this is what holds the limit.
type spent struct {
	limit         unit.Rate
	all, messages window
}

// Traffic is a kind of bytes, by its claim on the user's limit.
type Traffic uint8

// The kinds.
const (
	Own     Traffic = iota // messages that may use the whole limit
	Service                // answers to strangers
	Bulk                   // the stream and the archive
)

// spending returns the counts since the user's limit last changed.
func (u *Uplink) spending() *spent {
	if u.spent == nil || u.spent.limit != u.Limit {
		u.spent = &spent{limit: u.Limit}
	}
	return u.spent
}

// Allows reports whether so many more bytes keep the last second within the user's limit, or else within a declared upload.
func (u *Uplink) Allows(now unit.Instant, kind Traffic, bytes int) bool {
	if u.Limit == 0 {
		return !u.declared || u.allowsDeclared(now, kind, bytes)
	}
	if kind != Own {
		bytes += ownBytes
	}
	return u.spending().all.bytes(now)+bytes <= u.Limit.Bytes(time.Second)
}

// allowsDeclared holds back no Own message, since children would take that for a failure.
// The pacer keeps the stream under a declared upload, so that waits here only after a burst.
func (u *Uplink) allowsDeclared(now unit.Instant, kind Traffic, bytes int) bool {
	most := u.measured.Bytes(time.Second)
	return kind == Own || u.spending().all.bytes(now)+min(bytes, most/2) <= most // a whole slice might never fit
}

// Spend counts bytes that have been sent against the user's limit, or against a declared upload.
func (u *Uplink) Spend(now unit.Instant, kind Traffic, bytes int) {
	u.processor.sentBytes += bytes
	if u.Limit == 0 && !u.declared {
		return
	}
	s := u.spending()
	if s.all.add(now, bytes); kind != Bulk {
		s.messages.add(now, bytes)
	}
}

// AllowedAt returns when to send so many bytes of the stream: now, or when it is next worth asking.
func (u *Uplink) AllowedAt(now unit.Instant, bytes int) unit.Instant {
	if u.Allows(now, Bulk, bytes) {
		return now
	}
	return now.Add(windowStep)
}

// NearlySpent reports whether the last second has used nearly all of a declared upload.
func (u *Uplink) NearlySpent() bool {
	return u.declared && u.spending().all.sum > u.measured.Times(declaredFill).Bytes(time.Second)
}

// BesideMessages returns r, or what the user's limit leaves beside the peer's messages if that is less. It is never zero.
func (u *Uplink) BesideMessages(r unit.Rate) unit.Rate {
	if u.Limit == 0 {
		return r
	}
	return min(r, max(u.Limit-unit.Rate(8*(u.spending().messages.sum+ownBytes)), u.Limit/10))
}
