package registrar

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// A snapshot of a whole disk looks like the disk itself, so any start may be on one that lacks a revocation. Before the origin
// accepts a station from before the start, it hears from those who would know of one: the other origin, the keepers that heardEnough asks for,
// or three hosts that have gossiped ever since the disk was written. A disk that knew no keeper has nobody to ask but the operator.
//
// Until then there is a file: uncheckedMagic, and an uncheckedDisk in CBOR. Without it a second start would take the disk for a recent one.
const (
	uncheckedFile     = "unchecked"
	uncheckedMagic    = "UMBU\x00\x00\x00\x01" // and the format's version
	maxUncheckedBytes = 16 << 20
)

// uncheckedDisk is what the disk showed at the first start that has not been checked.
type uncheckedDisk struct {
	_ struct{} `cbor:",toarray"`
	// Roster and Checkpoint say when those were last written, in Unix nanoseconds.
	Roster, Checkpoint int64
	// Serials has those of its checkpoints, and the highest possible for each run since.
	Serials  catalogue.Serials
	Keepers  []identity.Key
	Stations []string // the files in stationsFolder
	Copy     bool
}

// diskCheck is safe for concurrent use. The zero value needs no check.
type diskCheck struct {
	uncheckedDisk               // as beginDiskCheck found it
	latest        time.Duration // the later of its two times, in node time
	due, overdue  time.Duration // for the next try, with and without a keeper that is back; only catchUp uses them

	mu      sync.Mutex
	pending bool
	read    map[identity.Key]bool
	earlier []identity.Key // those of Keepers that have been read, also since the check has ended
}

// beginDiskCheck must come before the registrar runs. A disk with no history is left to recoverHistory.
func (r *Registrar) beginDiskCheck() {
	if r.Fresh || r.hasNoHistoryOfItsOwn() {
		return
	}
	c, now, wall := &r.diskCheck, r.Now(), r.Env.Wall()
	data, err := disk.ReadFile(r.FS, uncheckedFile, maxUncheckedBytes)
	if err != nil || codec.DecodeFile(data, uncheckedMagic, &c.uncheckedDisk) != nil || c.Serials == nil {
		c.uncheckedDisk = r.describeDisk()
	}
	c.Copy, c.Serials[r.checkpointer.runID()] = c.Copy || r.lostDisk, math.MaxUint64
	disk.WriteFile(r.FS, uncheckedFile, codec.EncodeFile(uncheckedMagic, c.uncheckedDisk)) // a disk that refuses this takes no later roster either
	c.latest = now - max(0, wall.Sub(time.Unix(0, max(c.Roster, c.Checkpoint))))
	c.pending, c.read = true, map[identity.Key]bool{}
}

func (r *Registrar) describeDisk() (d uncheckedDisk) {
	d.Serials = r.Checkpoints.Serials()
	d.Roster = r.Env.Wall().Add(-r.Roster.SinceSaved(r.Now())).UnixNano()
	keepers, _ := r.Roster.View(r.Now(), nil)
	if d.Checkpoint = r.lastCheckpoint(); d.Checkpoint == 0 {
		d.Checkpoint = d.Roster
	} else if len(keepers) == 0 {
		d.Roster = d.Checkpoint // there may be no such file
	}
	for _, k := range keepers {
		d.Keepers = append(d.Keepers, k.Key)
	}
	if !r.lostDisk { // otherwise the earlier stations have been forgotten already
		d.Stations, _ = r.FS.ReadDir(stationsFolder) // if this fails, so does the look for each station
		if atStart := r.stream.feed.stations; atStart != nil {
			d.Stations = *atStart
		}
	}
	return d
}

// lastCheckpoint returns when the last span ends of the earlier runs that began on a sound disk, or zero.
func (r *Registrar) lastCheckpoint() (to int64) {
	for _, c := range r.Checkpoints.All() {
		if !c.LostDisk && c.Run != r.checkpointer.runID() {
			to = max(to, c.To)
		}
	}
	return to
}

func (c *diskCheck) isPending() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pending
}

// knewTooFew reports whether the disk had a history at the start, and too few keepers to ask about it.
func (c *diskCheck) knewTooFew() bool { return c.Serials != nil && len(c.Keepers) < placement.Quorum }

// noteRead notes that the catalogue has all of a keeper's entries.
func (c *diskCheck) noteRead(keeper identity.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending {
		c.read[keeper] = true
	}
	if slices.Contains(c.Keepers, keeper) && !slices.Contains(c.earlier, keeper) {
		c.earlier = append(c.earlier, keeper)
	}
}

func (c *diskCheck) hasReadEarlier(k *placement.Keeper) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.earlier, k.Key)
}

func (c *diskCheck) hasRead(keeper identity.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read[keeper]
}

// mayPredate reports whether the station with this file in stationsFolder may have been revoked since the disk was written.
func (r *Registrar) mayPredate(file string) bool {
	return (r.diskCheck.isPending() || r.mayLackRevocation()) && slices.Contains(r.diskCheck.Stations, file)
}

// endDiskCheck leaves the file unless what was heard is on the disk.
func (r *Registrar) endDiskCheck() {
	r.noticeOtherRuns() // first, so that no list is confirmed in between
	c := &r.diskCheck
	c.mu.Lock()
	was := c.pending
	c.pending, c.read = false, nil
	c.mu.Unlock()
	if was && r.DiskHasAll() {
		r.FS.Remove(uncheckedFile)
	}
}

