package viewer

// An origin whose disk hung before a power cut has lost seconds that its viewers still keep. Those that it feeds itself keep what they play
// for that, whether or not their page is open. They and the servers give those seconds back.

import (
	"context"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

const (
	// A viewer asks so long after the origin may have restarted, since that needs 45 s to count what it has lost.
	giveBackEvery = time.Minute
	// It asks so many times, since the count may be late, or the origin busy with another viewer.
	giveBackTries = 3
)

// giveBackClock says when a viewer asks. A restart of the origin shows as a change of the viewer's state, or of its chunks' epoch.
type giveBackClock struct {
	asks  bool // it is a server, or the origin has fed it
	state playout.State
	epoch uint32 // of the newest chunk played, or zero
	tries int
	due   time.Time
}

// isDue takes the viewer's status, about once a second.
func (c *giveBackClock) isDue(now time.Time, s tree.Status) bool {
	if c.asks = c.asks || s.Depth == 1; s.Played == 0 {
		return false
	}
	epoch := chunk.EpochOf(s.Played)
	if c.asks && c.epoch != 0 && (s.State != c.state || epoch != c.epoch) {
		c.tries, c.due = giveBackTries, now.Add(giveBackEvery)
	}
	c.state, c.epoch = s.State, epoch
	if c.tries == 0 || now.Before(c.due) {
		return false
	}
	c.tries, c.due = c.tries-1, now.Add(giveBackEvery)
	return true
}

func (v *viewer) giveBackLostSeconds() {
	clock := giveBackClock{asks: v.cfg.Relay}
	v.EachSecond(func(ctx context.Context, p peer.Status) {
		if p.Depth == 1 {
			v.past.Start()
		}
		if !clock.isDue(time.Now(), p.Status) || len(v.past.Seconds()) == 0 {
			return
		}
		err := v.keeper.GiveBack(ctx, func(seq uint64) *chunk.Chunk {
			c, _ := v.past.Read(chunk.Full, seq) // it fails only for one that is not kept
			return c
		})
		if err != nil {
			v.Log.Debug("the origin took no lost seconds back", "err", err)
		}
	})
}
