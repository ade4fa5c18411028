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
	"umbra/internal/base/disk"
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

var errClosingUnknown = fmt.Errorf("%w: the origin may run on an old disk, and too few of its earlier keepers have answered since, so it cannot tell whether this station was revoked or the archive closed: "+
	"its operator can start those keepers, or run 'umbra archive vouch --not-closed' and make a new station file with 'umbra archive authorise'", rpc.ErrRefusedForNow)

var errDecisionsUnknown = errors.New("the origin has been restarted, restored or away, and cannot tell which files were withdrawn or replaced meanwhile: start the earlier keepers, or the other origin. " +
	"If that does not help, repeat any withdrawal or revocation that was made without this data folder, and run 'umbra archive vouch'")

// Vouch takes the operator's word that nothing was decided or archived which this origin lacks.
func (r *Registrar) Vouch() {
	r.parted.vouchedAt.Store(int64(r.Now()))
	if r.parted.askedIfGone.Swap(false) {
		r.notePartnerInformed(givenUp)
	}
	r.takeAsWhole()
}

// takeAsWhole ends every doubt about what the disk may have lacked.
func (r *Registrar) takeAsWhole() {
	r.takenAsWhole.Store(true)
	r.endPause(r.pendingPause())
	r.forgetWitnesses()
	r.endDiskCheck()
	r.endRecovery()
	r.resetMemory(r.wholeCatalogue(), catalogue.Nanos(r.Env.Wall()))
	r.unwatched.Store(false)
	r.noteAwake()
	r.releaseEarlierGrants()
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
		if err := r.awaitOpen(ctx); err != nil {
			return err
		}
		if err := r.awaitWitness(ctx, station); err != nil {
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

// AwaitDecisions returns once the origin is known to have every decision that was made on another disk.
func (r *Registrar) AwaitDecisions(ctx context.Context) error {
	return r.awaitKeepers(ctx, errDecisionsUnknown, func() (bool, error) {
		if r.needsOperator() {
			return false, errDecisionsUnknown
		}
		return r.caughtUpInTerm() && r.knowsEarlierRuns() && r.knowsPartnersDecisions(ctx) && r.hearsWitness(ctx), nil
	})
}

// mayLackClosing reports whether the archive may have been closed on a later disk. That ends all adding, also by a new station.
func (r *Registrar) mayLackClosing() bool {
	return r.mayHaveOldDisk() && !r.missedNothing() && !r.notClosed.Load()
}

// HoldsShow reports whether the show's seconds wait on the disk, because that is known to be a copy or empty, and those who would know of a closing have not answered.
// A start that looks like a plain restart does not wait, since the show must then be archived with no operator.
func (r *Registrar) HoldsShow() bool {
	return r.Recovering() && r.mayLackClosing() && !r.Informed() && (!r.heardSinceDisk() || r.unknownAfter() != 0) && !r.notClosedEarlier
}

// VouchNotClosed takes the operator's word that the archive has not been closed. Every other doubt stays.
func (r *Registrar) VouchNotClosed() {
	r.notClosed.Store(true)
	if r.Recovering() {
		disk.WriteFile(r.FS, notClosedFile, nil) // without it, the show waits again after a restart
	}
}

// awaitOpen returns once the origin would know if the archive had been closed, and no earlier folder would take this run for a brief break.
func (r *Registrar) awaitOpen(ctx context.Context) error {
	if err := r.awaitKeepers(ctx, errPaused, func() (bool, error) { return r.pendingPause() == nil, nil }); err != nil {
		return err
	}
	return r.awaitKeepers(ctx, errClosingUnknown, func() (bool, error) {
		tooSoon := !r.stayedOn && (r.takenAsWhole.Load() || r.notClosed.Load()) && r.Now() < r.breaks.brief
		return !r.mayLackClosing() && !tooSoon, nil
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
	return (r.Recovering() || unwitnessed || r.pendingPause() != nil || r.Deserted() || r.lacksUnwritten() || r.diskCheck.isPending() && r.Roster.Len() > 0) && !r.Mux.Standby.Load() && r.Now() >= holdingTicks*r.Tick
}

// Informed reports whether keepers, the other origin or the operator have answered for what the disk may have lacked at the start.
func (r *Registrar) Informed() bool { return !r.mayHaveOldDisk() || r.parted.informed.Load() }

// Informers says who has answered for what the disk may have lacked. After the operator, the registrar no longer knows whether keepers have.
type Informers struct{ Other, Keepers, Operator bool }

// InformedBy is Informed in detail.
func (r *Registrar) InformedBy() Informers {
	whole := !r.mayHaveOldDisk()
	vouched := r.takenAsWhole.Load() // read last, since it is set first
	return Informers{Other: r.parted.informed.Load(), Keepers: whole && !vouched, Operator: vouched}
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
	_, other, inTouch := r.other()
	otherWarns := r.Mux.Standby.Load() && (!inTouch || other.Unchecked || !r.standing().Unchecked)
	if !unheard && !r.grantsHeld.Load() || otherWarns || r.Now() < holdingTicks*r.Tick {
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
