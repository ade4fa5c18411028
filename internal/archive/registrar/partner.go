package registrar

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// The two origins of a broadcast keep in touch directly, whichever acts. They swap reports, and read each other's
// roster and catalogue. So neither depends on keepers, or on the link that keepers have, to learn what the other knows.
const (
	// They swap reports so many times in a tick, which keeps their connection open, and read each other once.
	confersPerTick = 3
	// A call to the other origin is given up after partnerTimeout, since the operator may be waiting for it.
	partnerTimeout = 4 * time.Second
	// The other origin is in touch for inTouchFor after a report.
	inTouchFor = 2 * partnerTimeout
)

var errNoPartner = errors.New("the other origin does not answer")

// partner is the other origin, as its last report showed it. The zero value is ready for concurrent use.
type partner struct {
	mu      sync.Mutex
	at      rpc.Contact // zero until it has been heard
	heardAt time.Duration
	report  rpc.Report
	read    catalogue.RunID // the run whose whole catalogue was last read
	// earlier says that there has been another origin before the run that reports.
	earlier bool
	// wholeAt is when it last reported, and could not have lost a decision of an earlier run.
	wholeAt time.Duration
	// metAt is when the run that reports was first heard, and knewKeepers whether this origin knew three hosts then.
	metAt       time.Duration
	knewKeepers bool
	// telescopes are the names to tell it.
	telescopes []string
}

// other returns the other origin's last report, and whether that is recent.
func (r *Registrar) other() (at rpc.Contact, report rpc.Report, inTouch bool) {
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.at, p.report, p.at.Addr.IsValid() && r.Now()-p.heardAt < inTouchFor
}

// hear takes in a report, unless it is this origin's own: a link names both.
func (r *Registrar) hear(from rpc.Contact, report rpc.Report) (other bool) {
	if report.Run == r.checkpointer.runID() {
		return false
	}
	r.remember(remembered{Paired: true})
	r.inherited.take(report.Trusted)
	p := &r.partner
	defer r.checkpointer.pair()
	p.mu.Lock()
	defer p.mu.Unlock()
	if report.Run != p.report.Run {
		p.earlier = p.earlier || p.report.Run != 0 || r.checkpointer.isPaired()
		p.metAt, p.knewKeepers = r.Now(), areQuorum(r.lastHeard())
	}
	p.at, p.heardAt, p.report = from, r.Now(), report
	if !p.earlier || !report.Recovering && !report.Unchecked {
		p.wholeAt = p.heardAt
	}
	if report.LostDisk && r.tookOverUnheard() { // nobody can tell any more
		r.stream.feed.CountUnknown(Unknown{Other: 1})
	}
	if r.backlog.take(report) {
		r.noteForgotten(report.Run, true)
	}
	r.stream.feed.CountUnknown(Unknown{Own: report.OthersUnknown, Other: report.LossesUnknown})
	r.unconfirmed.follow(report.Run)
	return true
}

// partnerAnswers reports whether the other origin has missed no more than one report.
func (r *Registrar) partnerAnswers() bool {
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.at.Addr.IsValid() && r.Now()-p.heardAt < r.Tick*2/confersPerTick
}

// partnerHasAnswered reports whether it ever has in this run.
func (r *Registrar) partnerHasAnswered() bool {
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heardAt != 0
}

// standing is the part of a report that says how much this origin knows.
func (r *Registrar) standing() rpc.Report {
	report := rpc.Report{Run: r.checkpointer.runID(), LostDisk: r.lostDisk, Recovering: r.recovering.Load(), HasOwnHistory: r.hasOwnHistory() || !r.unwatched.Load()}
	pending := r.diskCheck.isPending() && !r.missedNothing() || r.mayLackRevocation()
	held := r.grantsHeld.Load() // read last, since a hold begins before the recovery or the check ends
	report.Unchecked, report.Unwitnessed = pending || held, pending && r.diskCheck.knewTooFew() || held
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	report.Sole, report.Read, report.Telescopes = !p.earlier, p.read, p.telescopes
	return report
}

func (r *Registrar) report() rpc.Report {
	report := r.standing()
	trusted := r.trusted()
	report.Trusted = trusted[:min(len(trusted), rpc.MaxReported)]
	report.Unarchived = r.stream.spool.ranges(rpc.MaxReported)
	_, report.Unarchived.Missing = r.unarchived()
	_, _, report.Besides.Missing = r.backlog.counts()
	report.Besides.SetAside = r.stream.feed.offAir.setAside.Load()
	unknown := r.stream.feed.CountUnknown(Unknown{})
	report.LossesUnknown, report.OthersUnknown = unknown.Own, unknown.Other
	return report
}

