package registrar

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// An origin that has lost its disk, or runs on an old copy of it, may lack revocations. So it honours
// no earlier grant until it has read the keepers that could hold one, or the other origin.
const (
	// LostDiskFile is an empty file that exists from a start on such a disk until that recovery is done.
	// Its name is the one that the first release used.
	LostDiskFile = "adrift"
	// beganEmptyFile is an empty file beside it, unless the folder is a copy. All the history there has then come from peers, so a restart goes on with the same recovery.
	beganEmptyFile = "began-empty"
	// notClosedFile is an empty file beside it once the operator has said that the archive was not closed, so that the show is archived after a restart too.
	notClosedFile = "not-closed"
	// maxRecovering keepers are read at once.
	maxRecovering = 16
)

// markLostDisk reports whether the origin is still recovering from a lost disk. If the disk is newly
// empty, it records that. It must run before the catalogue's folder is made.
func markLostDisk(cfg membership.Config) (lost bool, err error) {
	if !cfg.Fresh && !catalogue.Exists(cfg.FS) {
		return true, errors.Join(disk.WriteFile(cfg.FS, LostDiskFile, nil), disk.WriteFile(cfg.FS, beganEmptyFile, nil))
	}
	if _, err = cfg.FS.Size(LostDiskFile); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

// hasNoHistoryOfItsOwn reports whether the disk is a lost one that can have nothing from an old copy.
func (r *Registrar) hasNoHistoryOfItsOwn() bool {
	_, err := r.FS.Size(beganEmptyFile)
	return r.lostDisk && (err == nil || archived.HistoryLost(r.Catalogue.Heads(), r.Checkpoints.All()))
}

// MarkRestored records on a disk that it may be an old copy.
func MarkRestored(origin disk.FS) error {
	if err := disk.WriteFile(origin, LostDiskFile, nil); err != nil {
		return err
	}
	for _, mark := range []string{beganEmptyFile, notClosedFile} {
		if err := origin.Remove(mark); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return forgetStations(origin, func(string) bool { return true })
}

// MarkRestored does so before Open, whether or not the disk takes writes.
func (f *Feed) MarkRestored(ctx context.Context, base disk.FS) error {
	fsys, err := f.open(ctx, base)
	if err != nil {
		return err
	}
	return MarkRestored(fsys)
}

// Recovering reports whether the origin has yet to get back what a lost or restored disk lacks.
func (r *Registrar) Recovering() bool { return r.recovering.Load() }

// DiskHasAll reports whether the disk has taken all that the origin has written.
func (r *Registrar) DiskHasAll() bool { return r.stream.spool.fs.Flush() }

// Begin records on a disk that the broadcast has no earlier history.
func Begin(origin disk.FS) error {
	err := origin.Remove(LostDiskFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return catalogue.Create(origin)
}

// recoverHistory reads keepers' catalogues until earlier runs are known again,
// and too few keepers are left unread to hide a revocation, which is on three hosts.
func (r *Registrar) recoverHistory(ctx context.Context) {
	read := map[identity.Key]bool{}
	for r.recovering.Load() && task.Sleep(ctx, r.Tick/3) {
		unread := r.unreadKeepers(read)
		unread = task.Sample(r.Env, unread, maxRecovering)
		failures := r.exchangeWith(ctx, unread)
		for i, k := range unread {
			if failures[i] == nil {
				read[k.Key] = true
			}
		}
		for key := range read {
			if r.Roster.Record(key) == nil {
				delete(read, key) // the roster is bounded, and so this map is
			}
		}
		checkpoints, heads := r.Checkpoints.All(), r.Catalogue.Heads()
		if len(read) > 0 && !archived.HistoryLost(heads, checkpoints) && r.fewAreUnread(read) {
			r.concludeRecovery()
		}
	}
}

// fewAreUnread reports whether the keepers that were not read are too few to hide anything. A copy that knows of
// only one or two cannot count those that came after it, so it waits for one that can name them.
func (r *Registrar) fewAreUnread(read map[identity.Key]bool) bool {
	unread := r.unreadKeepers(read)
	earlier := func(k *placement.Keeper) bool { return slices.Contains(r.diskCheck.Keepers, k.Key) }
	return len(placement.Distinct(unread)) < placement.Quorum && !(r.lacksEarlierKeeper() && slices.ContainsFunc(unread, earlier))
}

// concludeRecovery ends the recovery. An empty disk may have been filled by an origin for which no keeper can answer, and then holds earlier grants too.
func (r *Registrar) concludeRecovery() {
	_, report, _ := r.other()
	var err error
	if report.Unwitnessed && r.recovering.Load() && !r.diskCheck.Copy {
		err = r.holdEarlierGrants()
	}
	if err == nil {
		r.endRecovery()
	}
}

// endRecovery leaves the mark unless the history is on the disk. Then the next start only reads the keepers again.
func (r *Registrar) endRecovery() {
	if r.recovering.Load() && r.mayHaveForgottenDebts() {
		r.noteForgotten(r.checkpointer.runID(), true)
		r.debts.save(r.FS)
	}
	if r.recovering.Swap(false) && r.stream.spool.fs.Flush() {
		r.FS.Remove(LostDiskFile)
		r.FS.Remove(beganEmptyFile)
		r.FS.Remove(notClosedFile)
	}
}

// unreadKeepers returns the keepers, not yet read, that may hold a revocation which the origin lacks. Such
// a revocation is newer than the last checkpoint whose entries are all here, so keepers that had left
// before that checkpoint cannot have it. That does not hold for the checkpoints of an origin that may run on a snapshot.
func (r *Registrar) unreadKeepers(read map[identity.Key]bool) []*placement.Keeper {
	since := r.checkpointer.sinceEarlierRuns(func(c catalogue.Checkpoint) bool { return c.LostDisk })
	keepers := r.keepersSince(since)
	_, report, _ := r.other()
	if report.Unchecked {
		keepers = r.lastHeard()
	}
	return placement.Only(keepers, func(k *placement.Keeper) bool { return !read[k.Key] })
}
