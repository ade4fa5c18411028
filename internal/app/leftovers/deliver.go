package leftovers

// Sound that is sure to be from on air goes to the archive by itself. The user decides on the rest.

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

// OnAirPrefix begins the name of a file that is known to be from on air, and that waits for keepers.
const OnAirPrefix = "on-air-"

// Sound is a file that may be offered to the archive.
type Sound struct {
	// Name is without OnAirPrefix.
	Name      string
	Telescope string
	// All of it was made between From and To, on the clock of whoever kept it. Both are zero for a file of an earlier start.
	From, To unit.Instant
	// Began is when its first frame came, which may be an exposure after From.
	Began unit.Instant
	// OnAir says that the archive has wanted it before.
	OnAir bool

	unread bool // the disk did not give its bytes at the last try
}

func (s Sound) path() string {
	if s.OnAir {
		return Name + "/" + OnAirPrefix + s.Name
	}
	return Name + "/" + s.Name
}

// An Offer returns the fate of a file. read gives its bytes, or nil if the disk does not.
type Offer func(s Sound, read func() []byte) sent.Fate

// KeepSound is Keep for a file whose time is known, so that Deliver can offer it.
func (f *Folder) KeepSound(s Sound, data []byte) {
	f.keep(s.Name, data, func() { f.setOffered(s.Name, &s) })
}

// setOffered has Deliver offer a file from now on, or no longer if s is nil.
func (f *Folder) setOffered(name string, s *Sound) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.offered, name); s != nil {
		f.offered[name] = *s
	}
}

// offerEarlier has Deliver offer the files that an earlier start has found to be from on air. Only the first job calls it.
func (f *Folder) offerEarlier() {
	names, _ := f.fsys.ReadDir(Name) // without them, those files are left to the user
	for _, name := range names {
		if name, onAir := strings.CutPrefix(name, OnAirPrefix); onAir {
			f.setOffered(name, &Sound{Name: name, OnAir: true})
		}
	}
}

// Undelivered counts the files that may yet reach the archive with no help from the user.
func (f *Folder) Undelivered() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.deliverable() + f.coming
}

// deliverable leaves out the files that cannot be read. They are offered again, but the user is told of them. It needs the lock.
func (f *Folder) deliverable() (files int) {
	for _, s := range f.offered {
		if !s.unread {
			files++
		}
	}
	return files
}

// Deliver offers each such file once, oldest first. It deletes those that are archived, and notes in their names what is known of the others.
// It waits for the disk, and calls must not overlap.
func (f *Folder) Deliver(offer Offer) {
	f.mu.Lock()
	offered := maps.Clone(f.offered)
	f.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(offered)) {
		s := offered[name]
		fate := offer(s, func() []byte {
			data, err := disk.ReadFile(f.fsys, s.path(), chunk.MaxSize)
			if s.unread = err != nil; errors.Is(err, fs.ErrNotExist) {
				f.setOffered(name, nil) // the user has taken it, or the card
			} else {
				f.setOffered(name, &s)
			}
			if err != nil {
				return nil
			}
			return data
		})
		switch fate {
		case sent.Wanted, sent.Held:
			known := s
			if known.OnAir = true; !s.OnAir && f.rename(s.path(), known.path()) {
				f.setOffered(name, &known)
			}
		case sent.Archived:
			f.fsys.Remove(s.path()) // if this fails, the file stays owed
			f.finish(name)
		case sent.Unwanted:
			f.rename(s.path(), Name+"/"+OffAirPrefix+name)
			f.finish(name)
		case sent.Doubtful, sent.Closed:
			f.finish(name)
		}
	}
}

func (f *Folder) rename(from, to string) bool {
	defer f.fsys.SyncDir(Name) // if the old name comes back, the file is left to the user
	return f.fsys.Rename(from, to) == nil
}

// finish stops offering a file, once Waiting no longer rests on a look from before that.
func (f *Folder) finish(name string) {
	looked := make(chan struct{})
	f.queue(0, func() {
		defer close(looked)
		f.look()
		f.setOffered(name, nil)
	})
	<-looked
	f.Look() // for the warning
}
