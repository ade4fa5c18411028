package tree

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tree/upstream"
	"umbra/internal/tree/upstream/line"
)

// This file has what package pictures needs to choose between the two pictures.

// Forgo has the viewer give its place up and ask for none, or ask again.
func (v *Viewer) Forgo(now unit.Instant, forgo bool) { v.up.Forgo(now, forgo) }

// ComesTooSlowly reports whether the stream does, or did when it was last tried.
func (v *Viewer) ComesTooSlowly(now unit.Instant) bool { return v.up.ComesTooSlowly(now) }

// Blame returns what the viewer has seen of the cause of that.
func (v *Viewer) Blame() line.Cause { return v.up.Blame() }

// Lag returns Status.Lag, at less cost.
func (v *Viewer) Lag(now unit.Instant) time.Duration { return v.player.Lag(now) }

// AtRisk reports whether the viewer has played, and may well lose a second that the origin has sent.
func (v *Viewer) AtRisk(now unit.Instant) bool { return v.up.AtRisk(now) }

// StandInFor has the small picture's viewer begin where the full one has stopped. Neither then plays what the other knows to be from off air.
func (v *Viewer) StandInFor(now unit.Instant, full *Viewer) {
	v.player.StandInFor(now, &full.player)
	v.up.ExemptFromWitnessing() // the origins choose between themselves by the full picture
}

// StandsIn tells the small picture's viewer whether the process has been watching, and now depends on that picture.
func (v *Viewer) StandsIn(standsIn bool) { v.up.StandsIn(standsIn) }

// HasSmall says whether the viewer can turn to the small picture. small is its node in that tree, or nil.
func (v *Viewer) HasSmall(has bool, small *Viewer) {
	var up *upstream.Upstream
	if small != nil {
		up = &small.up
	}
	v.up.HasSmall(has, up)
}

// Began returns when the newest chunk that was played began, on the local clock, and how much later that may have been.
func (v *Viewer) Began() (unit.Instant, time.Duration) {
	return v.player.Began(), v.player.Uncertainty()
}

// Narrow reports whether the viewer's downlink has little room beside its stream, so that a second one could make it late.
func (v *Viewer) Narrow() bool { return v.node.Narrow && !v.Parent().IsZero() }

// FillsNarrowLine reports whether such a downlink is full now.
func (v *Viewer) FillsNarrowLine(now unit.Instant) bool { return v.up.FillsNarrowLine(now) }

// PressChildren tells the children to search everywhere for other parents. They are fed meanwhile.
func (v *Viewer) PressChildren(now unit.Instant) { v.down.HandOver(now) }
