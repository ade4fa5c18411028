package store

import (
	"fmt"
	"os"
)

// A half's label lies in the file that it describes, and may be what is damaged. So an empty file in notesDir says the
// same with its name. A note that is lost costs nothing while the label is sound, so none is synced.
const (
	notesDir   = "halves"
	noteFormat = "%x-%x-%d-%d" // the half, the whole shelf, the half's kind and the whole's size
)

func noteName(id ID, h HeldHalf) string {
	return notesDir + "/" + fmt.Sprintf(noteFormat, id[:], h.Whole[:], h.Kind, h.WholeSize)
}

func (s *Store) writeNote(id ID, h HeldHalf) {
	s.fs.Mkdir(notesDir)
	if f, err := s.fs.OpenFile(noteName(id, h), os.O_WRONLY|os.O_CREATE); err == nil {
		f.Close()
	}
}

// readNotes returns those of the files that are here, and removes the others.
func (s *Store) readNotes() map[ID]HeldHalf {
	notes := map[ID]HeldHalf{}
	names, _ := s.fs.ReadDir(notesDir)
	for _, name := range names {
		var id, whole []byte
		var h HeldHalf
		if _, err := fmt.Sscanf(name, noteFormat, &id, &whole, &h.Kind, &h.WholeSize); err != nil || len(id) != len(ID{}) || len(whole) != len(ID{}) || h.Kind >= HalfKinds {
			continue
		}
		if _, here := s.fileBytes(ID(id)); here {
			h.Whole = ID(whole)
			notes[ID(id)] = h
		} else {
			s.fs.Remove(notesDir + "/" + name)
		}
	}
	return notes
}
