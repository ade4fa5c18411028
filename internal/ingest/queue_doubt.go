package ingest

// What is left of an encoder's queue when the look at it is over. Its pictures go on at once, but until they are seen to come
// as they are made, each says how much older it may be. Viewers count that as lag, and the Sink publishes none that may be from off air.

import (
	"time"

	"umbra/internal/stream/slicer"
)

// queuedPicture is what the queue says of the picture that is being taken in.
type queuedPicture struct {
	// latest is when it was made at the latest. It is zero unless the picture waited for its date.
	latest time.Time
	// doubt is how much sooner it may have been made than that, or else than it arrived.
	doubt time.Duration
	// behind is how much newer video has arrived already.
	behind time.Duration
}

// seemsUndrained reports whether the last pictures of a look were still gaining, or waiting for the line.
func (q *queue) seemsUndrained(why lookEnd) bool {
	n := len(q.pictures)
	if n < 2 {
		return false
	}
	gain := func(i int) time.Duration { return q.pictures[i].lead - q.pictures[i-1].lead }
	if step := gain(n-1) + q.pictures[n-1].at.Sub(q.pictures[n-2].at); step >= leastRest {
		// A slow camera is silent by nature, and its first picture has usually waited for the connection.
		return why != fellSilent && n > 2 && gain(n-1) > leastGain && gain(n-2) > leastGain
	}
	return q.gainedWithin(2*calmFor, q.pictures[n-1].at) || q.lead.most-q.lead.now > leastHold || q.pacer() == pacedByBytes
}

func (q *queue) gainedWithin(span time.Duration, of time.Time) bool {
	return q.lead.rise.longest > 0 && of.Sub(q.lead.rise.grewAt) < span
}

// isLevel reports whether the pictures have come on time for levelFor. A lead also stops growing when the line stalls, or is too slow.
func (q *queue) isLevel(now time.Time) bool {
	return now.Sub(q.lead.rise.grewAt) >= levelFor && now.Sub(q.lateAt) >= levelFor && q.pacer() != pacedByBytes
}

// keepsOwnPace reports whether a source that gains a little is a camera with a fast clock, whose pictures come as they are made.
// A queue comes as fast as the line carries it, and so small pictures sooner than large ones. If all are of one size, nothing tells
// the two apart. An encoder whose very first picture came at that pace is then taken for a camera.
func (q *queue) keepsOwnPace() bool {
	if !q.beganCalm || q.hasGainedSinceLook() || q.arrivals.span() < lookFor {
		return false
	}
	pacer := q.pacer()
	return pacer == pacedByTimestamps || pacer == pacerUnknown && !q.wasRunning
}

// settleQueue is called once the queue is seen to be gone. If its pictures are being held, they are let catch up.
func (s *session) settleQueue() {
	q := &s.queue
	if q.mayHaveMore() && q.lead.most > maxAhead+harmlessHold && s.turn.held.Load() && !q.ahead && s.bytes.came.unread == 0 {
		s.pace.due = s.pace.due.Add(-time.Since(s.bytes.came.at))
	}
	q.settled = true
}

func (q *queue) hasGainedSinceLook() bool { return q.lead.most-q.level > leastHold }

// mayHaveMore reports whether an unknown part of the queue is still with the encoder.
func (q *queue) mayHaveMore() bool {
	return !q.settled && !q.known && (q.undrained || q.hasGainedSinceLook())
}

// says takes the lead at a picture.
func (q *queue) says(at lead) (p queuedPicture) {
	known, possible := max(0, at.now), q.found
	if q.dated {
		known = max(known, q.found)
	}
	if q.mayHaveMore() {
		possible = max(possible, maxQueued)
	} else if !q.replaying {
		return p
	}
	p.doubt = max(0, possible-known)
	if q.dated && q.replaying {
		p.latest, p.behind = q.lead.began.Add(at.video-q.found), q.lead.video-at.video
	}
	return p
}

// waitedInQueue reports whether a queue explains why the picture that is being taken in is late.
// unseen is how much of that the video behind it does not account for.
func (s *session) waitedInQueue(unseen time.Duration) bool {
	q := &s.queue
	if s.queued.behind > 0 && unseen <= slicer.UsualDelay {
		return true
	}
	return !q.settled && q.gainedWithin(levelFor, s.bytes.came.at) && (!q.beganCalm || q.lead.rise.longest > q.found)
}

// noteLateness takes the date of the picture that is being taken in, and ends the doubt if that is due. It returns how much older the picture may be all the same.
// A connection that falls behind before it was ever seen on time may have begun with a queue, which its line will never bring.
// The caller holds in.mu.
func (s *session) noteLateness(made time.Time, burst time.Duration) (doubt time.Duration) {
	q, came := &s.queue, s.bytes.came.at
	if q.settled || q.replaying {
		return 0
	}
	late := came.Sub(made) > leastHold+max(burst, s.exposure().Duration())
	if late {
		q.lateAt = came
	}
	if q.isLevel(came) || q.keepsOwnPace() {
		s.settleQueue()
	} else if late && !q.known && !q.mayHaveMore() && (!q.beganCalm || q.pacer() == pacedByBytes) {
		return maxQueued
	}
	return 0
}
