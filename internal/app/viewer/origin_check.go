package viewer

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/net/invite"
	"umbra/internal/net/ownline"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

const (
	// maxSilence is how long the origin may stay silent before the user is told.
	maxSilence = 3 * time.Second
	// firstLookupTime is how long the start waits for the link's names.
	firstLookupTime = 3 * time.Second
	// Names are looked up again less often as the silence goes on: a keeper may see years of it.
	firstLookup, lastLookup = 5 * time.Second, 5 * time.Minute
	noOriginCode            = "no-origin"
	udpBlockedCode          = "udp-blocked"
)

var outdated = health.Warning{
	Code: "outdated", Severity: health.Critical,
	Text:   "The broadcast uses another version of umbra, so this one cannot take part.",
	Advice: "Upgrade to the version that its organisers name, and start it with the same command. Your data folder keeps working.",
}

func (v *viewer) witness() (proof *chunk.Proof) {
	v.Peer.DoViewer(func(node *tree.Viewer, _ unit.Instant) { proof = node.Witness() })
	return proof
}

// originCheck watches whether the origin can be reached, and says why not.
type originCheck struct {
	*viewer
	origins   []netip.AddrPort
	lookupErr error
	lookedUp  time.Time
	received  uint64    // datagrams, at the last check
	heard     time.Time // when that count last rose; zero if never
}

func (v *viewer) watchOrigin(origins []netip.AddrPort, lookupErr error) {
	if len(v.Link.Origins) == 0 {
		v.Health.RaiseIf(!v.cfg.Headless || v.cfg.Relay, health.Warning{
			Code: noOriginCode, Severity: health.Notice,
			Text: "This link leads only to the archive, so there is no live picture.",
		})
		return
	}
	c := &originCheck{viewer: v, origins: origins, lookupErr: lookupErr}
	if len(origins) > 0 {
		c.lookedUp = time.Now()
	}
	v.EachSecond(c.check)
}

func (c *originCheck) check(ctx context.Context, s peer.Status) {
	if s.State == peer.Resting {
		c.Health.Clear(noOriginCode)
		c.Health.Clear(udpBlockedCode)
		return
	}
	if s.Datagrams.Received > c.received {
		c.received, c.heard = s.Datagrams.Received, time.Now()
	}
	// After the end the origin is expected to be switched off.
	answers := s.Unanswered < maxSilence && len(c.origins) > 0
	c.Health.RaiseIf(s.Outdated, outdated)
	recalled := !answers && c.sawEnd
	if recalled {
		c.sawEnd = false
		c.Peer.DoViewer((*tree.Viewer).RecallEnd)
	}
	if answers || recalled || s.State == playout.Ended {
		c.Health.Clear(noOriginCode)
		c.Health.Clear(udpBlockedCode)
	} else {
		c.warn(c.observe(s).explain())
	}

	// The origin may have moved, and its name with it.
	if !answers && time.Since(c.lookedUp) >= min(max(s.Unanswered/10, firstLookup), lastLookup) {
		var found []netip.AddrPort
		found, c.lookupErr = invite.Resolve(ctx, c.Link.Origins)
		c.lookedUp = time.Now()
		if len(found) > 0 {
			c.origins = found
		}
		line := ownline.Name(c.Link.Key, c.origins) // or this computer has moved
		c.Peer.DoViewer(func(node *tree.Viewer, _ unit.Instant) { node.SetLine(line) })
		c.Peer.Do(func(bothPictures tree.Node, _ unit.Instant) { bothPictures.SetOrigins(c.shelter.Origins(c.origins)) })
	}
}

func (c *originCheck) warn(w health.Warning) {
	for _, code := range []string{noOriginCode, udpBlockedCode} {
		if code != w.Code {
			c.Health.Clear(code)
		}
	}
	c.Health.Raise(w)
}

// silence is what is known while the origin does not answer.
type silence struct {
	origin       netip.AddrPort // invalid if its name could not be looked up
	misled       bool           // its name leads to this computer
	lookupErr    error
	sendErr      error
	everHeard    bool // something has come in over UDP since this peer started
	othersAnswer bool
	keeperOnly   bool
}

func (c *originCheck) observe(s peer.Status) silence {
	facts := silence{
		lookupErr: c.lookupErr, sendErr: s.SendFailure, keeperOnly: c.cfg.Headless && !c.cfg.Relay,
		everHeard: !c.heard.IsZero(), othersAnswer: time.Since(c.heard) < maxSilence,
	}
	if len(c.origins) > 0 {
		facts.origin = c.origins[0]
		facts.misled = facts.origin.Addr().IsLoopback() && !c.Link.Loopback().IsValid() && !slices.Contains(c.Link.Origins, invite.AddressOf(facts.origin))
	}
	// The archive's traffic is UDP too, but is not among the counted datagrams.
	if a := c.keeper.Status(); a.Keeper != nil && (a.Keeper.Reachable || a.Keeper.Shelves > 0 || a.Keepers > 1) {
		facts.everHeard = true
	}
	return facts
}

// explain words the warning. It blames a firewall only if no datagram has ever arrived.
func (s silence) explain() health.Warning {
	w := health.Warning{Code: noOriginCode, Severity: health.Notice}
	switch {
	case !s.origin.IsValid():
		w.Severity = health.Critical
		w.Text = fmt.Sprintf("The origin's name cannot be looked up: %v.", s.lookupErr)
		w.Advice = "Check the link and the network. umbra keeps trying."
	case s.misled:
		w.Severity = health.Critical
		w.Text = fmt.Sprintf("The origin's name leads to this computer (%v), where nothing answers. A DNS filter may be blocking it.", s.origin.Addr())
		w.Advice = "Allow the name in the filter, or use another network. umbra keeps trying."
	case !s.everHeard && !s.othersAnswer:
		w.Code, w.Severity = udpBlockedCode, health.Critical
		w.Text = fmt.Sprintf("Nothing comes back from %v over UDP. The broadcast may be over or not yet started, or a firewall may be in the way.", s.origin)
		w.Advice = "umbra keeps trying. If others can watch, allow UDP in the firewall or use another network."
	case s.keeperOnly:
		w.Text = "The origin does not answer, which is normal after a broadcast. A keeper works without it."
	case s.othersAnswer:
		w.Text = "The origin does not answer, though other peers do. umbra keeps trying."
	default:
		w.Severity = health.Degraded
		w.Text = "The origin does not answer now. It was switched off, or its connection or yours is down."
		w.Advice = "If web sites open, the fault is not at your end. umbra keeps trying."
	}
	if s.keeperOnly {
		w.Severity = health.Notice // a keeper is meant to outlive the origin
	}
	if s.sendErr != nil && !s.othersAnswer {
		w.Text += fmt.Sprintf(" This computer refused to send: %v.", s.sendErr)
	}
	return w
}
