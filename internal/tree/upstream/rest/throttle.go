package rest

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// Some firewalls hold UDP to a low rate, and let TCP pass. They drop what is too much, where a slow line queues it.
// But so do some carriers, with all traffic. And a viewer on TCP needs an open relay, whose slots are the scarcest.
// So it tries TCP only while those have room, and goes back unless that brings the full picture.

const (
	// throttledTries is how many tries in a row must have ended in that way.
	throttledTries = 2
	// tcpTrial is how long TCP has to bring the full picture. It allows for a rest, and for a few seconds of the stream.
	tcpTrial = 25 * time.Second
	// tcpPause is how long the viewer waits after TCP has done no better.
	tcpPause = 30 * time.Minute
)

// throttle is the viewer's suspicion that only its UDP is slow.
type throttle struct {
	tries      int
	trialUntil unit.Instant // zero unless TCP is being tried
	notBefore  unit.Instant
}

// suspectThrottle runs when the viewer gives the full picture up, and reports whether it now tries TCP.
func (r *Rest) suspectThrottle(now unit.Instant) bool {
	t, n := &r.throttle, r.Node
	if t.tries++; !r.Line.Shortfall.Policed() || n.Conns.NAT.Traits().OverTCP {
		t.tries = 0
	}
	if t.tries < throttledTries || now < t.notBefore || n.Conns.Detourer == nil || n.Position.Short.Has(wire.StrictIPv4) {
		return false
	}
	*t = throttle{trialUntil: now.Add(tcpTrial), notBefore: now.Add(tcpPause)}
	n.Conns.Detourer.AvoidUDP()
	return true
}

// judgeTCP ends the trial.
func (r *Rest) judgeTCP(now unit.Instant) {
	switch t := &r.throttle; {
	case t.trialUntil == 0:
	case r.Parent.Link != nil && !r.Line.Shortfall.TooSlow:
		*t = throttle{} // when the carrier tries UDP again, the viewer may turn to TCP again
	case now >= t.trialUntil:
		t.trialUntil = 0
		r.Node.Conns.Detourer.ResumeUDP()
	}
}
