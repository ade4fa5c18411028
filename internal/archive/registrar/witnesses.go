package registrar

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// A snapshot that has the computer's memory wakes with nothing in its clocks or notes to show it. All that it can notice is that the peers
// which it knew are gone. So a single origin admits a station or confirms a list only while it hears one of its witnesses: the keepers and
// viewers that it knew when it last heard a witness. A newcomer becomes one only in that way, or by the operator's word.

var errDeserted = fmt.Errorf("%w: none of the origin's earlier keepers and viewers answers, so it cannot tell whether it is an old snapshot, and this station was revoked since: "+
	"its operator can start one of those keepers, run 'umbra archive vouch', or make a new station file with 'umbra archive authorise'", rpc.ErrRefusedForNow)

// witnesses is safe for concurrent use. Its times are node times.
type witnesses struct {
	mu      sync.Mutex
	keepers map[identity.Key]bool
	// nextViewers were there at nextAt. They become viewers once a witness has been heard since.
	viewers, nextViewers []identity.ID
	nextAt               time.Duration
	// heardAt is when one was last heard, and renewedAt is what that was when keepers was set.
	heardAt, renewedAt time.Duration
	// needed says that the keepers are enough to have taken a revocation.
	needed    bool
	vouchedAt time.Duration // or zero
	// stations has the files that stationsFolder had just before a witness was last heard, or is nil if that is not known.
	stations map[string]bool

	asking  sync.Mutex // held while they are called; it guards askedAt
	askedAt time.Duration
}

// renew takes the keepers that are known at a time at which a witness was heard. It needs the lock.
func (w *witnesses) renew(at time.Duration, keepers []*placement.Keeper) {
	w.heardAt, w.renewedAt = at, at
	w.needed, w.keepers = areQuorum(keepers), map[identity.Key]bool{}
	for _, k := range keepers {
		w.keepers[k.Key] = true
	}
}

// hear notes that a keeper has answered a call that began at some time.
func (w *witnesses) hear(keeper identity.Key, at time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.keepers[keeper] {
		w.heardAt = max(w.heardAt, at)
	}
}

// HearViewers takes those that the origin feeds itself, about once a second.
func (r *Registrar) HearViewers(viewers []identity.ID) {
	w, keepers := &r.witnesses, r.lastHeard()
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.nextViewers) > 0 && w.heardAt >= w.nextAt {
		w.viewers, w.nextViewers = w.nextViewers, nil
	}
	if len(w.nextViewers) == 0 {
		w.nextViewers, w.nextAt = viewers, r.Now()
	}
	if slices.ContainsFunc(viewers, func(id identity.ID) bool { return slices.Contains(w.viewers, id) }) {
		w.renew(r.Now(), keepers)
	}
}

// heardWitnessWithin is also true if none is needed. It needs the lock.
func (r *Registrar) heardWitnessWithin(span time.Duration) bool {
	return !r.witnesses.needed || r.Now()-r.witnesses.heardAt < span
}

// hearKeepers renews the witnesses if one has answered. It returns those among the keepers, and whether there are others.
// The roster's silences do not count, since gossip moves them a little even for a keeper that is off.
func (r *Registrar) hearKeepers() (earlier []*placement.Keeper, newcomers bool) {
	w, now, keepers := &r.witnesses, r.Now(), r.lastHeard()
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case r.mayHaveOldDisk(): // that doubt is the greater
		w.renew(now, nil)
	case !w.needed:
		w.renew(now, placement.Only(keepers, func(k *placement.Keeper) bool { return now-k.Silence > w.vouchedAt }))
	case w.heardAt > w.renewedAt:
		w.renew(w.heardAt, keepers)
	}
	earlier = placement.Only(keepers, func(k *placement.Keeper) bool { return w.keepers[k.Key] })
	return earlier, len(earlier) < len(keepers)
}

