package spool

// What the data folder holds. The spool reads that at the start, and again whenever a drive has been mounted at the folder's path.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"umbra/internal/base/disk"
	"umbra/internal/stream/sent"
)

// unscanned is Spool.folder until a scan has succeeded.
const unscanned = -1

// found is what the folder has of one tape.
type found struct {
	note  note
	sizes map[uint32]int64 // of the seconds' files, by number
	// unread says that the disk has failed to give the note, or the list of files.
	unread bool
}

// scan takes up the tapes in the folder that has the given number from Config.Folder. Only Open and the writer call it.
func (s *Spool) scan(folder int) error {
	s.mu.Lock()
	s.folder = unscanned
	s.mu.Unlock()
	names, err := s.cfg.FS.ReadDir(Folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	tapes := map[uint64]found{}
	for _, name := range names {
		if id, ok := TapeNamed(name); ok {
			if tapes[id], err = s.readTape(id); err != nil {
				return fmt.Errorf("%s: %w", tapeFolder(id), err)
			}
		}
	}
	card := s.cfg.Card()
	if now, err := s.cfg.Folder(); err != nil || now != folder {
		return cmp.Or(err, errUnscanned)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	owing := slices.ContainsFunc(s.tapes, func(t *tape) bool { return t.unread || t.aside != "" && Aside{Why: t.aside}.MayBeSent() })
	for _, id := range slices.Sorted(maps.Keys(tapes)) {
		if s.tapeOf(id) == nil {
			s.addTape(id, tapes[id])
		}
	}
	var more []*second
	for _, t := range s.tapes {
		t.written = tapes[t.id].note.encode()
		owing = s.noteAbsent(t, tapes[t.id]) || owing
		more = append(more, s.takeUp(t, tapes[t.id])...)
	}
	s.owed, s.folder = append(more, s.owed...), folder
	s.changeCard(card, owing, s.writer == nil)
	s.claimTapes()
	return nil
}

func (s *Spool) readTape(id uint64) (f found, _ error) {
	names, err := s.cfg.FS.ReadDir(tapeFolder(id))
	if slices.Contains(names, noteName) {
		f.note, err = readNote(s.cfg.FS, id)
	}
	if errors.Is(err, disk.ErrVersion) {
		return f, err
	}
	f.sizes, f.unread = map[uint32]int64{}, err != nil
	empty := true
	for _, name := range names {
		bare, putBack := strings.CutSuffix(name, leftOutSuffix) // by the user, from LeftOutFolder
		number, ok := secondNamed(bare)
		if !ok {
			continue
		}
		file := secondFile(sent.ID{Tape: id, Number: number})
		if putBack {
			if err := s.cfg.FS.Rename(file+leftOutSuffix, file); err != nil {
				return f, err
			}
		}
		f.sizes[number], _ = s.cfg.FS.Size(file) // it is only shown, and reading the file reports any fault
		if f.note.Given == "" {                  // the note is lost
			second, err := readSecond(s.cfg.FS, file)
			f.note.Given, empty = second.Given, empty && err == nil && len(second.chunk) == 0
		}
	}
	if empty { // a tape with no picture may be anybody's
		f.note.Given = cmp.Or(f.note.Given, s.cfg.Given)
	}
	return f, nil
}

// addTape takes the note of an earlier start. The caller holds mu.
func (s *Spool) addTape(id uint64, f found) {
	n := f.note
	if n.Followed == 0 {
		n.Followed = s.started
		if s.isOfThisBoot(n) {
			n.Followed = s.started.Add(n.Boot.At.Sub(s.cfg.Boot.At))
		}
	}
	s.tapes, s.lost = append(s.tapes, &tape{id: id, note: n, unread: f.unread}), s.lost.plus(n.Missing)
}

// takeUp returns the seconds that are new to the spool. The caller holds mu.
func (s *Spool) takeUp(t *tape, f found) (more []*second) {
	for _, number := range slices.Sorted(maps.Keys(f.sizes)) {
		if !t.known.has(number) || t.elsewhere.has(number) {
			t.known, t.elsewhere, t.last = t.known.with(number), t.elsewhere.without(number), max(t.last, number)
			more = append(more, &second{ID: sent.ID{Tape: t.id, Number: number}, tape: t, size: f.sizes[number], saved: true})
		}
	}
	return more
}

// noteAbsent accounts for the seconds that are owed and have no file here. If this folder's note says that it had one, the second is lost.
// Otherwise it is in the folder that was at this path before, and the result is true. The caller holds mu.
func (s *Spool) noteAbsent(t *tape, f found) (elsewhere bool) {
	for _, c := range slices.Clone(s.owed) {
		switch _, here := f.sizes[c.Number]; {
		case c.tape != t || !c.saved || here:
		case c.parts != nil:
			t.note.Saved = t.note.Saved.without(c.Number)
			s.saveAgain(c)
		case f.note.Saved.has(c.Number):
			s.lose(c)
		default:
			t.elsewhere, t.note.Saved = t.elsewhere.with(c.Number), t.note.Saved.without(c.Number)
			c.state, s.owed, elsewhere = gone, without(s.owed, c), true
		}
	}
	for _, r := range f.note.Saved {
		for number := r[0]; number <= r[1] && number != 0; number++ {
			if _, here := f.sizes[number]; !here && !t.known.has(number) {
				t.known, t.note.Saved = t.known.with(number), t.note.Saved.without(number)
				s.countLoss(new(second))
			}
		}
	}
	return elsewhere
}
