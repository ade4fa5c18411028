package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/task"
)

var errActingUntold = errors.New("this origin stands by and cannot reach the other, which may still accept the station: revoke it there too")

// Revoke ends a telescope's grants. This origin refuses them from then on, even if it fails because
// another could still accept them. It also fails if the name seems to be mistyped.
func (r *Registrar) Revoke(ctx context.Context, telescope string) error {
	if err := catalogue.CheckTelescope(telescope); err != nil {
		return err
	}
	s, err := r.record(ctx, catalogue.Revocation(telescope))
	switch {
	case err != nil && err != ErrFewTold:
		return err
	case !s.partner && r.Mux.Standby.Load():
		return errActingUntold
	case err == nil && r.partnerCouldHide(ctx, s):
		r.parted.askedIfGone.Store(true)
		err = errOtherUninformed
	case err == nil && r.formerCouldHide(ctx, s):
		err = errFormerUninformed
	case err == nil:
		err = r.makeSure(ctx, s)
	}
	if err != nil {
		err = fmt.Errorf("this origin now refuses the station, but %w", err)
	}
	if _, _, inTouch := r.other(); inTouch && !r.isRecorded(telescope) {
		task.Sleep(ctx, r.Tick) // the station may have been authorised at the other origin just now
	}
	_, _, inTouch := r.other()
	return errors.Join(r.checkKnown(telescope, r.checkpointer.isPaired() && (!inTouch || !r.partnerAnswers())), err)
}

func (r *Registrar) isRecorded(telescope string) bool {
	return slices.ContainsFunc(recordedTelescopes(r.FS), func(name string) bool { return catalogue.FoldName(name) == catalogue.FoldName(telescope) })
}

// checkKnown fails for a name that has no files, and that neither origin has authorised. Nothing tells that from a mistyped one.
func (r *Registrar) checkKnown(telescope string, otherIsSilent bool) error {
	known := r.isRecorded(telescope)
	files, err := catalogue.Filter{Telescope: telescope}.Matcher()
	if err == nil && !known {
		err = r.Catalogue.Search(nil, files, func(_ catalogue.Signed, items []catalogue.Item) bool { known = len(items) > 0; return !known })
	}
	if err != nil || known {
		return err
	}
	others := "this origin has no name on record"
	if names := recordedTelescopes(r.FS); len(names) > 0 {
		others = fmt.Sprintf("those authorised here are %q", names)
	}
	if hasNamelessStation(r.FS) {
		others += ", but an earlier umbra authorised stations here without noting their names"
	}
	if otherIsSilent {
		others += ", and the other origin could not be asked for its own"
	}
	return fmt.Errorf("no station is known as %q, so check the name: %s. Nobody can add under %[1]q from now on", telescope, others)
}
