package replays

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"umbra/internal/archive/archived"
	"umbra/internal/base/disk"
	"umbra/internal/stream/chunk"
)

// FolderName is the folder's place in a keeper's archive.
const FolderName = "replay"

// A file has the magic, a CRC-32C of its name and of the rest, and the second.
const (
	magic     = "UMBZ\x00\x00\x00\x01"
	headBytes = len(magic) + crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Folder keeps seconds of the show for the replay, by the names that pages ask for. None of them counts as a copy, so
// nothing is synced, a damaged one is dropped, and all give way to shelves. It is safe for concurrent use.
type Folder struct {
	fs    disk.FS
	block int64

	mu    sync.Mutex
	sizes map[string]int64 // on the drive, also of those that are being written
	ready map[string]bool
	bytes int64
}

// OpenFolder lists what is there. blockBytes is the unit in which the drive gives room to files.
func OpenFolder(fsys disk.FS, blockBytes int64) *Folder {
	f := &Folder{fs: fsys, block: max(blockBytes, 1), sizes: map[string]int64{}, ready: map[string]bool{}}
	names, _ := fsys.ReadDir(FolderName) // it is made at the first write
	for _, name := range names {
		if size, err := fsys.Size(path(name)); err == nil && IsName(name) {
			f.sizes[name], f.ready[name] = f.onDrive(size), true
			f.bytes += f.sizes[name]
		}
	}
	return f
}

// IsName reports whether a file of that name is umbra's.
func IsName(name string) bool {
	name, _ = archived.PictureOf(name)
	seq, run, _ := strings.Cut(name, "-")
	return seq != "" && strings.Trim(seq, "0123456789") == "" && len(run) == 16 && strings.Trim(run, "0123456789abcdef") == ""
}

func path(name string) string { return FolderName + "/" + name }

func (f *Folder) onDrive(size int64) int64 { return (size + f.block - 1) / f.block * f.block }

func checksum(name string, data []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(name), castagnoli), castagnoli, data)
}

// Has does no I/O.
func (f *Folder) Has(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ready[name]
}

// Bytes is what the files take on the drive.
func (f *Folder) Bytes() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes
}

// Read returns nil unless the folder has the second intact.
func (f *Folder) Read(name string) []byte { return f.ReadWith(new([]byte), name) }

// ReadWith is Read into a buffer, which it makes larger if it must.
func (f *Folder) ReadWith(buffer *[]byte, name string) []byte {
	f.mu.Lock()
	most, ready := f.sizes[name], f.ready[name]
	f.mu.Unlock()
	if !ready {
		return nil
	}
	raw, err := f.read(buffer, name, min(most, 2*chunk.MaxSize))
	if err == nil && len(raw) > headBytes && string(raw[:len(magic)]) == magic && binary.BigEndian.Uint32(raw[len(magic):]) == checksum(name, raw[headBytes:]) {
		return raw[headBytes:]
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		f.remove(name)
	}
	return nil
}

func (f *Folder) read(buffer *[]byte, name string, most int64) ([]byte, error) {
	file, err := f.fs.OpenFile(path(name), os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	*buffer = slices.Grow((*buffer)[:0], int(most))[:most]
	size, err := file.ReadAt(*buffer, 0)
	if err == io.EOF {
		err = nil
	}
	return (*buffer)[:size], err
}

// Write keeps a second if the folder then has at most room bytes. It reports whether the folder has it.
func (f *Folder) Write(name string, data []byte, room int64) bool {
	size := f.onDrive(int64(headBytes + len(data)))
	f.mu.Lock()
	if had := f.sizes[name] != 0; had || f.bytes+size > room {
		f.mu.Unlock()
		return had
	}
	f.sizes[name], f.bytes = size, f.bytes+size
	f.mu.Unlock()

	if f.write(name, data) != nil {
		f.remove(name)
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ready[name] = true
	return true
}

func (f *Folder) write(name string, data []byte) error {
	if err := f.fs.Mkdir(FolderName); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := f.fs.OpenFile(path(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(binary.BigEndian.AppendUint32([]byte(magic), checksum(name, data)), data...), 0)
	return errors.Join(err, file.Close())
}

func (f *Folder) remove(name string) {
	_ = f.fs.Remove(path(name)) // one that stays is found at the next start
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bytes -= f.sizes[name]
	delete(f.sizes, name)
	delete(f.ready, name)
}

func (f *Folder) names() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.ready))
}

// Trim drops seconds until the folder has at most room bytes. The full picture goes first, since the shelves have that too.
func (f *Folder) Trim(room int64) {
	if f.Bytes() <= room {
		return
	}
	names := f.names()
	for _, first := range []chunk.Picture{chunk.Full, chunk.Small} {
		for _, name := range names {
			if _, picture := archived.PictureOf(name); picture == first && f.Bytes() > room {
				f.remove(name)
			}
		}
	}
}

// Drop deletes the seconds that are no longer wanted.
func (f *Folder) Drop(unwanted func(name string) bool) {
	for _, name := range f.names() {
		if unwanted(name) {
			f.remove(name)
		}
	}
}
