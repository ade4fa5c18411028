package registrar

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// In any break, the key may have been used on another computer, among keepers that no peer of this one has met.
// Such a run goes on the operator's word, and then takes no file in its first briefBreakTicks. So this computer answers
// for a shorter break, and never for a longer one. It makes no difference whether the process was stopped or frozen.
const (
	briefBreakTicks = 10
	// minPause keeps a busy computer from looking frozen, where a test has made the tick short.
	minPause       = briefBreakTicks * membership.DefaultTick
	awakeNoteMagic = "UMBM\x00\x00\x00\x01" // and the format's version
)

var errPaused = fmt.Errorf("%w: the origin was frozen or its clock has jumped, and too few of its earlier keepers have answered since, so it cannot tell whether this station was revoked or the archive closed: "+
	"its operator can start those keepers, or run 'umbra archive vouch'", rpc.ErrRefusedForNow)

// moment is a reading of the computer's two clocks. Either may miss a break: one can be set, and the other stands still in a snapshot.
type moment struct {
	_      struct{} `cbor:",toarray"`
	Wall   int64    // in Unix nanoseconds
	Uptime time.Duration
}

func (m moment) since(earlier moment) time.Duration {
	return max(time.Duration(m.Wall-earlier.Wall), m.Uptime-earlier.Uptime)
}

// breaks is safe for concurrent use.
type breaks struct {
	note   BootNote // has the last moment at which an origin on this computer was in no doubt
	uptime func() time.Duration
	brief  time.Duration

	mu sync.Mutex
	// When the process last ran, it read these three clocks, and knew so many keepers. Node time follows a clock that is set forward.
	seen    moment
	steady  time.Time
	at      time.Duration
	keepers int
	long    bool // the latest break was not brief
	// pause is the latest one, until keepers or the operator have answered for it.
	pause *pause
}

// A pause may be a snapshot that has the computer's memory.
type pause struct {
	began    time.Duration // in node time
	overADay bool          // so a run in between may have forgotten all these keepers
}

func (r *Registrar) moment() moment {
	return moment{Wall: r.Env.Wall().UnixNano(), Uptime: r.breaks.uptime()}
}

// measureBreak must come before the run's first checkpoint. An earlier release kept no such note, so only the checkpoints date an upgrade.
func (r *Registrar) measureBreak(feed *Feed) {
	b := &r.breaks
	b.note, b.uptime, b.brief = feed.AwakeNote, feed.Uptime, cmp.Or(feed.BriefBreak, briefBreakTicks*r.Tick)
	b.seen, b.steady, b.at = r.moment(), r.Env.Now(), r.Now()
	var noted moment
	if codec.CheckFile(b.note.Load(), awakeNoteMagic, &noted) == nil {
		b.long = b.seen.since(noted) >= b.brief
	} else if last, dated := r.lastWatched(); !r.Fresh {
		b.long = !dated || b.at-last >= b.brief
	}
}

// noteAwake is where the next start's break begins. If it fails, that break only seems longer.
func (r *Registrar) noteAwake() {
	if now := r.moment(); !r.isUnwatched() {
		r.breaks.note.Store(codec.EncodeFile(awakeNoteMagic, now))
	}
}

// isUnwatched reports whether nothing answers for the latest break.
func (r *Registrar) isUnwatched() bool { return r.pendingPause() != nil || r.unwatched.Load() }

func (r *Registrar) breakWasBrief() bool {
	r.breaks.mu.Lock()
	defer r.breaks.mu.Unlock()
	return !r.breaks.long
}

// pendingPause also notices a new one. So whoever asks first after waking gets the true answer.
func (r *Registrar) pendingPause() *pause {
	b := &r.breaks
	b.mu.Lock()
	defer b.mu.Unlock()
	now, steady, limit := r.moment(), r.Env.Now(), max(minPause, b.brief)
	frozen := max(steady.Sub(b.steady), now.Uptime-b.seen.Uptime)
	if frozen >= limit { // else the clock may only have been set, and the keepers' word is enough
		b.long = true
		r.unwatched.Store(true)
	}
	if gap := max(frozen, now.since(b.seen)); gap >= limit && (b.pause != nil || b.keepers >= placement.Quorum) {
		earlier := cmp.Or(b.pause, &pause{began: b.at})
		b.pause = &pause{began: earlier.began, overADay: earlier.overADay || gap > membership.MinMemory}
	}
	b.seen, b.steady, b.at, b.keepers = now, steady, r.Now(), r.Roster.Len()
	return b.pause
}

// endPause leaves a later one pending.
func (r *Registrar) endPause(p *pause) {
	r.breaks.mu.Lock()
	defer r.breaks.mu.Unlock()
	if r.breaks.pause == p {
		r.breaks.pause = nil
	}
}

// watchForPauses ends each once the keepers that were read must have brought any revocation, closing or run from that time.
func (r *Registrar) watchForPauses(ctx context.Context) {
	var asking *pause
	var read map[identity.Key]bool
	isRead := func(k *placement.Keeper) bool { return read[k.Key] }
	for task.Sleep(ctx, r.Tick/3) {
		if p := r.pendingPause(); p != asking {
			asking, read = p, map[identity.Key]bool{}
		}
		if asking == nil || asking.overADay {
			continue
		}
		present, _ := r.View(nil)
		unread := task.Sample(r.Env, otherThan(present, placement.Only(present, isRead)), maxRecovering)
		for i, err := range r.exchangeWith(ctx, unread) {
			read[unread[i].Key] = err == nil
		}
		keepers := r.lastHeard()
		if heard := placement.Only(keepers, isRead); heardEnough(r.keepersAt(heard, asking.began), otherThan(keepers, heard)) {
			r.noticeOtherRuns()
			r.endPause(asking)
		}
	}
}

// stayAwake does nothing that can wait for a peer or the data's disk, which would look like a pause.
func (r *Registrar) stayAwake(ctx context.Context) {
	for ok := true; ok; ok = task.Sleep(ctx, r.Tick/3) {
		r.noteAwake()
	}
}
