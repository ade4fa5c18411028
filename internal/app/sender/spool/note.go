package spool

// A tape's note. Its file is its magic and one record with no kind.

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
)

const (
	noteMagic = "UMBT\x00\x00\x00\x01" // and the format's version
	noteName  = "note"
	// noteBytes is the size of every note. It is one sector, which is overwritten in place, so that a full disk still takes it.
	noteBytes = 512
)

func noteFile(tape uint64) string { return tapeFolder(tape) + "/" + noteName }

// note describes a tape.
type note struct {
	// Owner is nil until an origin has let in a sender with the tape's link and key.
	Owner *Owner `cbor:"1,keyasint,omitempty"`
	// Ahead is how far the broadcast's time was ahead of the tape's clock, or nil if the two never met.
	Ahead *time.Duration `cbor:"2,keyasint"`
	// Missing is the seconds that are owed and not on the disk, and that no exit has reported.
	Missing Loss `cbor:"3,keyasint"`
	Boot    Boot `cbor:"4,keyasint"`
	// Given is its sender's Config.Given.
	Given string `cbor:"5,keyasint"`
	// ResetAfter is the last second that may be from before the broadcast's time was set, or zero.
	ResetAfter uint32 `cbor:"6,keyasint"`
	// FormerAhead takes the place of Ahead up to that second.
	FormerAhead time.Duration `cbor:"7,keyasint"`
	// CheckedFrom is when the origin had started since which it has met each of the broadcast's clocks, on the tape's clock.
	// Before that the broadcast may have had another time.
	CheckedFrom unit.Instant `cbor:"8,keyasint"`
	// CheckedBy is the last origin's process whose time was compared with the tape's clock.
	CheckedBy uint64 `cbor:"9,keyasint"`
	// Broadcast is its sender's Config.Broadcast, until it has an Owner.
	Broadcast string `cbor:"10,keyasint,omitempty"`
	// Saved is the seconds that are owed and whose files were whole. One is entered after its file is synced, and taken out before its file goes.
	// So if one of these has no file, it is lost.
	Saved numbers `cbor:"11,keyasint,omitempty"`
	// Followed is when the next sender started in this folder, on the tape's clock, or zero.
	Followed unit.Instant `cbor:"12,keyasint,omitempty"`
	// Clocks is that of the last Comparison.
	Clocks [2]uint64 `cbor:"13,keyasint"`
	// FormerClock names the clock of FormerAhead.
	FormerClock uint64 `cbor:"14,keyasint,omitempty"`
	// Card is the Config.Card of the folder in which this part of the tape was recorded. Emptied has earlier ones, on which it left nothing.
	Card    uint64 `cbor:"15,keyasint,omitempty"`
	Emptied []stay `cbor:"16,keyasint,omitempty"`
	// ChangedAfter is ResetAfter for a new clock that has about the same time, so that it puts no date in doubt.
	ChangedAfter uint32 `cbor:"17,keyasint,omitempty"`
}

// formerUntil returns the last second that FormerClock dates, or zero.
func (n *note) formerUntil() uint32 { return max(n.ResetAfter, n.ChangedAfter) }

// encode leaves out the shortest runs of Saved if the sector has no room for all. It has room for over twenty.
func (n note) encode() []byte {
	for {
		file := appendRecord([]byte(noteMagic), nil, codec.Encode(n))
		if len(file) <= noteBytes || len(n.Saved) == 0 {
			return append(file, make([]byte, max(0, noteBytes-len(file)))...)
		}
		n.Saved = n.Saved.longest(min(len(n.Saved)-1, noteBytes/8))
	}
}

// readNote returns an empty note in place of a damaged one.
func readNote(fsys disk.FS, tape uint64) (n note, err error) {
	file, err := disk.ReadFile(fsys, noteFile(tape), maxFileBytes)
	if err := cmp.Or(err, disk.CheckVersion(file, noteMagic)); err != nil {
		return n, err
	}
	if value, _, whole := cutRecord(file[min(len(noteMagic), len(file)):], 0); whole {
		err = codec.Decode(value, &n)
	}
	return n, err
}

// numbers is a set of seconds, as runs in rising order. Its methods never change it, so copies of a note may share it.
type numbers []run

// run is the first number and the last.
type run [2]uint32

func (set numbers) has(n uint32) bool {
	return slices.ContainsFunc(set, func(r run) bool { return r[0] <= n && n <= r[1] })
}

func (set numbers) with(n uint32) (joined numbers) {
	for _, r := range append(set.without(n), run{n, n}).sorted() {
		if last := len(joined) - 1; last >= 0 && joined[last][1]+1 == r[0] {
			joined[last][1] = r[1]
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

func (set numbers) without(n uint32) (rest numbers) {
	for _, r := range set {
		if r[0] < n {
			rest = append(rest, run{r[0], min(r[1], n-1)})
		}
		if r[1] > n {
			rest = append(rest, run{max(r[0], n+1), r[1]})
		}
	}
	return rest
}

func (set numbers) sorted() numbers {
	return slices.SortedFunc(slices.Values(set), func(a, b run) int { return cmp.Compare(a[0], b[0]) })
}

func (set numbers) longest(runs int) numbers {
	byLength := slices.SortedStableFunc(slices.Values(set), func(a, b run) int { return cmp.Compare(b[1]-b[0], a[1]-a[0]) })
	return numbers(byLength[:runs]).sorted()
}
