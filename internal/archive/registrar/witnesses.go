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
	viewers []identity.ID
	heardAt time.Duration
	// needed says that the keepers are enough to have taken a revocation.
	needed bool
	// stations has the files that stationsFolder had when the witnesses fell silent. It is nil until then.
	stations map[string]bool

	asking  sync.Mutex // held while they are called; it guards askedAt
	askedAt time.Duration
}

// renew takes the keepers that are known at a time at which a witness was heard. It needs the lock.
func (w *witnesses) renew(at time.Duration, keepers []*placement.Keeper) {
	w.heardAt, w.needed, w.keepers, w.stations = at, areQuorum(keepers), map[identity.Key]bool{}, nil
	for _, k := range keepers {
		w.keepers[k.Key] = true
	}
}

// HearViewers takes those that the origin feeds itself, about once a second.
func (r *Registrar) HearViewers(viewers []identity.ID) {
	w, keepers := &r.witnesses, r.lastHeard()
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.ContainsFunc(viewers, func(id identity.ID) bool { return slices.Contains(w.viewers, id) }) {
		w.renew(r.Now(), keepers)
	}
	if len(viewers) > 0 && r.witnessIsFresh() {
		w.viewers = viewers
	}
}

// witnessIsFresh allows for one that is heard once a second. It needs the lock.
func (r *Registrar) witnessIsFresh() bool {
	return !r.witnesses.needed || r.Now()-r.witnesses.heardAt < r.Tick/2
}

// hearKeepers looks at when the keepers were last heard, and returns the witnesses among them.
func (r *Registrar) hearKeepers() (earlier []*placement.Keeper) {
	w, now, keepers := &r.witnesses, r.Now(), r.lastHeard()
	w.mu.Lock()
	defer w.mu.Unlock()
	earlier = placement.Only(keepers, func(k *placement.Keeper) bool { return w.keepers[k.Key] })
	switch {
	case r.mayHaveOldDisk(): // that doubt is the greater
		w.renew(now, nil)
	case !w.needed:
		w.renew(now, placement.Only(keepers, r.Policy(false).Present))
	case len(earlier) > 0 && now-earlier[0].Silence > w.heardAt+r.Tick/30: // less may only be the time between the two readings
		w.renew(now-earlier[0].Silence, keepers)
	}
	return earlier
}

// watchWitnesses must be called about once a second.
func (r *Registrar) watchWitnesses() {
	w := &r.witnesses
	r.hearKeepers()
	w.mu.Lock()
	listed := r.witnessIsFresh() || w.stations != nil
	w.mu.Unlock()
	if listed {
		return
	}
	files, err := r.FS.ReadDir(stationsFolder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stations = map[string]bool{}
	for _, file := range files {
		w.stations[stationsFolder+"/"+file] = true
	}
}

// awaitWitness returns once one has been heard. A station that was authorised here since they fell silent needs none.
func (r *Registrar) awaitWitness(ctx context.Context, station identity.Key) error {
	w, file := &r.witnesses, stationFile(station)
	return r.awaitKeepers(ctx, errDeserted, func() (bool, error) {
		w.mu.Lock()
		unlisted := w.stations != nil && !w.stations[file]
		w.mu.Unlock()
		return unlisted && r.authorisedSince(file) || r.hearsWitness(ctx), nil
	})
}

// forgetWitnesses lets the keepers that are there take their place.
func (r *Registrar) forgetWitnesses() {
	present, _ := r.View(nil)
	r.witnesses.mu.Lock()
	defer r.witnesses.mu.Unlock()
	r.witnesses.renew(r.Now(), present)
}

// heardWitness reports whether one has just been heard, or none is needed. Two origins answer for each other instead.
func (r *Registrar) heardWitness() bool {
	if r.checkpointer.isPaired() {
		return true
	}
	r.witnesses.mu.Lock()
	defer r.witnesses.mu.Unlock()
	return r.witnessIsFresh()
}

// hearsWitness is heardWitness, after calling them if need be. It takes their news too.
func (r *Registrar) hearsWitness(ctx context.Context) bool {
	if r.heardWitness() {
		return true
	}
	w, wanted := &r.witnesses, r.Now()
	task.Lock(ctx, &w.asking)
	defer w.asking.Unlock()
	earlier := r.hearKeepers()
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
func (r *Registrar) Deserted() bool {
	if r.heardWitness() || r.Closed() {
		return false
	}
	r.witnesses.mu.Lock()
	defer r.witnesses.mu.Unlock()
	return r.Now()-r.witnesses.heardAt > r.Policy(false).Absent
}
