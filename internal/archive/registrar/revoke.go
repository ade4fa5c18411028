package registrar

import (
	"context"
	"fmt"

	"umbra/internal/archive/catalogue"
)

// Revoke ends a telescope's grants. The origin refuses them from then on, even
// if this fails because too few keepers have it on their disks.
func (r *Registrar) Revoke(ctx context.Context, telescope string) error {
	if err := catalogue.CheckTelescope(telescope); err != nil {
		return err
	}
	err := r.record(ctx, catalogue.Revocation(telescope))
	if err == ErrFewTold {
		return fmt.Errorf("the origin now refuses the station, but %w", err)
	}
	return err
}