// knowsLess reports whether one origin is further from admitting stations than another. With no keepers, neither can admit any.
func (r *Registrar) knowsLess(one, than rpc.Report) bool {
	return one.Recovering && !than.Recovering && r.Roster.Len() > 0
}

// KnowsLess reports whether this origin is further from admitting stations than the other, which is in touch.
func (r *Registrar) KnowsLess() bool {
	_, other, inTouch := r.other()
	return inTouch && r.knowsLess(r.standing(), other)
}

// takeoverIsSafe reports whether the origin that stands by knows the other's revocations, and is no further from admitting stations.
func (r *Registrar) takeoverIsSafe() bool {
	_, other, inTouch := r.other()
	acting, standing := r.standing(), other
	if r.Mux.Standby.Load() {
		acting, standing = other, acting
	}
	return inTouch && standing.Read == acting.Run && !r.knowsLess(standing, acting) && (!standing.Unchecked || acting.Unchecked)
}

// servePartner answers the calls that only the other origin makes.
func (r *Registrar) servePartner() {
	rpc.Confer.Handle(r.Mux, func(_ context.Context, from rpc.Contact, report rpc.Report) (rpc.Report, error) {
		r.hear(from, report)
		return r.report(), nil
	})
	rpc.AskAssurance.Handle(r.Mux, func(_ context.Context, _ rpc.Contact, run catalogue.RunID) (rpc.Assurance, error) {
		p, sure := &r.partner, r.knowsEarlierRuns()
		p.mu.Lock()
		defer p.mu.Unlock()
		met := p.report.Run == run
		return rpc.Assurance{Vouched: met && sure && time.Duration(r.parted.vouchedAt.Load()) > p.metAt, KnewKeepers: met && p.knewKeepers}, nil
	})
	rpc.Replicate.Handle(r.Mux, func(ctx context.Context, from rpc.Contact, request rpc.ReplicateRequest) (uint32, error) {
		if from.Key != r.Self {
			return 0, rpc.ErrRefused
		}
		return r.AnswerReplicate(ctx, from, request)
	})
}

// confer swaps reports with the other origin, and returns where it answered. The one that acts waits to be found, unless it
// is the backup, whose link always names the other. So an origin with no backup makes no call.
func (r *Registrar) confer(ctx context.Context) (rpc.Contact, error) {
	at, _, err := r.conferAfresh(ctx)
	return at, err
}

// conferAfresh also returns the answer. Reports can overtake each other, so only that one is known to be no older than the call.
func (r *Registrar) conferAfresh(ctx context.Context) (rpc.Contact, rpc.Report, error) {
	last, _, inTouch := r.other()
	var tries []rpc.Contact
	if !inTouch && (r.Standby || r.Mux.Standby.Load()) {
		tries = r.Network.Origins()
	}
	if last.Addr.IsValid() && !slices.Contains(tries, last) {
		tries = append(tries, last)
	}
	ctx, stop := task.WithTimeout(ctx, partnerTimeout)
	defer stop()
	answers, calls := make([]*rpc.Report, len(tries)), task.NewGroup(ctx)
	for i, to := range tries {
		calls.Go(func() {
			if report, err := rpc.Confer.Call(ctx, r.Endpoint, to, r.report()); err == nil && r.hear(to, report) {
				answers[i] = &report
				stop()
			}
		})
	}
	calls.Wait()
	for i, answer := range answers {
		if answer != nil {
			return tries[i], *answer, nil
		}
	}
	return rpc.Contact{}, rpc.Report{}, errNoPartner
}

// keepInTouch swaps reports for as long as the origin runs.
func (r *Registrar) keepInTouch(ctx context.Context) {
	for ok := true; ok; ok = task.Sleep(ctx, r.Tick/confersPerTick) {
		r.confer(ctx) // the next tries again
	}
}

