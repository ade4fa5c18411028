package ingest

import (
	"log/slog"
	"time"

	"umbra/internal/base/health"
)

// inputHealth holds one input's warnings. They are the origin's too while that input is on air.
type inputHealth struct {
	own, origin *health.Set
	isOnAir     func() bool
}

func newInputHealth(origin *health.Set, isOnAir func() bool) *inputHealth {
	return &inputHealth{health.NewSet(slog.New(slog.DiscardHandler)), origin, isOnAir}
}

func (h *inputHealth) each(act func(*health.Set)) {
	if act(h.own); h.isOnAir() {
		act(h.origin)
	}
}

func (h *inputHealth) Raise(w health.Warning) { h.RaiseIf(true, w) }
func (h *inputHealth) Clear(code string)      { h.RaiseIf(false, health.Warning{Code: code}) }

func (h *inputHealth) RaiseIf(bad bool, w health.Warning) {
	h.each(func(s *health.Set) { s.RaiseIf(bad, w) })
}

func (h *inputHealth) RaiseFor(w health.Warning, d time.Duration) {
	h.each(func(s *health.Set) { s.RaiseFor(w, d) })
}

// withdraw takes the warnings of an input that has gone off the air from the origin's.
func (h *inputHealth) withdraw() {
	for _, w := range h.own.List() {
		h.origin.Clear(w.Code)
	}
}
