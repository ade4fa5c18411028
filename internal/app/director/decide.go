package director

// How a control becomes a decision.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// tellWithin is how long a control waits for the other origin and the keepers to confirm a decision.
const tellWithin = time.Second

// A draft is what a control is about to decide.
type draft struct {
	decision.Set // with the draft's own decisions
	now          unit.Instant
	made         []decision.Decision
	// carryOut, if set, is called once every check has passed. It may still refuse.
	carryOut func() error
}

func (d *draft) put(key decision.Key, value string) { d.putAfter(0, key, value) }

// putAfter dates a decision after another that it overrules, and after the flags for the same thing, whatever the clock says.
func (d *draft) putAfter(after unit.Instant, key decision.Key, value string) {
	for _, u := range firstUses(d.Set) {
		if u.key == key && u.changed {
			after = max(after, u.at)
		}
	}
	next := d.Next(max(d.now, after+1), key, value)
	d.Set, d.made = d.Merge(next), append(d.made, next)
}

func (d *draft) nowMS() int64 { return int64(d.now) / int64(time.Millisecond) }

func (d *draft) programme() programme { return programmeOf(d.Set, d.nowMS()) }

// decide carries out a control, unless that returns an error, or the call is late or stale. The decision takes effect even if it cannot be saved.
func (d *Director) decide(call httpapi.Call, control func(*draft) error) error {
	err := d.settle(call, control)
	if err != nil {
		return err
	}
	return d.secure()
}

func (d *Director) settle(call httpapi.Call, control func(*draft) error) error {
	d.awaitOther()
	d.deciding.Lock()
	defer d.deciding.Unlock()
	// A control that has waited gives way to whatever was decided at the other origin meanwhile.
	dr := draft{Set: d.Decisions(), now: d.parts.Peer.Status().OriginNow.Add(-time.Since(call.Arrived))}
	known, before := dr.Set, dr.programme()
	err := control(&dr)
	if question, asks := errors.AsType[httpapi.Unconfirmed](err); asks {
		question.Version = d.versions.show(known)
		return question
	}
	if err != nil {
		return err
	}
	for _, made := range dr.made {
		if err := known.CheckRoom(made.Key); err != nil {
			return err
		}
	}
	if err := dr.programme().checkGrowth(before); err != nil {
		return err
	}
	err = d.admit(call, known, dr.made...)
	if err == nil && dr.carryOut != nil {
		err = dr.carryOut()
	}
	if err != nil {
		return err
	}
	d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { node.Direct(dr.made...) })
	d.versions.note(call, dr.made...)
	return nil
}

// awaitOther lets an origin that wakes from a freeze hear what was decided at the other, before it judges a control that has waited.
func (d *Director) awaitOther() {
	catchingUp := func() (is bool) {
		d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) { is = node.CatchingUp(now) })
		return is
	}
	waitWhile(catchingUp)
}

// waitWhile waits for at most tellWithin.
func waitWhile(pending func() bool) {
	for began := time.Now(); pending() && time.Since(began) < tellWithin; {
		time.Sleep(10 * time.Millisecond)
	}
}

// admit is the last check of every control.
func (d *Director) admit(call httpapi.Call, known decision.Set, made ...decision.Decision) error {
	if err := d.versions.check(call, known, made); err != nil {
		return err
	}
	return call.CheckTime()
}

// secure carries out the newest decisions, and waits until they would outlast a restart and the loss of this computer,
// as far as the disk, the other origin and the keepers answer. Only the disk's failure is an error.
func (d *Director) secure() error {
	d.apply()
	err := d.saveSoon()
	waitWhile(d.untold)
	d.apply() // so that the next status says whether an end is confirmed
	if err != nil {
		return fmt.Errorf("the change is in effect, but %w, so a restart would undo it: %w", httpapi.ErrNotSaved, err)
	}
	return nil
}

func (d *Director) untold() (untold bool) {
	d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) { untold = node.Untold(now) })
	return untold || d.parts.Archive.Recording()
}

// SetRate decides on the stream's rate, unless check refuses to leave the present one.
func (d *Director) SetRate(call httpapi.Call, rate unit.Rate, check func(present unit.Rate) error) error {
	return d.decide(call, func(dr *draft) error {
		if StandsBy(d.parts.Peer.Status()) {
			return errStandingBy
		}
		present := dr.Rate()
		dr.put(decision.Rate, decision.RateValue(rate))
		return check(present)
	})
}

// setEnded ends or reopens the broadcast. The node dates that decision itself. The origin's record has the end too.
func (d *Director) setEnded(call httpapi.Call, ended bool) error {
	d.awaitOther()
	d.deciding.Lock()
	err := d.admit(call, d.Decisions(), decision.Decision{Key: decision.End, Value: decision.EndValue(ended)})
	if err == nil {
		listed := d.parts.Archive.NewestListed()
		d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
			node.NoteListed(listed[:]...)
			node.SetEnded(now, ended)
		})
		d.versions.note(call, d.Decisions().Get(decision.End))
	}
	d.deciding.Unlock()
	if err == nil {
		d.cfg.Log.Info(map[bool]string{true: "the operator ended the broadcast", false: "the operator reopened the broadcast"}[ended])
		var saving sync.WaitGroup
		saving.Go(d.parts.SaveRecord) // only that says whether a --reopen came before this end
		err = d.secure()
		saving.Wait()
	}
	if err != nil {
		return err
	}
	return d.checkAcknowledged(context.Background())
}