// readPartner reads the other origin's roster and catalogue. An origin with an empty disk has recovered once it has all the
// entries of one that has always been alone, whichever keepers are off. Any other may have missed what the lost disk had.
func (r *Registrar) readPartner(ctx context.Context) {
	for task.Sleep(ctx, r.Tick/confersPerTick) {
		asked := r.Now()
		at, report, inTouch := r.other()
		var assurance rpc.Assurance
		if inTouch && !r.knowsEarlierRuns() {
			assurance, _ = rpc.AskAssurance.Call(ctx, r.Endpoint, at, r.checkpointer.runID()) // the next round asks again
		}
		if !inTouch {
			continue
		}
		followed := r.stream.followedBeforeReading(ctx, report.Run)
		if r.Gossip.ReadOrigin(ctx, at) != nil {
			continue
		}
		// The report must be of the run that was read, and from before the reading.
		_, err := r.confer(ctx)
		_, after, _ := r.other()
		if err != nil || after.Run != report.Run {
			continue
		}
		if r.stream.adoptLost(ctx, followed, report.Unarchived, after.Unarchived); !r.noteRead(report.Run) {
			continue
		}
		if assurance.Vouched {
			r.takeAsWhole()
		}
		if !report.Recovering {
			if !report.LostDisk || !r.diskCheck.Copy { // else it may have all its history from this copy
				r.takePartnersWord(report, assurance)
			}
			r.checkpointer.cover(asked, r.othersEntries(report.Run), true) // the reading has brought that run's checkpoint
			if report.Sole && (!report.Unchecked || report.Unwitnessed) {  // else its keepers must answer first
				r.concludeRecovery()
			}
		}
		task.Sleep(ctx, r.Tick-r.Tick/confersPerTick)
	}
}

// takePartnersWord lets the other origin confirm this one's disk. It may have been cut off when a station was revoked,
// so it counts like one earlier keeper. It does not count at all while its own disk is in question,
// or if neither origin knew three hosts that could name the keepers of a run which this disk has forgotten. That last doubt
// protects nothing while this origin stands by for one that has none, since the other admits those stations itself.
func (r *Registrar) takePartnersWord(report rpc.Report, assurance rpc.Assurance) {
	r.parted.informed.Store(true)
	follows := r.Mux.Standby.Load() && r.isSure(report.Run)
	nobodyToAsk := (r.diskCheck.knewTooFew() || r.grantsHeld.Load()) && !assurance.KnewKeepers && !r.hasAllNoted() && !follows
	if !report.Unchecked && !nobodyToAsk && !(r.diskCheck.isPending() && areQuorum(r.unheardSinceDisk())) {
		r.endDiskCheck()
		r.releaseEarlierGrants()
	}
}

// noteRead notes that a run's catalogue has been read, if that is still the run which reports.
func (r *Registrar) noteRead(run catalogue.RunID) bool {
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.report.Run == run {
		p.read = run
	}
	return p.report.Run == run
}

// followPartner holds the other origin's reports against the catalogue. That reads the disk, so Status cannot do it.
func (r *Registrar) followPartner(ctx context.Context) {
	r.reviewUnconfirmed()
	for ok := true; ok; {
		ok = task.Sleep(ctx, r.Tick/(2*confersPerTick))
		r.reviewUnconfirmed()
		r.backlog.forgetArchived(r.Catalogue, r.partnerAnswers())
		r.backlog.save(r.FS)
		r.inherited.save(r.FS)
		r.shareTelescopes()
		r.noteWhatPartnerKnows()
	}
}

// tellPartner puts a record into the other origin's catalogue. An origin that acts does not wait for one that
// is out of touch, since that one reads the keepers before it acts.
func (r *Registrar) tellPartner(ctx context.Context, record catalogue.Signed) error {
	if _, _, inTouch := r.other(); !inTouch && !r.Mux.Standby.Load() {
		return errNoPartner
	}
	at, err := r.confer(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := task.WithTimeout(ctx, partnerTimeout)
	defer cancel()
	return r.Replicate(ctx, at, record, membership.ReplicationPath{Small: r.Endpoint})
}

// hintHolders counts the holders that the other origin's new entry names, as that origin does, until their own records can say so.
func (r *Registrar) hintHolders(e *catalogue.Entry) {
	signed := time.Unix(0, e.Added)
	if e.Telescope == catalogue.Stream {
		signed = time.Unix(0, e.Files[0].Time)
	}
	// An entry that comes while the origin catches up may be of any age.
	if !r.Freshness.InTouch() && r.Env.Wall().Sub(signed) > r.Ticks(membership.SettleTicks) {
		return
	}
	for _, s := range e.Shelves {
		for _, h := range s.Holders {
			r.Hint(h.Key, s.ID)
		}
	}
}
