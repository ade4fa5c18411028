package registrar

import (
	"context"
	"maps"
	"slices"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// surveyRestFactor is the rest after counting every shelf's holders, as a multiple
	// of the time that it took. hurriedRestFactor is the same when there is news.
	surveyRestFactor, hurriedRestFactor = 100, 4
	// A survey that took over surveyCost for each shelf and keeper was held up by
	// something else, and must not leave the figures stale for that.
	surveyCost = 100 * time.Microsecond
)

// Status is the origin's figures. They are those of every run, and of both origins.
type Status struct {
	ChunksArchived int64 `json:"chunks_archived"`
	// ChunksWaiting found too few keepers, and lie on an origin's disk, or in memory while that fails.
	ChunksWaiting int64 `json:"chunks_waiting"`
	// WaitingAtOther of those were at the other origin, when it was last heard.
	WaitingAtOther int64 `json:"chunks_waiting_at_other"`
	// ChunksDropped came far faster than real time, or were larger than any chunk may be. They were never signed.
	ChunksDropped int64 `json:"chunks_dropped"`
	// ChunksLost could be neither archived nor kept here, or their files were damaged.
	ChunksLost int64 `json:"chunks_lost"`
	// ChunksSetAside were signed, and are only on an origin's disk because they are taken to be from off air.
	ChunksSetAside int64 `json:"chunks_set_aside"`
	// LossesUnknown counts the times for which no origin can say how much was lost. ChunksLost is then only a lower bound.
	LossesUnknown int64 `json:"losses_unknown"`
	FilesArchived int64 `json:"files_archived"`
	// AtLeast says that more may have been archived, by an earlier run or by the other origin, than those two count.
	AtLeast bool `json:"at_least"`
	// AtRisk is the shelves that fewer than three present hosts claim, leaving out the origin's own.
	AtRisk int `json:"at_risk"`
	// OldestAnswer is how many seconds ago, at most, each keeper that AtRisk counts was known to be up.
	OldestAnswer int64         `json:"oldest_answer_s"`
	heardAt      time.Duration // the same in node time
	// Unproven is the other shelves, if fewer than three of their hosts are known to let strangers in.
	Unproven int `json:"unproven"`
	// AtRiskShelves names the worst of them.
	AtRiskShelves []Risk `json:"at_risk_shelves,omitempty"`
	PledgedBytes  int64  `json:"pledged_bytes"`
	FreeBytes     int64  `json:"free_bytes"`
	Takers        Takers `json:"takers"`
	// RefusedBytes is the size of a shelf that too few keepers would take, or 0.
	RefusedBytes int64 `json:"refused_bytes"`
	// Closed says that the operator has closed the archive.
	Closed bool `json:"closed"`
	// Owing lists those who may still hold something for the archive, until it is closed.
	Owing []Debtor `json:"owing,omitempty"`
	// Surveyed is false until the keepers and their shelves have been counted once.
	Surveyed bool `json:"-"`
	// Paired says that there is another origin in touch, and that a takeover would cost no station its grant.
	Paired bool `json:"-"`
	// StationsHeld says that earlier station files are refused, until it is known which were revoked.
	StationsHeld bool `json:"-"`
	// WriteError says why the origin's files wait in memory, and ReadError why a waiting chunk cannot be read.
	WriteError, ReadError error `json:"-"`
}

// Status is cheap enough to call every second.
func (r *Registrar) Status() Status {
	s := *r.survey.Load()
	s.OldestAnswer = int64((r.Now() - s.heardAt + time.Second - 1) / time.Second)
	s.Closed = r.Catalogue.HasClosing()
	spool := r.stream.spool
	waiting, own := r.unarchived()
	atOther, other, gone := r.backlog.counts()
	_, report, inTouch := r.other()
	s.ChunksSetAside = r.stream.feed.offAir.setAside.Load() + report.Besides.SetAside
	if !s.Closed {
		r.noteOwnDebt() // or a file that came since the last round would be owed only after this has said that nothing is
		s.Owing = r.debtors(inTouch, rpc.Unarchived{})
	}
	s.ChunksWaiting, s.WaitingAtOther, s.Paired = waiting+atOther, atOther, r.takeoverIsSafe()
	for _, missing := range []rpc.Missing{own, other, gone} {
		s.ChunksLost, s.ChunksDropped = s.ChunksLost+missing.Lost, s.ChunksDropped+missing.Dropped
	}
	s.LossesUnknown = r.stream.feed.Unknown() + r.countGivenUp()
	if r.tookOverUnheard() {
		s.LossesUnknown++
	}
	chunks, files := r.unannounced.subtractFrom(r.Catalogue)
	unconfirmed := r.unconfirmed.count()
	s.ChunksArchived, s.FilesArchived = max(0, chunks-unconfirmed.chunks), max(0, files-unconfirmed.files)
	s.AtLeast = r.mayLackEntries()
	s.WriteError, s.ReadError = spool.fs.Trouble(), spool.unreadable()
	return s
}

