//go:build !js

package media

import "slices"

// Unless keyframes are whole seconds apart, many lie inside a chunk. After a gap the file could go on at one of those, but
// only a chunk that begins with a keyframe has the decoder's settings. They hold for all chunks back to the last break.

// maxWaiting bounds the chunks that wait for such settings.
const maxWaiting = 16

// givenChunk is one call of Export.Add or Export.Continue. after is the number in the call before.
type givenChunk struct {
	Content
	seq, after uint64
	continues  bool
}

// goesOn reports whether its pictures come directly after those of the call before, with the same settings.
func (c givenChunk) goesOn() bool { return !c.Break && (c.continues || c.seq == c.after+1) }

func (c givenChunk) firstKeyframe() int {
	return slices.IndexFunc(c.Video, func(f Frame) bool { return f.IDR })
}

// settleWaiting writes the chunks that have waited, from their first keyframe on. With no settings, it leaves them out.
func (e *Export) settleWaiting(settings *Settings) error {
	waiting := e.waiting
	e.waiting = nil
	if len(waiting) > 0 && settings != nil {
		first := &waiting[0]
		before := first.firstKeyframe()
		e.ledger.due += before
		e.ledger.omit(NoKeyframe, first.seq, before)
		first.Video, first.Settings, first.Follows, first.Break, first.continues = first.Video[before:], settings, 0, true, false
		first.Audio = slices.DeleteFunc(first.Audio, func(f Frame) bool { return f.DTS < first.Video[0].DTS })
	}
	for _, c := range waiting {
		if err := e.splice(c, false); err != nil {
			return err
		}
	}
	return nil
}
