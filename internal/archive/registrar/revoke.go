package registrar

import (
	"context"
	"errors"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
)

// maxTold keepers get a revocation at once. The rest have it by gossip.
const maxTold = 12

// Revoke ends a telescope's grants. The origin refuses them from then on, even
// if this fails because too few keepers have it on their disks.
func (r *Registrar) Revoke(ctx context.Context, telescope string) error {
	if err := catalogue.CheckTelescope(telescope); err != nil {
		return err
	}
	signed, err := r.sign(catalogue.Revocation(telescope), make([][]*placement.Keeper, 1))
	if err != nil {
		return err
	}
	present, _ := r.View(nil)
	present = placement.Distinct(present[:min(len(present), 4*maxTold)])
	if len(present) < placement.Quorum || len(r.sendEntry(ctx, present[:min(len(present), maxTold)], signed)) < placement.Quorum {
		return errors.New("the origin now refuses the station, but fewer than three keepers could be told; they learn it when they next hear from the origin")
	}
	r.checkpointer.sign(signed.Position())
	return nil
}
