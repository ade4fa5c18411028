package registrar

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"umbra/internal/archive/catalogue"
)

var errActingUntold = errors.New("this origin stands by and cannot reach the other, which may still accept the station: revoke it there too")

// Revoke ends a telescope's grants. The origin refuses them from then on, even
// if this fails because too few keepers have it on their disks. It also fails if the name seems to be mistyped,
// and at an origin that stands by, unless the other origin has taken the revocation.
func (r *Registrar) Revoke(ctx context.Context, telescope string) error {
	if err := catalogue.CheckTelescope(telescope); err != nil {
		return err
	}
	switch inForce, err := r.record(ctx, catalogue.Revocation(telescope)); {
	case err != nil && err != ErrFewTold:
		return err
	case !inForce:
		return errActingUntold
	case err != nil:
		return fmt.Errorf("the origin now refuses the station, but %w", err)
	}
	return r.checkKnown(telescope)
}

// checkKnown fails for a name that none of the origin's stations has. It passes any name if the disk
// does not have their names.
func (r *Registrar) checkKnown(telescope string) error {
	names, all := recordedTelescopes(r.FS)
	if len(names) == 0 || !all {
		return nil
	}
	known := slices.ContainsFunc(names, func(name string) bool { return catalogue.FoldName(name) == catalogue.FoldName(telescope) })
	files, err := catalogue.Filter{Telescope: telescope}.Matcher()
	if err == nil && !known {
		err = r.Catalogue.Search(nil, files, func(_ catalogue.Signed, items []catalogue.Item) bool { known = len(items) > 0; return !known })
	}
	if err != nil || known {
		return err
	}
	return fmt.Errorf("no station is known as %q, so check the name: those authorised here are %q. Nobody can add under %[1]q from now on", telescope, names)
}
