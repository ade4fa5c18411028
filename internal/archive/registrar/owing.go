package registrar

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

// Senders, stations and both origins can each hold something that belongs in the archive. Each counts as owing
// until it has said that it does not, so silence settles nothing. Close and the console go by the same list.

// A sender or a station is silent once it has not been heard for debtorSilence. Both speak at least once a second.
const debtorSilence = 5 * time.Second

// These are the kinds of Debtor.
const (
	SenderKind  = "sender"
	StationKind = "station"
	OriginKind  = "origin"
	// LeftoversKind is an origin with files in its data folder that may be part of the show.
	LeftoversKind = "leftovers"
	// ForgottenKind stands for the senders and stations that only a lost disk knew of.
	ForgottenKind = "forgotten"
)

// Debtor is a program that may hold something which the archive lacks.
type Debtor struct {
	Kind      string `json:"kind"`
	Telescope string `json:"telescope,omitempty"`
	// Left is its last count of files if it is a station or has leftovers, or else of seconds.
	Left int64 `json:"left"`
	// Silent says that it is not being heard, so that Left may be out of date.
	Silent bool `json:"silent"`
}

func (d Debtor) String() string {
	who, what := fmt.Sprintf("the %s of %q", d.Kind, d.Telescope), fmt.Sprintf("%d s of the show", d.Left)
	switch {
	case d.Kind == LeftoversKind:
		who, what = "an origin", fmt.Sprintf("%d of the files in not-archived/ and archive/maybe-on-air/ in its data folder "+
			"(it archives sound that is sure to be from on air; move the rest out of the data folder, play them, and add what belongs to the show with 'umbra archive add')", d.Left)
	case d.Kind == OriginKind:
		who = "the other origin"
	case d.Kind == StationKind && d.Telescope == "":
		who = "a sender or a station from before an upgrade or a fault of the disk"
	case d.Kind == StationKind:
		what = fmt.Sprintf("%d of its files", d.Left)
	case d.Telescope == "":
		who = "the sender with the main stream key"
	}
	switch {
	case !d.Silent:
		return who + " has yet to deliver " + what
	case d.Left > 0:
		return who + " does not answer, and had yet to deliver " + what
	}
	if d.Kind == SenderKind {
		return who + " does not answer, and has not said that it is done (it says why when it exits)"
	}
	return who + " does not answer, and has not said that it is done"
}

// HearSender takes a sender's word on what it owes, and on the other debts that it can speak for. It never blocks.
func (r *Registrar) HearSender(word rpc.Debt, parts ...sent.Part) {
	if !r.Closed() { // otherwise a sender that returns would hide that it was given up
		r.debts.hear(r.Now(), word, parts...)
	}
}

// NoteEnd takes decision.Set.EndVersion whenever that changes. It never blocks.
func (f *Feed) NoteEnd(version unit.Instant) { f.end.Store(int64(version)) }

// LastEnd returns what NoteEnd took.
func (f *Feed) LastEnd() unit.Instant { return unit.Instant(f.end.Load()) }

// hearStation takes a station's word. Its last is saved at once, since the station will not say it again.
func (r *Registrar) hearStation(word rpc.Debt) (err error) {
	if r.mayHaveOldDisk() && !r.missedNothing() {
		err = rpc.ErrRefusedForNow // the debt that this word settles may yet come back from the keepers, so the station must say it again
	}
	if word.State == rpc.Settled {
		r.recallDebts()
	}
	word.Station = true
	if word.State != rpc.Settled && word.State != rpc.Stopped {
		word.State = rpc.Running
	}
	if r.debts.hear(r.Now(), word); word.State != rpc.Running {
		r.debts.save(r.FS)
		r.checkpointer.sign()
	}
	return err
}

// afterRevocation follows the telescope in the debt of an add that the origin itself has run under a revoked name. No station's name has it.
const afterRevocation = "/"

// hearOwnAdd is hearStation for the operator's files, which are still wanted.
func (r *Registrar) hearOwnAdd(word rpc.Debt) error {
	if r.Catalogue.Revoked(word.Telescope) {
		word.Telescope += afterRevocation
	}
	return r.hearStation(word)
}

func (r *Registrar) serveDebts() {
	rpc.ReportAdding.Handle(r.Mux, func(_ context.Context, from rpc.Contact, report rpc.AddingReport) (_ *rpc.LookRequest, err error) {
		if report.Debt.Telescope, err = r.Catalogue.Admit(report.Grant, from.Key); err != nil {
			return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
		}
		return r.debts.look.Load(), r.hearStation(report.Debt)
	})
	rpc.AskToLook.Handle(r.Mux, func(_ context.Context, _ rpc.Contact, request rpc.LookRequest) (rpc.None, error) {
		r.debts.look.Store(&request)
		return rpc.None{}, nil
	})
	rpc.ShareDebts.Handle(r.Mux, func(_ context.Context, _ rpc.Contact, theirs []rpc.Debt) ([]rpc.Debt, error) {
		r.debts.merge(r.Now(), theirs)
		return r.debtsToShare(theirs), nil
	})
}

