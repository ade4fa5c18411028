package admission

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Hold decides when joiners that bring no room wait, because room is short and a viewer is falling behind. The zero value is ready.
type Hold struct {
	wantedUntil unit.Instant
	shortUntil  unit.Instant
	on          bool
	spent       time.Duration // for which joiners have waited, less what has been earned back
	resting     bool          // from when all is spent, until half has been earned back
	judgedAt    unit.Instant
}

// Told takes a viewer's word that it is falling behind.
func (h *Hold) Told(now unit.Instant) { h.wantedUntil = now.Add(tuning.LateLasts) }

// ForgetShortage says that room is no longer even nearly short.
func (h *Hold) ForgetShortage() { h.shortUntil = 0 }

// On reports whether joiners wait.
func (h *Hold) On() bool { return h.on }

// Judge decides afresh, and reports whether that changes anything.
func (h *Hold) Judge(now unit.Instant, short bool, people uint32) (changed bool) {
	if short {
		h.shortUntil = now.Add(tuning.ShortRemembered)
	}
	if passed := now.Sub(h.judgedAt); h.on {
		h.spent = min(h.spent+passed, tuning.MostHeld)
	} else {
		h.spent = max(0, h.spent-passed/(tuning.HeldOneIn-1))
	}
	h.judgedAt, h.resting = now, h.spent >= tuning.MostHeld || h.resting && h.spent > tuning.MostHeld/2
	was := h.on
	h.on = now < h.wantedUntil && !h.resting && now < h.shortUntil && people < tuning.SmallAudience
	return h.on != was
}
