package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
)

// maxTold keepers get a record at once. The rest have it by gossip.
const maxTold = 12

// ErrFewTold says that a decision stands at the origin, and is not yet safe on three keepers.
var ErrFewTold = errors.New("fewer than three keepers could be told; they learn it when they next hear from the origin")

// ErrUnsure says that a decision stands at the origin and on three keepers, and that some origin could still act without it.
var ErrUnsure = errors.New("it is not yet sure to hold")

// spread says who has a record, and with it all the earlier ones of its log.
type spread struct {
	record  catalogue.Signed
	keepers []*placement.Keeper
	partner bool
}

// Decide signs decisions of the operator, which outrank all earlier ones about the same things. One that has a Seq keeps it.
func (r *Registrar) Decide(ctx context.Context, decisions ...catalogue.File) error {
	_, err := r.decide(ctx, decisions)
	return err
}

// Settle is Decide for a command that says a decision holds. It also fails, with ErrUnsure, if the other origin could act without it.
func (r *Registrar) Settle(ctx context.Context, decisions ...catalogue.File) error {
	last, err := r.decide(ctx, decisions)
	if err != nil || len(decisions) == 0 || !r.partnerLacks(last) {
		return err
	}
	return r.makeSure(ctx, last)
}

func (r *Registrar) decide(ctx context.Context, decisions []catalogue.File) (last spread, err error) {
	seq := r.Catalogue.NextDecision(r.Env.Wall())
	for i := range decisions {
		decisions[i].Seq = cmp.Or(decisions[i].Seq, seq)
	}
	for some := range slices.Chunk(decisions, catalogue.MaxFiles) {
		s, failure := r.record(ctx, catalogue.Record(some...))
		if failure != nil && failure != ErrFewTold {
			return s, failure
		}
		last, err = s, cmp.Or(err, failure)
	}
	return last, err
}

// record signs a record, and gives it to some keepers and to the other origin.
func (r *Registrar) record(ctx context.Context, e *catalogue.Entry) (s spread, err error) {
	s.record, err = r.sign(e, 0, make([][]*placement.Keeper, 1))
	if err != nil {
		return s, err
	}
	telling := task.NewGroup(ctx)
	telling.Go(func() { s.partner = r.tellPartner(ctx, s.record) == nil })
	present, _ := r.View(nil)
	s.keepers = r.tell(ctx, present, s.record)
	if !areQuorum(s.keepers) { // after a pause or a partition, the roster shows keepers as absent that answer again
		s.keepers = r.tell(ctx, r.lastHeard(), s.record)
	}
	if areQuorum(s.keepers) {
		r.rememberEntry(s.record.Position())
		r.checkpointer.sign(s.record.Position())
	} else {
		err = ErrFewTold
	}
	telling.Wait()
	return s, err
}

// tell sends a record to the first hosts among the keepers, and returns those that have it.
func (r *Registrar) tell(ctx context.Context, keepers []*placement.Keeper, record catalogue.Signed) []*placement.Keeper {
	keepers = placement.Only(keepers, func(k *placement.Keeper) bool { return k.Machine != r.Machine })
	hosts := placement.Distinct(keepers[:min(len(keepers), 4*maxTold)])
	if len(hosts) == 0 {
		return nil
	}
	return r.sendEntry(ctx, hosts[:min(len(hosts), maxTold)], record)
}

func (r *Registrar) partnerLacks(s spread) bool { return !s.partner && r.checkpointer.isPaired() }

// makeSure sends a record to the other keepers, until no origin can act without hearing of it.
func (r *Registrar) makeSure(ctx context.Context, s spread) error {
	untold, sure := r.callEnough(ctx, s.keepers, func(ctx context.Context, k *placement.Keeper) bool {
		return len(r.sendEntry(ctx, []*placement.Keeper{k}, s.record)) > 0
	})
	if sure {
		return nil
	}
	risk := "Rolling this origin's disk back to a snapshot could undo it, until they are back. Run the same command then, to be sure"
	if r.partnerLacks(s) {
		risk = "Nor could the other origin be told, so it can go on without it. Run the same command there too, and here again once they are back"
	}
	return fmt.Errorf("%w: these keepers have not confirmed it: %s. %s", ErrUnsure, hostNames(untold), risk)
}

// callEnough calls the keepers other than those that are done, until toldEnough holds or cannot. If it cannot, silent are the keepers in the way.
func (r *Registrar) callEnough(ctx context.Context, done []*placement.Keeper, call func(context.Context, *placement.Keeper) bool) (silent []*placement.Keeper, enough bool) {
	now, rest := r.Now(), otherThan(r.lastHeard(), done)
	for _, k := range rest { // gossip that comes late makes a dead keeper seem to have stayed longer
		k.Silence = max(k.Silence, r.Roster.OwnSilence(now, k.Key))
	}
	slices.Reverse(rest) // the most silent go first, so that a failure costs few calls
	sure := func(told []*placement.Keeper) bool {
		knownFor := func(k *placement.Keeper) time.Duration { return r.Roster.Age(now, k.Key) - r.Tick } // others hear of a newcomer by gossip
		return toldEnough(slices.Concat(done, told), otherThan(rest, told), knownFor)
	}
	if sure(nil) {
		return rest, true
	}
	return r.callUntilSure(ctx, rest, call, sure)
}

// callUntilSure gives up once three hosts have failed.
func (r *Registrar) callUntilSure(ctx context.Context, rest []*placement.Keeper, call func(context.Context, *placement.Keeper) bool,
	sure func(told []*placement.Keeper) bool) (silent []*placement.Keeper, enough bool) {
	told := r.callUntil(ctx, rest, call, func(told, failed []*placement.Keeper) bool {
		if silent == nil && areQuorum(failed) {
			silent = slices.Clone(failed) // the other calls are now cut short or never made, which says nothing of their keepers
		}
		return sure(told) || silent != nil
	})
	if !sure(told) && silent != nil {
		return silent, false
	}
	return otherThan(rest, told), sure(told)
}