// debtsToShare returns the debts that are not settled, and those of the runs that the other origin has named.
func (r *Registrar) debtsToShare(named []rpc.Debt) (words []rpc.Debt) {
	for _, d := range r.debts.all() {
		if d.State != rpc.Settled || slices.ContainsFunc(named, func(other rpc.Debt) bool { return sameRun(d.Debt, other) }) {
			d.InTouch = r.hears(d)
			words = append(words, d.Debt)
		}
	}
	return words
}

// shareDebts leaves both origins with the later word of each run that either waits for.
func (r *Registrar) shareDebts(ctx context.Context, other rpc.Contact) error {
	ctx, cancel := task.WithTimeout(ctx, partnerTimeout)
	defer cancel()
	theirs, err := rpc.ShareDebts.Call(ctx, r.Endpoint, other, r.debtsToShare(nil))
	r.debts.merge(r.Now(), theirs)
	return err
}

// keepDebts saves the list and shares it, for as long as the origin runs.
func (r *Registrar) keepDebts(ctx context.Context) {
	defer r.debts.save(r.FS)
	for task.Sleep(ctx, r.Tick/confersPerTick) {
		r.recallDebts()
		r.noteOwnDebt()
		r.debts.save(r.FS)
		if other, _, _ := r.other(); r.partnerAnswers() && len(r.debtsToShare(nil)) > 0 {
			r.shareDebts(ctx, other) // the next round tries again
		}
	}
}

func (r *Registrar) hears(d debt) bool {
	return r.Now()-d.heardAt < debtorSilence && d.State != rpc.Stopped
}

// mayOwe is false for a revoked station, whose files nobody wants.
func (r *Registrar) mayOwe(d debt) bool {
	offAir := d.State == rpc.OffAir && d.End >= r.stream.feed.LastEnd()
	return isOpen(d.Debt) && !offAir && (d.Left > 0 || !r.hears(d)) && !(d.Station && r.Catalogue.Revoked(d.Telescope))
}

// debtors lists those who may still owe something. otherAnswers says whether the other origin, if there is one, is being heard.
// fresh is what it has just answered, if it was asked, since an older report may have come after that.
func (r *Registrar) debtors(otherAnswers bool, fresh rpc.Unarchived) (list []Debtor) {
	var forgotten Debtor
	for _, d := range r.debts.all() {
		switch {
		case !r.mayOwe(d):
		case d.Telescope == ownDebtor:
			list = append(list, Debtor{Kind: LeftoversKind, Left: d.Left, Silent: !r.hears(d)})
		case !d.Station:
			list = append(list, Debtor{SenderKind, d.Telescope, d.Left, !r.hears(d)})
		case !isForgotten(d.Debt):
			list = append(list, Debtor{StationKind, strings.TrimSuffix(d.Telescope, afterRevocation), d.Left, !r.hears(d)})
		default:
			forgotten = Debtor{Kind: ForgottenKind, Silent: forgotten.Silent || d.Run&unwatchedRun != 0}
		}
	}
	if forgotten.Kind != "" {
		list = append(list, forgotten)
	}
	waiting, _, _ := r.backlog.counts()
	if waiting = max(waiting, countWaiting(fresh)); waiting > 0 || !otherAnswers && r.checkpointer.isPaired() {
		list = append(list, Debtor{Kind: OriginKind, Left: waiting, Silent: !otherAnswers})
	}
	return list
}

// giveUp stops waiting for those who may still owe something. It saves that at once, since the origin may be switched off next.
func (r *Registrar) giveUp(debtors []Debtor) {
	r.debts.move(rpc.GivenUp, func(d debt) bool { return len(debtors) > 0 && r.mayOwe(d) })
	for _, d := range debtors {
		if d.Kind == OriginKind {
			r.backlog.giveUp()
		}
		if d.Kind == OriginKind && d.Silent {
			r.debts.merge(never, []rpc.Debt{{Run: math.MaxUint64, State: rpc.GivenUp}}) // it counts as a sender does
		}
	}
	r.debts.save(r.FS)
	r.backlog.save(r.FS)
}

// countGivenUp counts the senders that were given up. Nobody here knows how many of their seconds the show wanted, so each is one loss of unknown size.
func (r *Registrar) countGivenUp() (count int64) {
	for _, d := range r.debts.all() {
		if d.State == rpc.GivenUp && (!d.Station || d.Telescope == "") {
			count++
		}
	}
	return count
}
