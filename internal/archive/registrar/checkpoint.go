package registrar

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/base/task"
)

// checkpointer signs this run's checkpoints. They name only entries that have
// been called archived, which three hosts hold. An entry that was signed and
// reached nobody would otherwise make every list short once the origin is gone.
type checkpointer struct {
	node  *membership.Node
	began time.Time

	mu     sync.Mutex
	latest catalogue.Checkpoint
	logs   uint64 // begun by this run
}

func newCheckpointer(node *membership.Node, lostDisk bool) *checkpointer {
	c := &checkpointer{node: node, began: node.Env.Now()}
	c.latest = catalogue.Checkpoint{Run: archived.RunOf(node.Env.Rand().Uint64()), Heads: catalogue.Heads{}, LostDisk: lostDisk, Machine: binary.BigEndian.Uint64(node.Machine[:])}
	c.sign()
	node.Freshness.SaveCheckpoints()
	return c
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

// sign signs a checkpoint for this moment, which also covers the given entries.
func (c *checkpointer) sign(archived ...catalogue.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// What an origin that stands by is complete for says nothing of the archive, which the other one is adding to.
	if len(archived) == 0 && c.node.Mux.Standby.Load() {
		if c.latest.Serial == 0 {
			c.began = c.node.Env.Now()
		}
		return
	}
	for _, at := range archived {
		c.latest.Heads[at.Run] = max(c.latest.Heads[at.Run], at.Index+1)
	}
	// The start is counted back from now, so setting the clock moves the span and never stretches it.
	c.latest.To = catalogue.Nanos(c.node.Env.Wall())
	c.latest.From = c.latest.To - int64(c.node.Env.Now().Sub(c.began))
	c.latest.Serial++
	c.node.Freshness.PublishCheckpoint(c.latest)
}

func (c *checkpointer) run(ctx context.Context) {
	for task.Sleep(ctx, c.node.Tick) {
		c.sign()
	}
	c.sign()
}
