package sender

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/disk"
	"umbra/internal/base/health"
	"umbra/internal/base/wait"
)

const (
	// behindAfter is the lag from which the sender no longer counts as live.
	behindAfter = 2 * time.Second
	// encoderSilence is how long the encoder may give nothing, and still count as there.
	encoderSilence = 2 * time.Second
	// stuckAfter is how long the origin that acts may settle no second before the user is told.
	stuckAfter = 20 * time.Second
)

// State says what becomes of the encoder's pictures now.
type State string

// The states. The first that applies is shown.
const (
	Offline   State = "offline"    // no origin that acts answers
	NoEncoder State = "no-encoder" // no picture comes
	OffAir    State = "off-air"    // the broadcast has been ended
	Behind    State = "behind"     // the line does not keep up
	Reserve   State = "ready"      // another telescope is on air
	Live      State = "live"
)

// Status is the sender's state for its user.
type Status struct {
	Event string `json:"event"`
	State State  `json:"state"`
	// Origins counts those that answer.
	Origins int `json:"origins"`
	uplink.Backlog
	Warnings []health.Warning `json:"warnings"`
}

func backlogOf(s spool.Status) uplink.Backlog {
	return uplink.Backlog{Seconds: s.Seconds, Bytes: s.Bytes, Unsaved: s.Unsaved, Lost: s.Lost.Seconds}
}

// report tells the user the status each second, until ctx ends.
func (s *sender) report(ctx context.Context) {
	settled, movedAt := 0, time.Now()
	for wait.For(ctx, time.Second) {
		s.leftovers.Look()
		held, answering := s.spool.Status(), s.origins.answering()
		state := stateOf(answering, time.Since(held.GrewAt) < encoderSilence)
		if answered := held.Settled + held.Refused; answered > settled || held.Seconds == held.Refused || state == Offline {
			settled, movedAt = answered, time.Now()
		}
		s.health.RaiseIf(time.Since(movedAt) > stuckAfter, notArchiving)
		s.warn(held)
		s.cfg.OnStatus(Status{"status", state, len(answering), backlogOf(held), s.health.List()})
	}
}

func stateOf(answering []*connection, recording bool) State {
	for _, c := range answering {
		switch origin := c.state(); {
		case !origin.Acting:
		case !recording:
			return NoEncoder
		case origin.Ended:
			return OffAir
		case c.lag() > behindAfter:
			return Behind
		case !origin.Chosen:
			return Reserve
		default:
			return Live
		}
	}
	return Offline
}

var notArchiving = health.Warning{
	Code: "send-not-archived", Severity: health.Degraded,
	Text:   "The origin answers, but archives nothing, so every second stays on this disk.",
	Advice: "Look at the origin's console. The archive needs keepers on three different hosts. If the other origin is off, start it.",
}

func (s *sender) warn(held spool.Status) {
	obstacle := s.origins.obstacle()
	s.health.RaiseIf(obstacle != nil, health.Warning{
		Code: "send-refused", Severity: health.Critical,
		Text: fmt.Sprintf("An origin cannot be used: %v.", obstacle), Advice: "The recording goes on, and is kept.",
	})
	s.health.RaiseIf(held.Trouble != nil || held.Unsaved > 0 || held.Hangs, health.Warning{
		Code: "send-disk", Severity: health.Critical,
		Text:   fmt.Sprintf("The disk %s. Up to %d MiB of video waits in memory, and more is lost.", diskFault(held.Trouble), memoryBytes>>20),
		Advice: "Make room in " + s.cfg.Data + ", or check its drive.",
	})
	s.health.RaiseIf(held.Lost.Seconds > 0, health.Warning{
		Code: "send-lost", Severity: health.Critical, Text: fmt.Sprintf("This computer has lost %v.", held.Lost),
	})
	s.warnOfCrowding(held)
	s.health.RaiseIf(len(held.Aside) > 0, health.Warning{
		Code: "send-set-aside", Severity: health.Degraded, Text: "A recording stays here, because " + s.whyAside(held) + ".",
	})
}

func (s *sender) warnOfCrowding(held spool.Status) {
	s.health.RaiseIf(held.CrowdedOut.Seconds > 0, health.Warning{
		Code: "send-made-room", Severity: health.Degraded,
		Text:   fmt.Sprintf("The disk had no room to keep %v, which the origin did not want.", held.CrowdedOut),
		Advice: "To keep such video, make room in " + s.cfg.Data + ".",
	})
}

func diskFault(err error) string {
	switch {
	case err == nil:
		return "does not keep up"
	case disk.Full(err):
		return "is full"
	}
	return fmt.Sprintf("fails (%v)", err)
}

func (s *sender) whyAside(held spool.Status) string {
	var all []string
	for _, aside := range held.Aside {
		all = append(all, fmt.Sprintf("the video in %s %s", filepath.Join(s.cfg.Data, aside.Folder), aside.Why))
	}
	return strings.Join(all, "; ")
}

// verdict returns what is owed or lost at the exit, or nil.
func (s *sender) verdict(held spool.Status) error {
	var all []error
	if held.Lost.Seconds > 0 {
		all = append(all, fmt.Errorf("%v was lost here, because the disk was full or faulty; the archive has only what had reached an origin", held.Lost))
	}
	if s.unrecorded > 0 {
		all = append(all, fmt.Errorf("at least %.1f s of the encoder's video was never recorded: its packets were lost or damaged, or it was ahead of real time at the stop", s.unrecorded.Seconds()))
	}
	if held.Unconfirmed > 0 {
		all = append(all, fmt.Errorf("%d s of video is not wanted by one origin, but the other may have had it on air: run 'umbra send' again once the two have met, "+
			"or delete %s if that one is gone for good and nothing else is owed, and then run this again", held.Unconfirmed, filepath.Join(s.cfg.Data, spool.Folder)))
	}
	if owed := held.Seconds - held.Unconfirmed; owed > 0 {
		all = append(all, fmt.Errorf("%d s of video is not archived yet, and waits in %s: run 'umbra send' again to deliver it", owed, s.cfg.Data))
	}
	if held.Unscanned {
		all = append(all, fmt.Errorf("a drive was mounted at %s, and may have video that is owed, but it %s: run 'umbra send' again", s.cfg.Data, diskFault(held.Trouble)))
	}
	if len(held.Aside) > 0 {
		all = append(all, errors.New(s.whyAside(held)))
	}
	return errors.Join(all...)
}
