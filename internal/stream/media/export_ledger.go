//go:build !js

package media

import (
	"slices"
	"time"
)

// Reason says why an Export has left pictures out.
type Reason int

// The reasons.
const (
	// NoVideo is for opaque chunks.
	NoVideo Reason = iota
	// NoKeyframe is for chunks that depend on pictures which the file lacks.
	NoKeyframe
	// Leading is for the few pictures of an open GOP that depend on those before its keyframe, which the file lacks.
	Leading
	// OutOfOrder is for chunks that go on from pictures which the file has, but were given after others had followed those.
	OutOfOrder
)

// An Omission names chunks, and counts their pictures that are not in the file.
type Omission struct {
	Reason   Reason
	From, To uint64
	Frames   int
}

// ledger follows each picture that an Export is given.
type ledger struct {
	due       int // the pictures that the file must have
	omissions []Omission
	brokenOff []brokenOff
}

// brokenOff is the last chunk before a break, and what had been decoded after it.
type brokenOff struct {
	seq     uint64
	span    time.Duration
	decoded Lineage
}

// MayFollow reports whether, by their places in the source, chunk next may have the pictures that come directly after those of chunk last, which lasts for span.
type MayFollow func(last, next uint64, span time.Duration) bool

func (l *ledger) omit(reason Reason, seq uint64, frames int) {
	l.due -= frames
	if n := len(l.omissions) - 1; n >= 0 && l.omissions[n].Reason == reason && l.omissions[n].To+1 == seq {
		l.omissions[n].To = seq
		l.omissions[n].Frames += frames
		return
	}
	l.omissions = append(l.omissions, Omission{reason, seq, seq, frames})
}

// whySkipped goes by the places too, since a title card has the same pictures again and again.
func (e *Export) whySkipped(c givenChunk) Reason {
	lineage := c.Follows
	for _, f := range c.Video {
		goesOn := func(b brokenOff) bool {
			return b.decoded == lineage && (e.MayFollow == nil || e.MayFollow(b.seq, c.seq, b.span))
		}
		if c.Follows != 0 && slices.ContainsFunc(e.ledger.brokenOff, goesOn) {
			return OutOfOrder
		}
		lineage = lineage.After(f)
	}
	return NoKeyframe
}

// Omissions names the pictures that were given and are not in the file. One that two chunks both had is in it once.
func (e *Export) Omissions() []Omission { return e.ledger.omissions }
