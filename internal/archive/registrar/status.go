package registrar

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/place"
	"umbra/internal/archive/shelf"
	"umbra/internal/archive/task"
)

const (
	// surveyDuty is the rest after counting every shelf's holders, as a multiple
	// of the time that it took.
	surveyDuty = 100
	// A survey that took over surveyCost for each shelf and keeper was held up by
	// something else, and must not leave the figures stale for that.
	surveyCost = 100 * time.Microsecond
)

// Status is the origin's figures. Counts of items are since it started.
type Status struct {
	ChunksArchived int64 `json:"chunks_archived"`
	// ChunksWaiting found too few keepers, and lie on the origin's disk, or in memory while that fails.
	ChunksWaiting int64 `json:"chunks_waiting"`
	// ChunksLost could be neither archived nor kept here, or their files were damaged.
	ChunksLost    int64 `json:"chunks_lost"`
	FilesArchived int64 `json:"files_archived"`
	// AtRisk is the shelves that fewer than three present hosts claim.
	AtRisk int `json:"at_risk"`
	// AtRiskShelves names the worst of them.
	AtRiskShelves []Risk `json:"at_risk_shelves,omitempty"`
	PledgedBytes  int64  `json:"pledged_bytes"`
	FreeBytes     int64  `json:"free_bytes"`
	// WriteError says why the origin's files wait in memory, and ReadError why a waiting chunk cannot be read.
	WriteError, ReadError error `json:"-"`
}

// Status is cheap enough to call every second.
func (r *Registrar) Status() Status {
	s := *r.survey.Load()
	spool := r.stream.spool
	waiting, damaged := spool.count()
	s.ChunksArchived, s.ChunksWaiting, s.ChunksLost = r.stream.archived.Load(), waiting, damaged+r.stream.feed.lost.Load()
	s.FilesArchived, s.WriteError, s.ReadError = r.files.Load(), spool.fs.Trouble(), spool.unreadable()
	return s
}

func (r *Registrar) watch(ctx context.Context) {
	for rest := r.Tick / 3; task.Sleep(ctx, rest); {
		started := task.Now(ctx)
		ids := r.Catalogue.Shelves()
		slices.Sort(ids)
		present, holders := r.View(ids)
		var s Status
		for _, k := range present {
			s.PledgedBytes, s.FreeBytes = s.PledgedBytes+min(k.Quota, 1<<50), s.FreeBytes+min(k.Free, 1<<50)
		}
		policy := r.Policy(false)
		byHosts := make([][]shelf.Short, place.Quorum)
		for i, claimants := range holders {
			if hosts := len(place.Distinct(place.Only(claimants, policy.Present))); hosts < place.Quorum {
				s.AtRisk, byHosts[hosts] = s.AtRisk+1, append(byHosts[hosts], ids[i])
			}
		}
		s.AtRiskShelves = r.nameRisks(byHosts)
		r.survey.Store(&s)
		took := min(task.Since(ctx, started), time.Duration(len(ids)+len(present))*surveyCost, time.Second)
		rest = max(r.Tick/3, surveyDuty*took)
	}
}
