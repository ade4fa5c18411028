package registrar

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// An origin that may have missed a revocation accepts no earlier grant, until keepers or the other origin
// have answered that must know of it, or the operator has vouched that there was none.
const (
	// A station is kept waiting for recoveryTicks before it is refused.
	recoveryTicks = 20
	// The operator is told of that once the origin has run for holdingTicks. Keepers that are up have answered by then.
	holdingTicks = 4
)

var errGrantUnconfirmed = errors.New("the origin has restarted, been restored or lost touch with the other origin, and too few of its earlier keepers have answered since, so it cannot tell whether this station was revoked: " +
	"its operator can start those keepers, run 'umbra archive vouch', or make a new station file with 'umbra archive authorise'")

var errDecisionsUnknown = errors.New("the origin has been restored or away, and cannot tell which files were withdrawn or replaced meanwhile: start the earlier keepers, or the other origin. " +
	"If they are gone for good, repeat any withdrawal or revocation that was made without this data folder, and run 'umbra archive vouch'")

// Vouch takes the operator's word that nothing was decided or archived which this origin lacks.
func (r *Registrar) Vouch() {
	r.parted.vouchedAt.Store(int64(r.Now()))
	r.endDiskCheck()
	r.endRecovery()
	r.resetMemory(r.wholeCatalogue(), catalogue.Nanos(r.Env.Wall()))
	r.unwatched.Store(false)
	r.releaseEarlierGrants()
	asked := r.parted.askedIfGone.Swap(false)
	if asked {
		r.notePartnerInformed(givenUp)
	}
	r.recallUnwritten(true)
	r.checkpointer.vouch(r.othersEntries())
}

// admit checks that a station may add to a telescope.
func (r *Registrar) admit(ctx context.Context, grant catalogue.Grant, station identity.Key, telescope string) error {
	_, err := r.Catalogue.Admit(grant, station)
	signed := err == nil // a stranger's request must cause no call
	if signed {
		if err := r.awaitCatchUp(ctx); err != nil {
			return err
		}
	}
	return r.awaitKeepers(ctx, fmt.Errorf("%w: %w", rpc.ErrRefusedForNow, errGrantUnconfirmed), func() (bool, error) {
		// Read first, so that Admit sees every revocation that recovery brought.
		oldDisk := r.mayHaveOldDisk() || r.grantsHeld.Load() || r.mayLackRevocation()
		confirmed := signed && !oldDisk && r.knowsPartnersDecisions(ctx)
		recent := oldDisk && r.authorisedSince(stationFile(station))
		granted, err := r.Catalogue.Admit(grant, station)
		if errors.Is(err, catalogue.ErrRevoked) {
			return false, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
		}
		if err != nil || granted != telescope {
			return false, fmt.Errorf("%w: the origin has not authorised this station", rpc.ErrRefused)
		}
		return confirmed || recent, nil
	})
}

// AwaitDecisions returns once nothing shows that the origin may lack a decision which was made on another disk.
// A restart of a single origin does not count, since no command could end that wait if earlier keepers have left.
func (r *Registrar) AwaitDecisions(ctx context.Context) error {
	return r.awaitKeepers(ctx, errDecisionsUnknown, func() (bool, error) {
		return r.caughtUpInTerm() && !r.recovering.Load() && !(r.diskCheck.isPending() && (r.diskCheck.Copy || r.checkpointer.isPaired())) && r.knowsPartnersDecisions(ctx), nil
	})
}

// awaitKeepers gives the keepers recoveryTicks to make known true, and then fails with late.
func (r *Registrar) awaitKeepers(ctx context.Context, late error, known func() (bool, error)) error {
	for giveUp := r.Now() + recoveryTicks*r.Tick; ; {
		if done, err := known(); done || err != nil {
			return err
		}
		if r.Now() >= giveUp {
			return late
		}
		if !task.Sleep(ctx, r.Tick/3) {
			return ctx.Err()
		}
	}
}

func (r *Registrar) mayHaveOldDisk() bool { return r.recovering.Load() || r.diskCheck.isPending() }

// DiskUnconfirmed reports whether the origin acts, has had time to hear its keepers, and may still lack what a later disk had.
func (r *Registrar) DiskUnconfirmed() bool {
	totals := r.Catalogue.Totals()
	unwitnessed := (r.grantsHeld.Load() || r.Unwatched()) && totals.Items > totals.Chunks // with no file there is nothing to mirror
	return (r.Recovering() || unwitnessed || r.lacksUnwritten() || r.diskCheck.isPending() && r.Roster.Len() > 0) && !r.Mux.Standby.Load() && r.Now() >= holdingTicks*r.Tick
}

// Informed reports whether keepers, the other origin or the operator have answered for what the disk may have lacked at the start.
func (r *Registrar) Informed() bool { return !r.mayHaveOldDisk() || r.parted.informed.Load() }

// InformedBy is Informed without the operator's word, after which the registrar no longer knows whether keepers have answered.
func (r *Registrar) InformedBy() (other, keepers bool) {
	return r.parted.informed.Load(), !r.mayHaveOldDisk() && r.parted.vouchedAt.Load() == 0
}

// authorisedSince reports whether a station was authorised on this disk since it may have been lost or restored.
func (r *Registrar) authorisedSince(file string) bool {
	_, err := r.FS.Size(file)
	return err == nil && !r.mayPredate(path.Base(file))
}

// holdsStations reports whether admit refuses some telescope, for want of keepers that would know of a revocation.
func (r *Registrar) holdsStations() bool {
	if r.isParted() && r.parted.unanswered.Load() {
		return true
	}
	unheard := !r.heardSinceDisk() || r.Recovering() || r.mayLackRevocation()
	if !unheard && !r.grantsHeld.Load() || r.Mux.Standby.Load() || r.Now() < holdingTicks*r.Tick {
		return false
	}
	files, _ := r.FS.ReadDir(stationsFolder) // without them, the catalogue decides
	held := map[string]bool{}
	for _, name := range recordedTelescopes(r.FS) {
		held[hex.EncodeToString([]byte(name))] = !r.Catalogue.Revoked(name)
	}
	for _, file := range files {
		if key, name, _ := strings.Cut(file, "."); held[name] && r.authorisedSince(stationsFolder+"/"+key) {
			held[name] = false
		}
	}
	totals := r.Catalogue.Totals()
	return slices.Contains(slices.Collect(maps.Values(held)), true) || unheard && len(held) == 0 && (len(files) > 0 || totals.Items > totals.Chunks)
}
