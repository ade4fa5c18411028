package scenario

import (
	"slices"
	"strconv"
	"strings"
)

// Fault is one thing that breaks, perhaps again and again.
type Fault struct {
	At     Range   `toml:"at_s"`
	On     string  `toml:"on,omitempty"` // an event that sets it off, in place of At
	Do     Action  `toml:"do"`
	Who    Who     `toml:"who"`
	Count  int     `toml:"count,omitempty"`
	Share  float64 `toml:"share,omitempty"`
	With   float64 `toml:"with,omitempty"`    // the share of the viewers that a partition puts on its victims' side
	For    Range   `toml:"for_s,omitempty"`   // zero: never undone
	Every  Range   `toml:"every_s,omitempty"` // zero: once
	Mbps   Range   `toml:"mbps,omitempty"`
	MB     Range   `toml:"mb,omitempty"`
	Offset Range   `toml:"offset_s,omitempty"`
}

// OnLargeFile is the event that a file of several shelves is called archived.
const OnLargeFile = "large-file"

// Action is a fault's `do`.
type Action string

// The actions. docs/scenarios.md says what each does.
const (
	Quit      Action = "quit"
	Kill      Action = "kill"
	Vanish    Action = "vanish"
	Wipe      Action = "wipe"
	Rollback  Action = "rollback"
	Lock      Action = "lock"
	Pause     Action = "pause"
	Starve    Action = "starve"
	Slow      Action = "slow"
	Mobile    Action = "mobile"
	Partition Action = "partition"
	Mute      Action = "mute"
	Throttle  Action = "throttle"
	Compete   Action = "compete"
	Download  Action = "download"
	Readdress Action = "readdress"
	Skew      Action = "skew"
	Rot       Action = "rot"
	Fill      Action = "fill"
	Retire    Action = "retire"
	Pledge    Action = "pledge"
	End       Action = "end"
	Tamper    Action = "tamper"
	Withhold  Action = "withhold"
	Boast     Action = "boast"
	Squat     Action = "squat"
	Relabel   Action = "relabel"
	Mislead   Action = "mislead"
	Ignore    Action = "ignore"
	Delay     Action = "delay"
	Discard   Action = "discard"
)

// Stops end a process, which can be started again; Controls are what a keeper's owner does; Misbehaviours make
// a peer dishonest; Actions lists all.
var (
	Stops         = []Action{Quit, Kill, Vanish, Wipe, Rollback}
	Controls      = []Action{Retire, Pledge}
	Misbehaviours = []Action{Tamper, Withhold, Boast, Squat, Mislead, Ignore, Delay, Relabel, Discard}
	Actions       = slices.Concat(Stops, []Action{Lock, Pause, Starve, Slow, Mobile, Partition, Mute, Throttle, Compete, Download, Readdress, Skew, Rot, Fill, End}, Controls, Misbehaviours)
)

// Who selects a fault's victims: a kind, and for some kinds an argument after a colon.
type Who string

// The kinds of Who.
const (
	WhoOrigin         Who = "origin"
	WhoBackup         Who = "backup"
	WhoRandom         Who = "random"
	WhoDepth          Who = "depth"
	WhoLargestSubtree Who = "largest-subtree"
	WhoStrongest      Who = "strongest"
	WhoCrowd          Who = "crowd"
	WhoHolders        Who = "holders"
	WhoMachine        Who = "machine"
	WhoSite           Who = "site"
)

// Kind drops the argument.
func (w Who) Kind() Who {
	kind, _, _ := strings.Cut(string(w), ":")
	return Who(kind)
}

// Crowd is the NAME of crowd:NAME.
func (w Who) Crowd() string { return strings.TrimPrefix(string(w), "crowd:") }

// IsPlace reports whether w names a machine or a site.
func (w Who) IsPlace() bool { return w.Kind() == WhoMachine || w.Kind() == WhoSite }

// IsOrigin reports whether w names the origin or the backup origin.
func (w Who) IsOrigin() bool { return w == WhoOrigin || w == WhoBackup }

// Site is the NAME of site:NAME.
func (w Who) Site() string { return strings.TrimPrefix(string(w), "site:") }

// Machine is the N of machine:N, or -1 if that is no number.
func (w Who) Machine() int {
	n, err := strconv.Atoi(strings.TrimPrefix(string(w), "machine:"))
	if err != nil {
		return -1
	}
	return n
}

// Depth is the N of depth:N, or 0 if that is no number.
func (w Who) Depth() int {
	n, _ := strconv.Atoi(strings.TrimPrefix(string(w), "depth:"))
	return n
}