// mayLackEntries is Status.AtLeast. A silent origin may be archiving beyond a split, unless the keepers have just been read.
// The count also lacks what a forgotten run has archived on keepers that are gone, and the entries that neither their run nor their holders answer for.
func (r *Registrar) mayLackEntries() bool {
	parted := r.checkpointer.isPaired() && !r.partnerAnswers() && r.checkpointer.coveredUntil() < r.Now()-r.Tick*5/3
	return !r.Freshness.CaughtUp() || !r.knowsEarlierRuns() || parted || r.unconfirmed.hasOthersThan(r.answeringRun())
}

// tookOverUnheard reports whether this is a backup that has acted, and has never heard what waited at the first origin.
func (r *Registrar) tookOverUnheard() bool {
	return r.Standby && r.duty.term.Load() > 0 && !r.backlog.everHeard()
}

// unarchived counts this origin's own chunks.
func (r *Registrar) unarchived() (waiting int64, missing rpc.Missing) {
	if r.Losses != nil {
		missing.Lost, missing.Dropped = r.Losses()
	}
	waiting, damaged := r.stream.spool.count()
	missing.Lost += damaged + r.stream.feed.Lost()
	return waiting, missing
}

// watch surveys the archive again and again. The rest between surveys is cut short when a keeper falls
// silent or returns, or a shelf is refused.
func (r *Registrar) watch(ctx context.Context) {
	var answers map[rpc.Contact]bool
	var refused int64
	var took time.Duration
	for last := r.Now(); task.Sleep(ctx, r.Tick/6); {
		present, _ := r.View(nil)
		latest, rested := r.rollCall.result(r.Now(), present), r.Now()-last
		news := !maps.Equal(latest, answers) || refused != r.refusedBytes.Load()
		if rested < max(r.Tick/3, surveyRestFactor*took) && (!news || rested < hurriedRestFactor*took) {
			continue
		}
		started := task.Now(ctx)
		s, surveyed := r.takeSurvey(latest)
		r.survey.Store(&s)
		took = min(task.Since(ctx, started), time.Duration(surveyed)*surveyCost, time.Second)
		answers, refused, last = latest, s.RefusedBytes, r.Now()
	}
}

// takeSurvey counts every shelf's holders. It also returns how many shelves and keepers there were.
func (r *Registrar) takeSurvey(answers map[rpc.Contact]bool) (s Status, surveyed int) {
	ids := r.Catalogue.Shelves()
	slices.Sort(ids)
	viewed := r.Now()
	present, holders := r.View(ids)
	counts := map[*placement.Keeper]bool{}
	s = Status{Surveyed: true, Takers: r.countTakers(present, answers), StationsHeld: r.holdsStations()}
	for _, k := range present {
		if answering, called := answers[rpc.To(k)]; (answering || !called) && k.Machine != r.Machine && !k.Filtered {
			counts[k] = true
			s.PledgedBytes, s.FreeBytes = s.PledgedBytes+min(k.Quota, 1<<50), s.FreeBytes+min(k.Free, 1<<50)
		}
	}
	counted := func(k *placement.Keeper) bool { return counts[k] }
	s.RefusedBytes = r.stillRefused(placement.Only(present, counted))
	byHosts := make([][]store.ShortID, placement.Quorum)
	need := map[rpc.Contact]int{}
	for i, claimants := range holders {
		apart := placement.Apart(placement.Only(claimants, counted))
		hosts := len(apart)
		if hosts < placement.Quorum {
			s.AtRisk, byHosts[hosts] = s.AtRisk+1, append(byHosts[hosts], ids[i])
		} else if !placement.ProvenQuorum(placement.Only(claimants, counted)) {
			s.Unproven++
		}
		if hosts < ampleHosts {
			for _, k := range apart {
				need[rpc.To(k)] = max(need[rpc.To(k)], ampleHosts-hosts)
			}
		}
	}
	r.rollCall.setNeed(need)
	s.heardAt = viewed - r.rollCall.oldestAnswer(viewed, placement.Only(present, counted))
	s.AtRiskShelves = r.nameRisks(byHosts)
	return s, len(ids) + len(present)
}
