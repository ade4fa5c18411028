package spool

// The seconds that were not wanted. They stay until the user deletes them, or the drive runs short of room.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

const (
	// LeftOutFolder, in a data folder, has a folder for each tape. One that is copied back to Folder is offered again.
	LeftOutFolder = "not-wanted"
	leftOutSuffix = ".mp4"
)

func leftOutHome(tape uint64) string { return LeftOutFolder + "/" + tapeName(tape) }

func leftOutFile(id sent.ID) string {
	return leftOutHome(id.Tape) + "/" + secondName(id.Number) + leftOutSuffix
}

// leaveOut is the chore that moves a second's file, or copies it if the second is doubted. One that fails to move stays on its tape.
func (w *writer) leaveOut(c *second) {
	w.mu.Lock()
	n, stays := c.tape.note, c.state == doubted
	w.mu.Unlock()
	err := w.prepareLeftOut(c.Tape, n)
	if err == nil {
		err = moveOut(w.cfg.FS, c.ID, stays)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		w.leftOut++
	} else if !stays {
		w.unmoved = append(w.unmoved, c)
	}
}

// prepareLeftOut makes a tape's folder in LeftOutFolder. It adds a note if there is room, with which the seconds keep their owner and their dates.
func (w *writer) prepareLeftOut(tape uint64, n note) error {
	name := leftOutHome(tape) + "/" + noteName
	n.Saved, n.Missing, n.Card, n.Emptied = nil, Loss{}, 0, nil // these seconds are not all that the tape may owe
	if there, _ := disk.ReadFile(w.cfg.FS, name, noteBytes); slices.Equal(there, n.encode()) {
		return nil
	}
	if err := makeFolders(w.cfg.FS, LeftOutFolder, leftOutHome(tape)); err != nil {
		return err
	}
	disk.WriteFile(w.cfg.FS, name, n.encode())
	return nil
}

func moveOut(fsys disk.FS, id sent.ID, stays bool) error {
	from, to := secondFile(id), leftOutFile(id)
	file, err := readSecond(fsys, from)
	if err != nil {
		return err
	}
	if file.plays && !stays {
		return cmp.Or(fsys.Rename(from, to), fsys.SyncDir(leftOutHome(id.Tape)))
	}
	if err := disk.WriteFile(fsys, to, file.encode()); err != nil || stays {
		return err
	}
	return fsys.Remove(from)
}

// yieldRoom makes room while the drive is nearly full. The recording waits for it, so it works in short turns.
func (w *writer) yieldRoom() {
	if time.Since(w.yieldedAt) < retryAfter {
		return
	}
	w.yieldedAt = time.Now()
	for time.Since(w.yieldedAt) < diskPatience && w.cfg.NearlyFull() && w.makeRoom() {
	}
}

// makeRoom deletes the oldest second that was not wanted, and reports whether there was one.
func (w *writer) makeRoom() bool {
	if len(w.spare) == 0 {
		w.spare = oldestLeftOut(w.cfg.FS)
	}
	w.mu.Lock()
	if len(w.spare) == 0 && len(w.unmoved) > 0 {
		w.spare, w.unmoved = []string{secondFile(w.unmoved[0].ID)}, w.unmoved[1:]
	}
	w.mu.Unlock()
	for len(w.spare) > 0 {
		name := w.spare[0]
		w.spare = w.spare[1:]
		if file, _ := readSecond(w.cfg.FS, name); file.Made != 0 && w.cfg.FS.Remove(name) == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.crowdedOut = w.crowdedOut.plus(Loss{1, file.Made, file.Made})
			return true
		}
	}
	return false
}

// oldestLeftOut lists the files of the tape in LeftOutFolder that begins first. It passes over the plain copies that
// earlier releases made, since those releases promised that only the user deletes them.
func oldestLeftOut(fsys disk.FS) (oldest []string) {
	began := unit.Never
	folders, _ := fsys.ReadDir(LeftOutFolder)
	for _, folder := range folders {
		tape, ok := TapeNamed(folder)
		if !ok {
			continue
		}
		var files []string
		names, _ := fsys.ReadDir(leftOutHome(tape))
		for _, name := range slices.Sorted(slices.Values(names)) {
			if number, ok := secondNamed(strings.TrimSuffix(name, leftOutSuffix)); ok {
				files = append(files, leftOutFile(sent.ID{Tape: tape, Number: number}))
			}
		}
		if len(files) == 0 {
			continue
		}
		// Tapes follow each other, so any second gives their order.
		if last, _ := readSecond(fsys, files[len(files)-1]); last.Made != 0 && last.Made < began {
			oldest, began = files, last.Made
		}
	}
	return oldest
}
