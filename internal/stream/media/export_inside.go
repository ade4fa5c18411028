//go:build !js

package media

// This file has how an Export holds chunks back until it has the settings that FromKeyframe needs.

// givenChunk is one call of Export.Add or Export.Continue. after is the number in the call before.
type givenChunk struct {
	Content
	seq, after uint64
	continues  bool
}

// goesOn reports whether its pictures come directly after those of the call before, with the same settings.
func (c givenChunk) goesOn() bool { return !c.Break && (c.continues || c.seq == c.after+1) }

// settleWaiting writes the chunks that have waited, from their first keyframe on. With no settings, it leaves them out.
func (e *Export) settleWaiting(settings *Settings) error {
	waiting := e.waiting
	e.waiting = nil
	if len(waiting) > 0 && settings != nil {
		first := &waiting[0]
		before := first.FirstKeyframe()
		e.ledger.due += before
		e.ledger.omit(NoKeyframe, first.seq, before)
		first.Content, first.continues = first.FromKeyframe(settings), false
	}
	for _, c := range waiting {
		if err := e.splice(c, false); err != nil {
			return err
		}
	}
	return nil
}
