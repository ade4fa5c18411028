package registrar

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/base/task"
)

// checkpointer signs this run's checkpoints. They name only entries that three hosts hold, whichever run signed them.
// An entry that reached no keeper would otherwise make every list short for good, once the origins' disks are gone.
//
// A single origin knows all that is archived. One of two does not, so its span ends when it last had all of the other's entries.
type checkpointer struct {
	node       *membership.Node
	recovering *atomic.Bool
	unwatched  func() bool
	// knownUntil is the end of what the disk knew of at the start, in Unix nanoseconds.
	knownUntil   int64
	unknownAfter func() int64
	unfinished   func() archived.Indexes
	note         func() []byte

	// doubtIsOut says that keepers may have a checkpoint with a doubt, and not the one that ends it.
	doubtIsOut atomic.Bool
	telling    sync.Mutex // held while they are told

	mu     sync.Mutex
	latest catalogue.Checkpoint
	logs   uint64 // begun by this run
	// The span is from began to covered, in node time. Up to met it needed no keeper's word.
	began, covered, met time.Duration
}

// never is a node time before every other.
const never = time.Duration(math.MinInt64 / 2)

// beforeAll is the earliest time that Checkpoint.UnknownAfter can give.
const beforeAll = 1

// newCheckpointer signs nothing until begin.
func newCheckpointer(node *membership.Node, recovering *atomic.Bool, unwatched func() bool, paired bool) *checkpointer {
	c := &checkpointer{node: node, recovering: recovering, unwatched: unwatched, began: node.Now(), covered: never, met: never}
	c.latest = catalogue.Checkpoint{
		Run: archived.RunOf(node.Env.Rand().Uint64()), Heads: catalogue.Heads{},
		LostDisk: recovering.Load(), Machine: binary.BigEndian.Uint64(node.Machine[:]), Paired: paired,
	}
	c.knownUntil = beforeAll
	for _, earlier := range node.Checkpoints.All() {
		if earlier.UnknownAfter == 0 {
			c.knownUntil = max(c.knownUntil, earlier.To)
		}
	}
	return c
}

// begin signs the run's first checkpoint. unknownAfter, unfinished and note give those fields for each one.
func (c *checkpointer) begin(unknownAfter func() int64, unfinished func() archived.Indexes, note func() []byte) {
	c.unknownAfter, c.unfinished, c.note = unknownAfter, unfinished, note
	c.sign()
	c.node.Freshness.SaveCheckpoints()
}

// amend changes what the checkpoints say, and signs and saves one at once.
func (c *checkpointer) amend(change func(*catalogue.Checkpoint)) {
	c.mu.Lock()
	change(&c.latest)
	c.mu.Unlock()
	c.publish()
	c.node.Freshness.SaveCheckpoints()
}

// vouch takes the operator's word that the catalogue lacks nothing. Keepers that have left by now need not be read any more.
func (c *checkpointer) vouch(needed catalogue.Heads) {
	if c.isPaired() {
		c.cover(c.node.Now(), needed, true)
	}
	c.amend(func(point *catalogue.Checkpoint) { point.LostDisk = false })
}

// close says that these entries are all of the archive.
func (c *checkpointer) close(heads catalogue.Heads) {
	c.amend(func(point *catalogue.Checkpoint) { point.Heads, point.Closed = point.Heads.Furthest(heads), true })
}

// beganOnLostDisk is false again after vouch.
func (c *checkpointer) beganOnLostDisk() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest.LostDisk
}

// pair notes that there is another origin. Later runs learn that from the checkpoint.
func (c *checkpointer) pair() {
	c.mu.Lock()
	known := c.latest.Paired
	c.mu.Unlock()
	if !known {
		c.amend(func(point *catalogue.Checkpoint) { point.Paired = true })
	}
}

// isPaired reports whether the broadcast is known to have had two origins.
func (c *checkpointer) isPaired() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest.Paired || slices.ContainsFunc(c.node.Checkpoints.All(), func(point catalogue.Checkpoint) bool { return point.Paired })
}

// name has the next checkpoint name entries that three hosts hold.
func (c *checkpointer) name(heads catalogue.Heads) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest.Heads = c.latest.Heads.Furthest(heads)
}

