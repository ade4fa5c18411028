package chunk

import (
	"bytes"
	"slices"
)

// JoinNotes returns the payload of a slice of notes: one line for the audience, and what only an origin that has lost its disk reads.
func JoinNotes(shown, forOrigin []byte) []byte {
	if len(forOrigin) == 0 {
		return shown
	}
	return slices.Concat(shown, []byte("\n"), forOrigin)
}

// SplitNotes undoes JoinNotes.
func SplitNotes(payload []byte) (shown, forOrigin []byte) {
	shown, forOrigin, _ = bytes.Cut(payload, []byte("\n"))
	return shown, forOrigin
}
