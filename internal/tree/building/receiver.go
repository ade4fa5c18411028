package building

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// Receiver is the part of a node that gets one picture. It reports to the Screen, and follows its Guide.
type Receiver interface {
	Reception(now unit.Instant) Reception
}

// Reception is how one picture is reaching a screen.
type Reception struct {
	Wanted   bool          // the screen has the picture or is trying to get it
	Depends  bool          // the screen has been watching, and needs this picture in place of the other
	Played   bool          // the screen has shown a second of it
	Flowing  bool          // the screen could pass it on
	Tip      unit.Instant  // when its newest slice was signed, or zero
	Late     bool          // it trails the origin by more than it should
	Spent    time.Duration // of its time in hand
	Busy     bool          // the screen's own processor holds it up
	HasSmall bool          // the broadcast has a small picture

	Parent  identity.ID // the present one, or the one that has just failed; zero if none
	Indoors bool        // the parent is a neighbour
	Healthy bool        // the parent keeps up, or is catching up
	Silent  bool        // nothing comes from the parent
	Forged  int         // slices that have failed verification so far

	Strained bool      // the picture comes through a queue, or with heavy loss
	Choked   bool      // it comes too slowly as well
	Fitted   bool      // it has come fast enough for a while
	SlowLine bool      // the line has proved too slow for it
	Unproven bool      // goes with SlowLine: its sender or its computer may be the cause
	Downlink unit.Rate // what the line has carried when it was full, or zero

	Relays     bool           // the screen has children outside
	Introducer netip.AddrPort // an open peer that can reach the screen, or zero
}

// Guide tells a Receiver where to get its picture. The zero value leaves that to the tree outside.
type Guide struct {
	Feeder identity.ID // the neighbour to take it from, or zero if none has it

	Pause  bool // the screen may find a place outside, but must not take it yet
	StayIn bool // it must not look outside at all
	Barred bool // it must give up its place there too, because the line has no room

	Member bool // the screen is below a head, which alone relays over the line
	Heir   bool // it should keep a standby outside
	Shared bool // the head gets this picture, so a feed of the screen's own only competes with that

	// These are as in a Reception, from whichever screen was last the head.
	SlowLine bool
	Unproven bool
	Downlink unit.Rate
}
