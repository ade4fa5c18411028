package registrar

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// An entry of the other origin reaches this one's catalogue as soon as it is signed, and may never reach three hosts.
// So its items count as archived only on the word of that origin's checkpoints, or once that is silent, on the word of three holders.

// maxRechecked entries have their holders asked at once.
const maxRechecked = 8

// tally counts items.
type tally struct{ chunks, files int64 }

func (t *tally) add(e *catalogue.Entry) {
	switch {
	case e.IsRecord():
	case e.Telescope == catalogue.Stream:
		t.chunks += int64(len(e.Files))
	default:
		t.files += int64(len(e.Files))
	}
}

// unconfirmed holds the other origin's entries whose items do not count yet. The zero value is ready for concurrent use.
type unconfirmed struct {
	mu sync.Mutex
	// followed has each run of the other origin that has been heard, or was its latest.
	followed map[catalogue.RunID]bool
	entries  map[catalogue.Position]*catalogue.Entry // as of the last review
	// confirmed has those that are archived, whatever their own origin knew.
	confirmed map[catalogue.Position]bool
	// held counts the items of entries, and unreviewed those of all entries that have come since the last review began.
	held, unreviewed tally
}

// follow takes a run of the other origin that has been heard.
func (u *unconfirmed) follow(run catalogue.RunID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.begin()
	u.followed[run] = true
}

// begin notes that there are two origins. It needs the lock.
func (u *unconfirmed) begin() {
	if u.followed == nil {
		u.followed, u.confirmed = map[catalogue.RunID]bool{}, map[catalogue.Position]bool{}
	}
}

// expect follows the other origin's latest run before that has been heard. Keepers may bring its entries first, as after a restart of this one.
func (u *unconfirmed) expect(checkpoints []catalogue.Checkpoint, machine uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var latest catalogue.Checkpoint
	for _, point := range checkpoints {
		if !point.Paired {
			continue
		}
		if u.begin(); point.Machine != machine && (latest.Run == 0 || point.From > latest.From) {
			latest = point
		}
	}
	if latest.Run != 0 {
		u.followed[latest.Run] = true
	}
}

// reviewUnconfirmed may read the disk.
func (r *Registrar) reviewUnconfirmed() {
	checkpoints := r.Checkpoints.All()
	r.unconfirmed.expect(checkpoints, binary.BigEndian.Uint64(r.Machine[:]))
	r.unconfirmed.review(r.Catalogue, checkpoints, &r.unannounced)
}

// arrived notes an entry that another peer has supplied.
func (u *unconfirmed) arrived(e *catalogue.Entry) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.followed != nil {
		u.unreviewed.add(e)
	}
}

// confirm notes that three holders have vouched for an entry.
func (u *unconfirmed) confirm(at catalogue.Position) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.confirmed[at] = true
}

func (u *unconfirmed) count() tally {
	u.mu.Lock()
	defer u.mu.Unlock()
	return tally{u.held.chunks + u.unreviewed.chunks, u.held.files + u.unreviewed.files}
}

