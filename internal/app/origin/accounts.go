package origin

import (
	"context"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/stream/chunk"
)

// accounts sees to it that each second which a source has handed over is archived, or counted as lost, or falls in a time
// that is counted as unknown. It keeps the counts across restarts. Only one task at a time uses it.
type accounts struct {
	*origin
	earlier archive.Losses // of earlier runs
	unknown archive.Unknown
	// settled is the highest chunk number of the runs that the disk has an account of. It is zero once the time before this run counts as unknown.
	settled uint64
	// onAir says that the encoders' video was the show's at the last look, so that their losses are the archive's.
	onAir bool
	// openAt is when the broadcast was last seen not to have ended.
	openAt  time.Time
	dropped int
	waiting int // chunks that a stop would lose, since it is not yet known whether they were on air
	// These are the ingest's counts at the last look.
	lost       time.Duration
	unmeasured int
}

// openAccounts notes on the disk that this run may lose what it cannot count. A disk that is slow, or a crash, leaves no word of
// the last seconds. So unless close takes that note back, the next run counts the end of this one as unknown.
func (o *origin) openAccounts() *accounts {
	last := o.record.current()
	a := &accounts{origin: o, earlier: last.Losses, unknown: archive.Unknown{Own: last.UnknownLosses, Other: last.UnknownAtOther}, settled: last.Reserved}
	if last.Unsettled && (!last.Ended || last.Backlog) || (o.recordLost || archive.Restored(o.Dir.Path)) && !o.isBackup || o.ArchiveLost && !o.recordLost {
		a.countEarlierAsUnknown()
	}
	o.record.update(func(s *recordState) { s.Unsettled, s.UnknownLosses = true, a.unknown.Own })
	o.keep.DroppedEarlier(last.Dropped)
	o.keep.CountLosses(a.earlier, 0, 0)
	o.keep.CountUnknown(a.unknown)
	o.EachSecond(a.look)
	return a
}

func (a *accounts) countEarlierAsUnknown() { a.unknown.Own, a.settled = a.unknown.Own+1, 0 }

// look also passes on how far viewers show that an earlier run got.
func (a *accounts) look(_ context.Context, p peer.Status) {
	a.keep.Played(p.Origin.Played)
	shown := a.keep.NewestEarlier()
	if a.settled != 0 && shown > a.settled && chunk.SameOrigin(shown, a.settled) { // the disk took no write during that run, or is a copy from before it
		a.countEarlierAsUnknown()
	}
	a.onAir, a.dropped = !director.StandsBy(p) && !a.source.ended() && !a.source.posted.Load(), int(a.record.current().Losses.Dropped-a.earlier.Dropped)
	a.waiting = a.source.countLostAtEnd()
	a.count()
	a.noteBacklog()
}

// noteBacklog comes after count, so that the record has counted all of a backlog by the time that it says there is none.
func (a *accounts) noteBacklog() {
	if !a.source.ended() {
		a.openAt = time.Now()
	}
	if backlog := a.source.hasBacklogFrom(a.openAt.Add(time.Second)); backlog != a.record.current().Backlog {
		a.record.update(func(s *recordState) { s.Backlog = backlog })
	}
}

func (a *accounts) count() {
	lost, unmeasured := a.ingest.Lost(), a.ingest.Unmeasured()
	if a.onAir {
		a.source.lost.Add(int64(lost - a.lost))
		a.unknown.Own += int64(unmeasured - a.unmeasured)
	}
	a.lost, a.unmeasured = lost, unmeasured
	a.unknown = a.keep.CountUnknown(a.unknown)
	total := a.keep.CountLosses(a.earlier, a.dropped, a.source.lostSeconds())
	total.Unkept += int64(a.waiting)
	if kept := a.record.current(); total.Unkept != kept.Losses.Unkept || a.unknown.Own != kept.UnknownLosses || a.unknown.Other != kept.UnknownAtOther {
		a.record.update(func(s *recordState) {
			s.Losses.Unkept, s.UnknownLosses, s.UnknownAtOther = total.Unkept, a.unknown.Own, a.unknown.Other
		})
	}
}

// close counts what the stop has cut off. It is called once the encoders and the archive have stopped.
// It fails if the disk did not take all of the video.
func (a *accounts) close() error {
	unwritten := a.keep.Flush()
	if a.source.ended() && a.ingest.Lost() > a.lost && a.ingest.Unmeasured() == a.unmeasured {
		a.unknown.Own++ // video was still waiting, and some of it may have come before the end
	}
	a.count()
	if a.keep.Status().Origin.WriteError == nil {
		a.record.update(func(s *recordState) { s.Unsettled = false })
	}
	return unwritten
}