// named returns the entries that any checkpoint names, or this run's next one will.
func (c *checkpointer) named() catalogue.Heads {
	all := catalogue.Heads{}
	for _, point := range c.node.Checkpoints.All() {
		for log, count := range point.Heads {
			all[log] = max(all[log], count)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return all.Furthest(c.latest.Heads)
}

// cover notes that the catalogue has all that was archived until a node time, by the word of the other origin or of keepers.
// needed are the entries that may have been archived though no checkpoint says so. The span grows only once those are named.
func (c *checkpointer) cover(until time.Duration, needed catalogue.Heads, byOrigin bool) {
	has, named := c.node.Catalogue.Heads(), c.named()
	c.mu.Lock()
	defer c.mu.Unlock()
	for log, count := range has {
		if named[log] > 0 {
			c.latest.Heads[log] = max(c.latest.Heads[log], min(count, named[log]))
		}
	}
	if !needed.Ahead(named) {
		c.covered = max(c.covered, until)
	}
	if byOrigin {
		c.met = max(c.met, until)
	}
}

// coveredUntil returns the node time at which the span ends.
func (c *checkpointer) coveredUntil() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.covered
}

// sinceCovered returns for how long the other origin may have archived things unseen.
func (c *checkpointer) sinceCovered() time.Duration {
	c.mu.Lock()
	met, run := c.met, c.latest.Run
	c.mu.Unlock()
	if met != never {
		return c.node.Now() - met
	}
	return c.sinceEarlierRuns(func(point catalogue.Checkpoint) bool { return point.Run == run })
}

// sinceEarlierRuns returns how long ago the last span ended whose entries are all in the catalogue, but no less than the age of the disk's roster.
func (c *checkpointer) sinceEarlierRuns(except func(catalogue.Checkpoint) bool) time.Duration {
	asOf := archived.Cover(c.node.Catalogue.Heads(), slices.DeleteFunc(c.node.Checkpoints.All(), except)).AsOf()
	if asOf == nil {
		return -never
	}
	return max(c.node.Roster.SinceSaved(c.node.Now()), c.node.Env.Wall().Sub(*asOf))
}

// runID names this start of the origin.
func (c *checkpointer) runID() catalogue.RunID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest.Run
}

// newLog names a log that no run has used.
func (c *checkpointer) newLog() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.logs++; c.logs >= catalogue.MaxRuns {
		return c.node.Env.Rand().Uint64() // this run's names are used up
	}
	return uint64(c.latest.Run) + c.logs
}

// sign signs a checkpoint for this moment, which also covers the given entries. An origin that stands by leaves that to
// the other, unless it has archived something itself.
func (c *checkpointer) sign(archived ...catalogue.Position) {
	c.mu.Lock()
	for _, at := range archived {
		c.latest.Heads[at.Run] = max(c.latest.Heads[at.Run], at.Index+1)
	}
	idle := len(archived) == 0 && c.node.Mux.Standby.Load()
	if idle && c.latest.Serial == 0 {
		c.began = c.node.Now()
	}
	c.mu.Unlock()
	if !idle {
		c.publish()
	}
}

func (c *checkpointer) publish() {
	paired := c.isPaired()
	// One that has lost its disk has also forgotten whether the link's other addresses are its own.
	unsure := c.recovering.Load() && len(c.node.Network.Origins()) > 1
	unknownAfter, note, last := c.unknownAfter(), c.note(), archived.LastHeads(c.node.Checkpoints.All())
	unwatched := c.unwatched()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest.UnknownAfter, c.latest.Unwatched, c.latest.Note = unknownAfter, unwatched, note
	if last != nil { // another run has closed the archive
		c.latest.Heads, c.latest.Closed = c.latest.Heads.Furthest(last), true
	}
	now, wall := c.node.Now(), catalogue.Nanos(c.node.Env.Wall())
	if c.latest.Paired = c.latest.Paired || paired; !c.latest.Paired && !unsure {
		c.covered, c.met = now, now
	}
	if c.latest.Paired { // only the other origin reads it
		c.latest.Unfinished = c.unfinished()
	}
	// Both ends are counted back from now, so setting the clock moves the span and never stretches it.
	c.latest.From = wall - int64(now-c.began)
	c.latest.To = wall - int64(now-max(c.covered, c.began-1))
	c.latest.Serial++
	c.node.Freshness.PublishCheckpoint(c.latest)
	if unknownAfter == 0 {
		c.takeBackDoubts()
	} else if unknownAfter != beforeAll { // any earlier checkpoint settles that one
		c.doubtIsOut.Store(true)
	}
}

func (c *checkpointer) run(ctx context.Context) {
	for task.Sleep(ctx, c.node.Tick) {
		c.sign()
	}
	c.sign()
}