// review finds the entries anew. own are those that this origin has not announced, whose items are left out already.
func (u *unconfirmed) review(c *catalogue.Catalogue, checkpoints []catalogue.Checkpoint, own *unannounced) {
	u.mu.Lock()
	followed, confirmed, known, reviewed := maps.Clone(u.followed), maps.Clone(u.confirmed), u.entries, u.unreviewed
	u.mu.Unlock()
	if followed == nil {
		return
	}
	announced, unfinished := map[catalogue.RunID]catalogue.Heads{}, map[catalogue.Position]bool{}
	for _, point := range checkpoints {
		if !followed[point.Run] {
			continue
		}
		announced[point.Run] = accountedFor(point)
		for log, indexes := range point.Unfinished {
			for _, index := range indexes {
				unfinished[catalogue.Position{Run: log, Index: index}] = true
			}
		}
	}
	inDoubt := func(at catalogue.Position) bool {
		run := archived.RunOf(at.Run)
		return !confirmed[at] && (unfinished[at] || followed[run] && at.Index >= announced[run][at.Run])
	}
	candidates := slices.Collect(maps.Keys(unfinished))
	for log, count := range c.Heads() {
		if run := archived.RunOf(log); followed[run] {
			for index := announced[run][log]; index < count; index++ {
				candidates = append(candidates, catalogue.Position{Run: log, Index: index})
			}
		}
	}
	slices.SortFunc(candidates, comparePositions)
	entries, counted, held := map[catalogue.Position]*catalogue.Entry{}, map[entryKey]bool{}, tally{}
	for _, at := range slices.Compact(candidates) {
		e := known[at]
		if e == nil && inDoubt(at) {
			_, e = c.At(at)
		}
		if e == nil || e.IsRecord() || !inDoubt(at) {
			continue
		}
		// A repeat with other holders may have been announced in its place.
		if latest, repeat := c.Find(e.Shelves[0].ID); repeat != nil && keyOf(repeat) == keyOf(e) && !inDoubt(latest.Position()) && !own.has(repeat) {
			continue
		}
		if entries[at] = e; !counted[keyOf(e)] && !own.counts(e) {
			counted[keyOf(e)] = true
			held.add(e)
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.entries, u.held, u.unreviewed = entries, held, tally{u.unreviewed.chunks - reviewed.chunks, u.unreviewed.files - reviewed.files}
}

// accountedFor returns the entries that a checkpoint calls either archived or unfinished. A full list of
// unfinished entries has only the first ones, so it says nothing of those that follow.
func accountedFor(point catalogue.Checkpoint) catalogue.Heads {
	if len(slices.Concat(slices.Collect(maps.Values(point.Unfinished))...)) < maxUnfinished {
		return point.Heads
	}
	heads, last := maps.Clone(point.Heads), slices.Max(slices.Collect(maps.Keys(point.Unfinished)))
	maps.DeleteFunc(heads, func(log uint64, _ uint32) bool { return log > last })
	if heads[last] > 0 {
		heads[last] = min(heads[last], slices.Max(point.Unfinished[last]))
	}
	return heads
}

// sample returns some of the entries that were not signed by the run given.
func (u *unconfirmed) sample(env task.Env, except catalogue.RunID) (some []catalogue.Position) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, at := range slices.SortedFunc(maps.Keys(u.entries), comparePositions) {
		if archived.RunOf(at.Run) != except {
			some = append(some, at)
		}
	}
	if len(some) == 0 {
		return nil
	}
	return task.Sample(env, some, maxRechecked)
}

// hasOthersThan reports whether any of the entries was not signed by a run.
func (u *unconfirmed) hasOthersThan(run catalogue.RunID) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	for at := range u.entries {
		if archived.RunOf(at.Run) != run {
			return true
		}
	}
	return false
}

// answeringRun is the other origin's, or zero if that is silent.
func (r *Registrar) answeringRun() catalogue.RunID {
	if _, report, _ := r.other(); r.partnerAnswers() {
		return report.Run
	}
	return 0
}

// askHolders finishes the entries about which their origin can no longer be asked.
func (r *Registrar) askHolders(ctx context.Context) {
	for task.Sleep(ctx, r.Tick/confersPerTick) {
		calls := task.NewGroup(ctx)
		for _, at := range r.unconfirmed.sample(r.Env, r.answeringRun()) {
			calls.Go(func() {
				if r.concludeForOther(ctx, at) {
					r.unconfirmed.confirm(at)
				} else {
					task.Sleep(ctx, r.Tick)
				}
			})
		}
		calls.Wait()
	}
}

// concludeForOther calls the items of the other origin's entry archived, if the holders that it names vouch for them.
func (r *Registrar) concludeForOther(ctx context.Context, at catalogue.Position) (archived bool) {
	signed, e := r.Catalogue.At(at)
	if e == nil {
		return false
	}
	holders := make([][]*placement.Keeper, len(e.Shelves))
	for i, s := range e.Shelves {
		for _, h := range s.Holders {
			if known := r.Roster.Record(h.Key); known != nil && known.Machine != r.Machine {
				holders[i] = append(holders[i], r.hostAt(rpc.Contact{Key: h.Key, Addr: h.Addr}, known.Machine))
			}
		}
	}
	_, archived = r.conclude(ctx, signed, e, holders)
	return archived
}
