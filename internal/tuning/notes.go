package tuning

import "time"

// The operator's notes, for viewers that get no stream.
const (
	// Such a viewer asks an entry peer every AskNotesEvery whether the notes have changed. That costs each of them 2 kbps.
	AskNotesEvery = 250 * time.Millisecond
	// It turns to another peer after NotesPatience without an answer, and in any case after NotesSourceLasts, so that no peer can keep the notes from it for longer.
	NotesPatience    = time.Second
	NotesSourceLasts = 30 * time.Second
	// It goes on for NotesOverlap after it has got a place, because its stream may begin just after a change, which is repeated only 2 s later.
	NotesOverlap = 3 * time.Second
	// A peer spends NotesShare of its upload on the answers. When the notes change, all who ask it fetch them at once, so it allows a burst of NotesBurst.
	NotesShare = 0.03
	NotesBurst = 2 * time.Second
)
