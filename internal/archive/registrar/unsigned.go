package registrar

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/writeback"
)

const (
	// maxUnsignedBytes bounds what SetAside keeps in one run, so that the spool keeps its room.
	maxUnsignedBytes = 1 << 30
	// owedSuffix ends the name of a file that may be part of the show. The origin owes it until the operator has taken it away.
	owedSuffix = ".owed"
)

// unsigned names the files of SetAside, in their order. The zero value is ready for concurrent use.
type unsigned struct {
	mu           sync.Mutex
	began        int64 // in Unix nanoseconds
	count, bytes int64
	// While the disk is in trouble, the spool needs the memory in front of it. Up to as much again waits here, and the rest is refused.
	waiting               []unsignedFile
	waitingBytes, refused int

	// Of this run's owed files, so many have been taken, so many given to the disk, and so many were given before the folder was last read.
	taken, handed, read int64
	onDisk              int64 // the owed files that the folder had then
	counted             bool
	unmarked            bool // the disk has refused oweEarlierAside
}

type unsignedFile struct {
	data []byte
	owed bool
}

// SetAside puts video in maybeOnAirDir that the origin did not sign. It never blocks.
func (f *Feed) SetAside(data []byte, owed bool) {
	s, u := f.spool.Load(), &f.unsigned
	u.mu.Lock()
	defer u.mu.Unlock()
	if s == nil || u.bytes >= maxUnsignedBytes {
		return
	}
	if u.waitingBytes+len(data) > writeback.MaxBytes {
		u.refused++
	} else {
		u.began, u.bytes = cmp.Or(u.began, f.env.Wall().UnixNano()), u.bytes+int64(len(data))
		u.waiting, u.waitingBytes = append(u.waiting, unsignedFile{data, owed}), u.waitingBytes+len(data)
		if owed {
			u.taken++
		}
	}
	if s.fs.Trouble() == nil {
		u.handOver(s.fs)
	}
}

// handOver gives the disk as much of what waits as its memory takes. It needs the lock.
func (u *unsigned) handOver(fsys *writeback.FS) {
	for len(u.waiting) > 0 {
		file, name := u.waiting[0], maybeOnAirDir+"/"+catalogue.ChunkName(0, uint64(u.began+u.count+1))
		if file.owed {
			name += owedSuffix
		}
		if fsys.PutWithFolder(name, file.data) != nil {
			return
		}
		if file.owed {
			u.handed++
		}
		u.count, u.waitingBytes, u.waiting = u.count+1, u.waitingBytes-len(file.data), slices.Delete(u.waiting, 0, 1)
	}
}

// retry hands over what waits, and returns how many chunks the disk has still not been given.
func (u *unsigned) retry(fsys *writeback.FS) (left int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.handOver(fsys)
	return len(u.waiting) + u.refused
}

func (u *unsigned) handedOwed() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.handed
}

// noteOnDisk takes the folder's names, and what handedOwed returned before they were read.
func (u *unsigned) noteOnDisk(names []string, handed int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.read, u.onDisk, u.counted = handed, 0, true
	for _, name := range names {
		if run, _, isChunk := catalogue.ParseChunkName(name); strings.HasSuffix(name, owedSuffix) || u.unmarked && isChunk && run == 0 {
			u.onDisk++
		}
	}
}

// oweEarlierAside gives owedSuffix to what the sixth release has set aside, since that did not note which of it may be part of the show.
// Every later one has put its own word among the folder's debts. fsys must be able to rename.
func (f *Feed) oweEarlierAside(fsys disk.FS) error {
	var earlier debts
	earlier.load(fsys) // without them, all of it may be owed
	isOwn := func(d debt) bool { return d.Telescope == ownDebtor && d.Folder == f.Leftovers.Folder }
	if f.Leftovers.Count == nil || slices.ContainsFunc(earlier.all(), isOwn) {
		return nil
	}
	names, err := fsys.ReadDir(maybeOnAirDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if run, seq, isChunk := catalogue.ParseChunkName(name); isChunk && run == 0 && !f.unsigned.hasNamed(seq) {
			err = errors.Join(err, fsys.Rename(maybeOnAirDir+"/"+name, maybeOnAirDir+"/"+name+owedSuffix), fsys.SyncDir(maybeOnAirDir))
		}
	}
	f.unsigned.mu.Lock()
	defer f.unsigned.mu.Unlock()
	f.unsigned.unmarked = err != nil
	return err
}

// hasNamed reports whether this run has given a file that number.
func (u *unsigned) hasNamed(seq uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return int64(seq) > u.began && int64(seq) <= u.began+u.count
}

// owed counts the owed files of all runs, once the folder has been read.
func (u *unsigned) owed() (files int64, counted bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.onDisk + u.taken - u.read, u.counted
}
