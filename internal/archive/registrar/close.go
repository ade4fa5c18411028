package registrar

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/tree/decision"
)

// ErrClosed refuses whatever would change the list of a closed archive.
var ErrClosed = fmt.Errorf("%w: the archive has been closed for good", rpc.ErrRefused)

var (
	errNotCurrent  = errors.New("the origin cannot tell yet whether it knows of all that was archived: start the earlier keepers or the other origin, or run 'umbra archive vouch'")
	errStillAdded  = errors.New("the show or some files are still being archived: end the broadcast, stop the stations, and wait until no second is waiting")
	errNotCompared = errors.New("the two origins have not read each other yet, so one may hold seconds that the other has lost: check the line between them, or add --give-up")
	errForgotten   = errors.New("an origin's disk was lost or restored, so it may have forgotten a sender or a station that still holds something. " +
		"Run each of them again until it has delivered everything, and then run 'umbra archive vouch --delivered'. " +
		"If one is gone, add --give-up, and what it still holds will never be archived")
	errCouldMissClosing = errors.New("the other origin, or a computer that this one has moved from, may know none of the keepers that answer, and could go on adding files to others. " +
		"Start the other origin, or the keepers that are off. If no origin will ever run there again, add --last-origin")
	errFewSaved   = errors.New("fewer than three hosts have written the closing to their disks: start more keepers, or free some space on theirs")
	errFewHaveAll = errors.New("fewer than three hosts could be given the whole list: start more keepers")
)

// Closed reports whether the archive takes nothing more.
func (r *Registrar) Closed() bool {
	return r.closing.Load() || r.Catalogue.HasClosing() || r.Freshness.Closed()
}

// Closing is what the operator allows Close to do without.
type Closing struct {
	// LastOrigin says that no origin will ever run without this one's disk. Three hosts then suffice, and the other origin need not answer.
	LastOrigin bool
	// GiveUp accepts the loss of all that senders, stations and the other origin still hold.
	GiveUp bool
}

// Close lets lists stay current with no origin. It cannot be undone, because a keeper that knows of it may never hear anything later.
// It has two steps, so that no keeper calls the archive complete while some origin can still add to it. First a record ends all adding,
// and is spread as far as a revocation must be. Only then does a last checkpoint say what the archive holds.
//
// Calls must not overlap.
func (r *Registrar) Close(ctx context.Context, how Closing) error {
	defer r.closing.Store(false)
	err := r.stopAdding(ctx, how)
	if err == nil && !r.Freshness.Closed() {
		err = r.stopOthers(ctx, how.LastOrigin)
	}
	if err == nil {
		err = r.fixShow(ctx)
	}
	if err == nil {
		err = r.signLastCheckpoint(ctx)
	}
	switch {
	case err == nil:
		return nil
	case r.Catalogue.HasClosing():
		return fmt.Errorf("this origin now takes nothing more, but the closing is unfinished, so run the command again: %w", err)
	}
	return fmt.Errorf("the archive was not closed: %w", err)
}

// stopOthers returns once no origin can archive anything more, and the catalogue has all that any has archived.
func (r *Registrar) stopOthers(ctx context.Context, lastOrigin bool) error {
	s, err := r.record(ctx, catalogue.Closing())
	if err == nil && !lastOrigin {
		err = r.makeSure(ctx, s)
	}
	if err != nil {
		return err
	}
	return r.awaitCurrent(ctx)
}

// fixShow records which times were off air. An origin that was given up may yet bring an end of which nobody had heard.
func (r *Registrar) fixShow(ctx context.Context) error {
	records, err := r.Catalogue.FinalSettings()
	if err != nil {
		return err
	}
	return r.Decide(ctx, records...)
}

func (r *Registrar) awaitEarlierRuns(ctx context.Context) error {
	return r.awaitKeepers(ctx, errNotCurrent, func() (bool, error) {
		if r.needsOperator() {
			return false, errNotCurrent
		}
		return r.knowsEarlierRuns(), nil
	})
}

func (r *Registrar) awaitCurrent(ctx context.Context) error {
	return r.awaitKeepers(ctx, errNotCurrent, func() (bool, error) { return r.confirm(ctx, math.MaxInt64), nil })
}

// signLastCheckpoint succeeds once three hosts have that checkpoint and all its entries.
func (r *Registrar) signLastCheckpoint(ctx context.Context) error {
	heads := r.Catalogue.Heads()
	holders := r.sendLogs(ctx, heads)
	if len(holders) < placement.Quorum {
		return errFewHaveAll
	}
	r.checkpointer.close(heads)
	if other, _, inTouch := r.other(); inTouch {
		r.Gossip.ReadOrigin(ctx, other) // if this fails, that origin hears of it from the keepers before it acts
	}
	told := slices.DeleteFunc(r.exchangeWith(ctx, holders), func(err error) bool { return err != nil })
	if len(told) < placement.Quorum {
		return errFewSaved
	}
	return nil
}

