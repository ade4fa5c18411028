package catalogue

import "umbra/internal/archive/archived"

// These are defined in package archived, which is small enough for a browser.
type (
	Heads            = archived.Heads
	RunID            = archived.RunID
	Checkpoint       = archived.Checkpoint
	SignedCheckpoint = archived.SignedCheckpoint
	Checkpoints      = archived.Checkpoints
	Serials          = archived.Serials
	Span             = archived.Span
	Coverage         = archived.Coverage
	CoverageReport   = archived.CoverageReport
)

// So are these limits.
const (
	MaxRuns         = archived.MaxRuns
	CheckpointBytes = archived.CheckpointBytes
)

// Place says where a chunk lies in the show.
func (it Item) Place() archived.Place {
	p := archived.PlaceOf(it.Name, it.Seq, it.Time-it.corrected)
	p.Keyframe, p.Unseen, p.Pictures, p.Link = it.Facts.Start.Playable(), it.Facts.Unseen, it.Facts.Pictures, it.Facts.Link
	p.Break, p.CaughtUp = it.Facts.Start == Break, it.CaughtUp
	return p
}