// unheardSinceDisk returns the keepers that have not been read since the start.
func (r *Registrar) unheardSinceDisk() []*placement.Keeper {
	return placement.Only(r.lastHeard(), func(k *placement.Keeper) bool { return !r.diskCheck.hasRead(k.Key) })
}

// heardSinceDisk reports whether the keepers that were read must have brought any revocation which the disk lacked.
func (r *Registrar) heardSinceDisk() bool {
	c := &r.diskCheck
	earlier := placement.Only(r.lastHeard(), func(k *placement.Keeper) bool { return c.hasRead(k.Key) && slices.Contains(c.Keepers, k.Key) })
	unheard := r.unheardSinceDisk()
	return !c.isPending() || heardEnough(earlier, unheard) || r.hasLaterCheckpoint() && !areQuorum(unheard)
}

// HeardKnownPeers is like Informed, but waits for no dead keeper once enough have answered, and for nobody if the disk knew no peer.
func (r *Registrar) HeardKnownPeers() bool {
	return r.Informed() || r.heardSinceDisk() || len(r.unheardSinceDisk()) == 0 && !r.checkpointer.isPaired()
}

// hasNobodyToAsk reports whether a disk that is no copy knew too few keepers to have archived anything, and the others have been read.
// The other origin, if there is one, first gets the time to answer, unless it is unchecked too.
func (r *Registrar) hasNobodyToAsk() bool {
	_, report, inTouch := r.other()
	return !r.diskCheck.Copy && !areQuorum(r.unheardSinceDisk()) && (!inTouch || report.Unchecked || r.parted.informed.Load()) && r.Now() >= holdingTicks*r.Tick
}

// lacksEarlierKeeper reports whether the disk is a copy, and nothing shows that a keeper from before its start has been heard.
// Such a keeper is in its roster, or brings a checkpoint that it lacks from a run on a sound disk.
func (r *Registrar) lacksEarlierKeeper() bool {
	c := &r.diskCheck
	return c.isPending() && c.Copy && !slices.ContainsFunc(c.Keepers, c.hasRead) && !r.hasLaterCheckpoint()
}

func (r *Registrar) hasLaterCheckpoint() bool {
	return slices.ContainsFunc(r.Checkpoints.All(), func(point catalogue.Checkpoint) bool {
		return point.Serial > r.diskCheck.Serials[point.Run] && !point.LostDisk
	})
}

// checkDisk ends the check if enough keepers have been heard, and otherwise tries some of the others.
func (r *Registrar) checkDisk(ctx context.Context) {
	unread := r.unheardSinceDisk()
	enough := placement.Quorum
	r.noticeOtherRuns()
	if !areQuorum(unread) || r.missedNothing() {
		enough = 1 // it is an earlier keeper, and would know of a run on another computer
	}
	if r.heardSinceDisk() || r.countStayed(ctx) >= enough {
		r.endDiskCheck()
		return
	}
	if r.hasNobodyToAsk() && (r.missedNothing() || r.holdEarlierGrants() == nil) {
		r.endDiskCheck()
		return
	}
	r.exchangeWith(ctx, task.Sample(r.Env, unread, maxRecovering))
	c := &r.diskCheck
	if c.due, c.overdue = r.Now()+r.Tick/3, r.Now()+r.Tick/3; r.Now() > recoveryTicks*r.Tick {
		c.due, c.overdue = r.Now()+r.Tick, r.Now()+recoveryTicks/2*r.Tick // they may never return, and the origin needs its upload
	}
}

func (r *Registrar) diskCheckIsDue() bool {
	c := &r.diskCheck
	if r.Now() < c.due || r.Now() >= c.overdue {
		return r.Now() >= c.due
	}
	return r.heardSinceDisk() || r.hasNobodyToAsk() || slices.ContainsFunc(r.unheardSinceDisk(), r.Policy(false).Present)
}

// countStayed asks some of the keepers that were read, and counts the hosts that have gossiped ever since the disk was written.
func (r *Registrar) countStayed(ctx context.Context) int {
	c := &r.diskCheck
	present, _ := r.View(nil)
	read := placement.Only(present, func(k *placement.Keeper) bool { return c.hasRead(k.Key) })
	// A tick allows for the roster's time being in whole seconds, and for the call.
	// It must not let in a keeper that came after this start, which is node time zero.
	return len(placement.Distinct(r.stayedSince(ctx, read, min(c.latest+r.Tick, 0))))
}

// stayedSince asks some of the keepers, and returns those that have gossiped ever since a node time.
func (r *Registrar) stayedSince(ctx context.Context, keepers []*placement.Keeper, since time.Duration) []*placement.Keeper {
	asked := task.Sample(r.Env, keepers, maxRecovering)
	stayed, calls := make([]*placement.Keeper, len(asked)), task.NewGroup(ctx)
	for i, k := range asked {
		calls.Go(func() {
			if r.hasGossipedSince(ctx, rpc.To(k), since) {
				stayed[i] = k
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(stayed, func(k *placement.Keeper) bool { return k == nil })
}

func (r *Registrar) hasGossipedSince(ctx context.Context, peer rpc.Contact, since time.Duration) bool {
	span, err := rpc.Gossiping.Call(ctx, r.Endpoint, peer, rpc.None{})
	return err == nil && r.Now()-span <= since
}