// stopAdding has sign refuse items, if nothing is on its way into the archive and the later steps are likely to work.
func (r *Registrar) stopAdding(ctx context.Context, how Closing) error {
	if r.Closed() {
		return nil
	}
	if _, err := r.checkNothingOwed(ctx, how); err != nil {
		return err
	}
	if r.RestartedWithoutKeepers() {
		return errors.New("the origin was restarted before it had keepers, so it cannot tell whether its disk is an old snapshot: if it is not, run 'umbra archive vouch'")
	}
	if err := r.awaitEarlierRuns(ctx); err != nil {
		return err
	}
	if err := r.checkKeepersAnswer(ctx, how.LastOrigin); err != nil {
		return err
	}
	if err := r.awaitCurrent(ctx); err != nil {
		return err
	}
	if err := r.awaitKeepers(ctx, errNotCompared, func() (bool, error) { return how.GiveUp || r.originsHaveCompared(), nil }); err != nil {
		return err
	}
	if !how.GiveUp {
		if err := r.awaitLooks(ctx); err != nil {
			return err
		}
	}
	// In one tick, a show archives a chunk, and a station that has just started makes itself known.
	before := r.Catalogue.Totals().Items
	if !task.Sleep(ctx, r.Tick) {
		return ctx.Err()
	}
	givenUp, err := r.checkNothingOwed(ctx, how)
	if err != nil {
		return err
	}
	r.signing.Lock()
	defer r.signing.Unlock()
	if r.Catalogue.Totals().Items != before {
		return errStillAdded
	}
	r.closing.Store(true)
	r.giveUp(givenUp)
	return nil
}

// checkNothingOwed fails unless all who may owe something have said that they do not. It returns those whom the operator gives up instead.
func (r *Registrar) checkNothingOwed(ctx context.Context, how Closing) (givenUp []Debtor, _ error) {
	if waiting, _ := r.stream.spool.count(); waiting > 0 {
		return nil, errStillAdded
	}
	r.recallDebts()
	r.noteOwnDebt()
	r.noticeOtherRuns()
	r.weighForgottenDebts(ctx)
	other, answer, err := r.conferAfresh(ctx)
	debtors := r.debtors(err == nil && r.shareDebts(ctx, other) == nil, answer.Unarchived)
	var reasons []string
	flag := "--last-origin"
	for _, d := range debtors {
		if d.Kind == ForgottenKind {
			continue
		}
		onlyAbsent := d.Kind == OriginKind && d.Left == 0
		if !onlyAbsent {
			flag = "--give-up"
		}
		if !how.GiveUp && !(how.LastOrigin && onlyAbsent) {
			reasons = append(reasons, d.String())
		}
	}
	if len(reasons) > 0 {
		return nil, fmt.Errorf("%s. End the broadcast, and let each of them run until it has delivered everything. "+
			"If a sender's telescope was removed, add it again and give the sender the new key. "+
			"If that cannot be, add %s, and what they still hold will never be archived", strings.Join(reasons, "; "), flag)
	}
	if !how.GiveUp && slices.ContainsFunc(debtors, func(d Debtor) bool { return d.Kind == ForgottenKind }) {
		return nil, errForgotten
	}
	return debtors, nil
}

// checkKeepersAnswer fails if too few keepers are up for the closing to be finished.
func (r *Registrar) checkKeepersAnswer(ctx context.Context, lastOrigin bool) error {
	answers := func(ctx context.Context, k *placement.Keeper) bool {
		_, err := rpc.Held.Call(ctx, r.ackEndpoint, rpc.To(k), nil)
		return err == nil
	}
	up := r.callUntil(ctx, r.keepersElsewhere(), answers, func(up, _ []*placement.Keeper) bool { return areQuorum(up) })
	if !areQuorum(up) {
		return errFewHaveAll
	}
	if lastOrigin {
		return nil
	}
	silent, enough := r.callEnough(ctx, up, answers)
	if !enough {
		return fmt.Errorf("these keepers have not answered: %s. A backup origin, or one on an older copy of this folder, could go on adding files to them. "+
			"Start those keepers. If no such origin will ever run, add --last-origin", hostNames(silent))
	}
	if s := (spread{keepers: otherThan(r.lastHeard(), silent), partner: r.partnerAnswers()}); r.partnerCouldHide(ctx, s) || r.formerCouldHide(ctx, s) {
		return errCouldMissClosing
	}
	return nil
}

// sendLogs returns some hosts that now have all entries up to heads.
func (r *Registrar) sendLogs(ctx context.Context, heads catalogue.Heads) []*placement.Keeper {
	present, _ := r.View(nil)
	hosts := placement.Distinct(placement.Only(present, func(k *placement.Keeper) bool { return k.Machine != r.Machine }))
	hosts = task.Sample(r.Env, hosts, maxCatchUp)
	for _, log := range slices.Sorted(maps.Keys(heads)) {
		last, _ := r.Catalogue.At(catalogue.Position{Run: log, Index: heads[log] - 1})
		if last == nil || len(hosts) == 0 {
			return nil
		}
		hosts = r.sendEntry(ctx, hosts, last)
	}
	return hosts
}

// OutlastsClosing reports whether a closed archive still takes a decision. An origin that is restored from its key
// must learn of each one, so only those that would change the archived show are left out.
func OutlastsClosing(f catalogue.File) bool {
	key, _, isSetting := archived.SettingIn(f.Name)
	return isSetting && !decision.Key(key).RevisesShow()
}

// closedWith returns the entry under which the archive was closed with a waiting chunk, or nil.
func (r *Registrar) closedWith(item *spooled, id store.ID) *catalogue.Entry {
	signed, e := r.Catalogue.Find(id)
	if e == nil || e.Files[0].Name != item.File.Name || signed.Position().Index >= archived.LastHeads(r.Checkpoints.All())[signed.Position().Run] {
		return nil
	}
	return e
}