// watchWitnesses keeps them up to date. It calls them itself if there are newcomers, or the roll call leaves them all out.
func (r *Registrar) watchWitnesses(ctx context.Context) {
	for task.Sleep(ctx, r.Tick/3) {
		if _, newcomers := r.hearKeepers(); newcomers || !r.witnessesStay(r.Tick+callEvery) {
			r.hearsWitness(ctx)
		}
	}
}

// watchStations follows which stations a later disk may have revoked.
func (r *Registrar) watchStations(ctx context.Context) {
	w := &r.witnesses
	for ctx.Err() == nil {
		listedAt, stations := r.Now(), map[string]bool{}
		files, err := r.FS.ReadDir(stationsFolder)
		for _, file := range files {
			stations[stationsFolder+"/"+file] = true
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			stations = nil
		}
		for heard := false; !heard && task.Sleep(ctx, r.Tick/3); {
			w.mu.Lock()
			if heard = w.heardAt >= listedAt; heard {
				w.stations = stations
			}
			w.mu.Unlock()
		}
	}
}

// awaitWitness returns once one has been heard. A station that was authorised here since they fell silent needs none.
func (r *Registrar) awaitWitness(ctx context.Context, station identity.Key) error {
	w, file := &r.witnesses, stationFile(station)
	return r.awaitKeepers(ctx, errDeserted, func() (bool, error) {
		w.mu.Lock()
		unlisted := w.stations != nil && !w.stations[file]
		w.mu.Unlock()
		if unlisted && r.Deserted() && r.authorisedSince(file) {
			return true, nil
		}
		return r.hearsWitness(ctx) || unlisted && r.authorisedSince(file), nil // the disk comes last, since it may hang
	})
}

// forgetWitnesses lets the keepers that are heard from now on take their place.
func (r *Registrar) forgetWitnesses() {
	w := &r.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	w.vouchedAt = r.Now()
	w.renew(w.vouchedAt, nil)
}

// witnessesStay reports whether one has been heard within a span, or none is needed. Two origins answer for each other instead.
func (r *Registrar) witnessesStay(span time.Duration) bool {
	if r.checkpointer.isPaired() {
		return true
	}
	r.witnesses.mu.Lock()
	defer r.witnesses.mu.Unlock()
	return r.heardWitnessWithin(span)
}

// heardWitness reports whether one has just been heard. It allows for viewers, who are heard once a second.
func (r *Registrar) heardWitness() bool { return r.witnessesStay(r.Tick / 2) }

// heardWitnessLately is for an answer that cannot wait for a call. It allows for a round of the roll call that is lost.
func (r *Registrar) heardWitnessLately() bool {
	return r.witnessesStay(min(r.Tick+3*callEvery, r.Policy(false).Absent))
}

// hearsWitness is heardWitness, after calling them if need be. It takes their news too.
func (r *Registrar) hearsWitness(ctx context.Context) bool {
	if r.heardWitness() {
		return true
	}
	w, wanted := &r.witnesses, r.Now()
	task.Lock(ctx, &w.asking)
	defer w.asking.Unlock()
	earlier, _ := r.hearKeepers()
	if r.heardWitness() || w.askedAt >= wanted { // all who have waited share one answer
		return r.heardWitness()
	}
	ctx, cancel := task.WithTimeout(ctx, partnerTimeout)
	defer cancel()
	answers := func(ctx context.Context, k *placement.Keeper) bool {
		_, all := r.takeNews(ctx, r.ackEndpoint, rpc.To(k))
		return all
	}
	answered := r.callUntil(ctx, earlier[:min(len(earlier), placement.Quorum)], answers, func(worked, _ []*placement.Keeper) bool { return len(worked) > 0 })
	if w.askedAt = r.Now(); len(answered) == 0 {
		return false
	}
	keepers := r.lastHeard()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.renew(r.Now(), keepers)
	return true
}

// Deserted reports whether no witness has been heard for so long that the operator should know.
func (r *Registrar) Deserted() bool { return !r.witnessesStay(r.Policy(false).Absent) && !r.Closed() }
