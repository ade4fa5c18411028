package sim

import (
	"fmt"
	"slices"

	"umbra/internal/archive/placement"
	"umbra/internal/net/identity"
	"umbra/lab/check"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// LeftUnarchived is the kind of violation for items that nothing kept from being archived.
const LeftUnarchived = "left-unarchived"

const (
	// roomForChunksMB is a few chunks, with their entries.
	roomForChunksMB = 2
	// An origin with up to tightUploadMbps may have none to spare for what waits on its disk, since viewers come first.
	tightUploadMbps = 8
	// What waits there is owed backlogLimit seconds after the faults, since a keeper that was cut off tests its port only every 30 s.
	backlogLimit = 35
	// A backlog is not stuck if one of its chunks was archived in the last drainingWithin seconds. Poor lines drain it slowly.
	drainingWithin = 5
	// A chunk of the last inFlight seconds may be on its way: the origin waits 6 s for acks, and only then uploads it.
	inFlight = 10
)

// demandArchiving adds a violation to r if items are unarchived at the end, though an origin runs and three hosts have room.
// It excuses what may have waited on an origin's disk, if that was lost, stayed off, or has had no upload or time to spare.
// calm is when the faults stopped.
func demandArchiving(s *scenario.Scenario, r *report.Report, calm float64) {
	a := r.Archive
	if a == nil || a.RoomAtEndMB < roomForChunksMB {
		return
	}
	owedFrom, stopped := 0.0, map[scenario.Who]bool{}
	for _, f := range s.Faults {
		if f.Who != scenario.WhoOrigin && f.Who != scenario.WhoBackup {
			continue
		}
		forGood := slices.Contains(scenario.Stops, f.Do) && f.For == scenario.Range{}
		if stopped[f.Who] = stopped[f.Who] || forGood; forGood || f.Do == scenario.Wipe || f.Do == scenario.Rollback || f.Do == scenario.Fill {
			owedFrom = max(owedFrom, f.At[1]+f.For[1])
		}
	}
	if stopped[scenario.WhoOrigin] && (s.Backup == nil || stopped[scenario.WhoBackup]) {
		return
	}
	// A station is refused after a lost disk, and the origin's own add ends with its process.
	owesFiles := owedFrom == 0 && !slices.ContainsFunc(s.Ingests, func(in scenario.Ingest) bool {
		return in.UploadMbps == 0 || a.RoomAtEndMB < in.FileMB[1]+roomForChunksMB
	})
	tight := s.Origin.UploadMbps <= tightUploadMbps || s.Backup != nil && s.Backup.UploadMbps <= tightUploadMbps
	if tight || calm+backlogLimit > r.DurationS || r.DurationS-a.LastLateS < drainingWithin {
		owedFrom = max(owedFrom, calm+recoveryLimit)
	}
	chunks := slices.DeleteFunc(slices.Clone(r.UnarchivedChunks), func(second int) bool { return float64(second) < owedFrom || float64(second) >= r.DurationS-inFlight })
	files := 0
	if owesFiles {
		files = a.Unarchived - len(r.UnarchivedChunks)
	}
	if len(chunks)+files > 0 {
		r.ViolationCount++
		r.Violations = append(r.Violations, report.Violation{
			Kind: LeftUnarchived, AtS: r.DurationS,
			Evidence: fmt.Sprintf("calm from %.1f s, and three hosts have %.1f MB free, but %d files and the seconds %v are not archived", calm, a.RoomAtEndMB, files, chunks),
		})
	}
}

// roomAtEndMB returns what running keepers on each of three hosts can still take.
func (s *simulation) roomAtEndMB() float64 {
	var free []int64
	s.eachHost(func(h *host) {
		var most int64
		for _, a := range h.archivists {
			if a.process == nil || a.keeper == nil || s.caughtLying(a.process) {
				continue
			}
			if k := a.keeper.Status(); k.Reachable && !k.Retiring {
				_, room := a.keeper.Store().Usage()
				most = max(most, room)
			}
		}
		free = append(free, most)
	})
	if slices.Sort(free); len(free) < placement.Quorum {
		return 0
	}
	return float64(free[len(free)-placement.Quorum]) / 1e6
}

// caughtLying reports whether the scenario has had a keeper cheat, and a running origin has stopped counting it for that.
func (s *simulation) caughtLying(keeper *process) bool {
	key := identity.KeyOf(s.keeperKey(keeper.identity))
	return s.checker.HasMisbehaved(keeper.id) && slices.ContainsFunc([]check.HostID{check.OriginHost, check.BackupHost}, func(id check.HostID) bool {
		return slices.ContainsFunc(s.host(id).archivists, func(a *archivist) bool {
			return a.registrar != nil && a.registrar.Roster.Distrusted(a.registrar.Now(), key)
		})
	})
}
