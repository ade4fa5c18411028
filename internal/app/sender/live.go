package sender

import (
	"slices"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/wait"
)

const (
	// headStart is how far back the stream starts after a gap. The origin's budget lets so much out at once, and players begin sooner with it.
	headStart = 2 * time.Second
	// yieldAfter is the lag at the origin that acts from which the other origin's stream waits. The line may be too slow for both.
	yieldAfter = time.Second
)

// sendLive sends the newest seconds as they are made, from where the origin has got to.
func (c *connection) sendLive() error {
	at, pulses := c.welcome.Pong.Next, c.spool.Live().Pulses
	for resuming := true; c.ctx.Err() == nil; {
		if at.Step == 0 && c.yields() {
			wait.For(c.ctx, pingEvery)
			continue
		}
		live := c.spool.Live()
		step, came, found := nextStep(live.Seconds, at, resuming, time.Now())
		if !found && live.Pulses == pulses {
			select {
			case <-live.Grown:
			case <-c.ctx.Done():
			}
			continue
		}
		pulses = live.Pulses
		if found {
			at, resuming = step.Next(), false
			c.noteSent(sentStep{step.At, came})
		}
		if step.Start != nil {
			step.Made = step.Made.Add(c.ahead())
		}
		if err := uplink.Write(c.toLive, step); err != nil {
			return err
		}
	}
	return c.ctx.Err()
}

func (c *connection) noteSent(step sentStep) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unconfirmed = append(c.unconfirmed, step)
}

// yields reports whether the line is needed for the origin that viewers depend on.
func (c *connection) yields() bool {
	return !c.state().Acting && slices.ContainsFunc(c.others(), func(other *connection) bool { return other.state().Acting && other.lag() > yieldAfter })
}

// nextStep returns what to send to an origin that has all before at, and when the encoder gave that. It goes on in order while viewers
// can still play the second. Once begun, a second is finished, unless the sender is resuming it on a new connection.
func nextStep(recent []spool.Recent, at uplink.Position, resuming bool, now time.Time) (_ uplink.Step, came time.Time, found bool) {
	recent = recent[firstFrom(recent, at.Second):]
	if len(recent) == 0 {
		return uplink.Step{}, came, false
	}
	second := recent[0]
	if second.Number != at.Second || (resuming || at.Step == 0) && ageOf(second, now) > uplink.Playable {
		second, found = freshStart(recent, now)
		if !found {
			return uplink.Step{}, came, false
		}
		at = uplink.Position{Second: second.Number}
	}
	switch {
	case at.Step == 0:
		return uplink.Step{At: at, Start: &second.Start, Made: second.Made, Part: second.Parts[0].Bytes}, second.Parts[0].Came, true
	case at.Step > 0 && at.Step < len(second.Parts):
		return uplink.Step{At: at, Part: second.Parts[at.Step].Bytes}, second.Parts[at.Step].Came, true
	case second.Whole:
		return uplink.Step{At: at}, second.Parts[len(second.Parts)-1].Came, true
	}
	return uplink.Step{}, came, false
}

// firstFrom returns the index of the first second with that number or a higher one, or else the list's length.
func firstFrom(recent []spool.Recent, number uint32) int {
	i, _ := slices.BinarySearchFunc(recent, number, func(r spool.Recent, number uint32) int { return int(int64(r.Number) - int64(number)) })
	return i
}

// ageOf counts from when the encoder gave a second. Passing over the seconds of an encoder that is itself late would gain nothing.
func ageOf(r spool.Recent, now time.Time) time.Duration { return now.Sub(r.Parts[0].Came) }

// freshStart returns the second at which to go on after a gap: the first keyframe within headStart, or else the last that is playable.
func freshStart(recent []spool.Recent, now time.Time) (start spool.Recent, found bool) {
	for _, r := range recent {
		if r.Start.Keyframe && ageOf(r, now) <= uplink.Playable && (!found || ageOf(start, now) > headStart) {
			start, found = r, true
		}
	}
	return start, found
}
