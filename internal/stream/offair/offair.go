// Package offair has the rule that says whether a second of video belongs to the broadcast. The slicer asks
// before it signs a second, and the archive asks again for one that was signed before word of an end came.
package offair

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// Stretch is a time for which the operator ended the broadcast. To is unit.Never while it lasts.
type Stretch struct{ From, To unit.Instant }

// Touches reports whether any part of a chunk was made during the stretch. Its last picture was made span after its first.
func (s Stretch) Touches(made unit.Instant, span time.Duration) bool {
	return s.From < s.To && made.Add(span) > s.From && made < s.To
}

// Stretches are in any order, and may overlap.
type Stretches []Stretch

// Touch reports whether any of them touches a chunk.
func (all Stretches) Touch(made unit.Instant, span time.Duration) bool {
	return slices.ContainsFunc(all, func(s Stretch) bool { return s.Touches(made, span) })
}
