//go:build linux

package part

import (
	"encoding/json"

	"umbra/lab/check"
)

// figuresIn returns the figures that an origin's console shows for this answer of /status.
func figuresIn(status []byte) map[check.Figure]int {
	var s struct {
		Origin  struct{ Watching, Small, Behind, Queue, Unheard, Unanswered int }
		Backup  *struct{ Acting bool }
		Archive struct {
			CaughtUp bool `json:"caught_up"`
			Origin   struct {
				Chunks int `json:"chunks_archived"`
				Files  int `json:"files_archived"`
			}
		}
	}
	s.Origin.Watching, s.Origin.Small, s.Origin.Behind, s.Origin.Queue = check.NotKnown, check.NotKnown, check.NotKnown, check.NotKnown
	if json.Unmarshal(status, &s) != nil {
		return nil
	}
	if s.Backup != nil && !s.Backup.Acting {
		return map[check.Figure]int{check.StandingBy: 0}
	}
	archived := check.NotKnown
	if a := s.Archive; a.CaughtUp {
		archived = a.Origin.Chunks + a.Origin.Files
	}
	return map[check.Figure]int{
		check.Watching: s.Origin.Watching, check.Small: s.Origin.Small, check.Behind: s.Origin.Behind, check.Queue: s.Origin.Queue,
		check.Unheard: s.Origin.Unheard, check.Unanswered: s.Origin.Unanswered, check.Archived: archived,
	}
}
