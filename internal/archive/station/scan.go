package station

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
)

const (
	// packBytes is the most that a shelf of small files holds.
	packBytes = 8 << 20
	// MaxFileBytes is the largest file.
	MaxFileBytes = catalogue.MaxShelves * store.MaxBytes
	// hashesSuffix names a file that earlier releases left beside the receipt.
	hashesSuffix = ".hashes"
)

var (
	errChanged     = errors.New("it changed while it was read")
	errMovedInScan = errors.New("it was moved or deleted while its folder was listed; if it was only renamed, run the same command again")
	errUnlisted    = errors.New("the folder is there, but cannot be listed: if it is on a network share, mount that again, or add a copy and leave this one out with --exclude")
)

// file is one state of a file at the station. It changes whenever the file does, as
// far as the system shows without reading it.
type file struct {
	name       string // in the archive
	path       string
	size, time int64
	change     change
}

// change is a file's inode, change time and birth time, or zero where the system has none.
type change struct {
	inode    uint64
	at, born int64
}

// changeOf leaves out the inode on a drive whose times are whole hundredths of a
// second. That is how FAT and exFAT cards show, which invent both numbers.
func changeOf(path string) change {
	c := readChange(path)
	if c.at%int64(10*time.Millisecond) == 0 {
		c.inode, c.born = 0, 0
	}
	return c
}

// fileLocation identifies a file by its name in the archive and its path, since several paths can have one
// name.
type fileLocation struct{ name, path string }

func (f file) source() fileLocation { return fileLocation{f.name, f.path} }

func fileOf(name, path string, info fs.FileInfo) file {
	return file{name, path, info.Size(), catalogue.Nanos(info.ModTime()), changeOf(path)}
}

// unchanged fails if the file is no longer the version that was found.
func (f file) unchanged() error {
	if info, err := os.Stat(f.path); err != nil || fileOf(f.name, f.path, info) != f {
		return errChanged
	}
	return nil
}

// fileBatch is the files of one entry: a large one, or many small ones.
type fileBatch struct {
	files []file
	size  int64
}

func batches(files []file) (all []fileBatch) {
	var pack fileBatch
	for _, f := range files {
		if f.size >= smallBytes {
			all = append(all, fileBatch{[]file{f}, f.size})
			continue
		}
		if pack.size+f.size > packBytes || len(pack.files) == catalogue.MaxFiles {
			all, pack = append(all, pack), fileBatch{}
		}
		pack.files, pack.size = append(pack.files, f), pack.size+f.size
	}
	if len(pack.files) > 0 {
		all = append(all, pack)
	}
	// Small batches go last, so that the uplink stays full to the end.
	slices.SortStableFunc(all, func(a, b fileBatch) int { return cmp.Compare(min(b.size, store.MaxBytes), min(a.size, store.MaxBytes)) })
	return all
}

// fileError blames one file of a batch.
type fileError struct {
	file file
	error
}

func (e fileError) Unwrap() error { return e.error }

// each calls use with each file's part of a range of the batch, whose files are laid end to end.
func (b fileBatch) each(from, to int64, use func(index int, part *io.SectionReader) error) error {
	var start int64
	for i, f := range b.files {
		lo, hi := max(from, start), min(to, start+f.size)
		if lo < hi {
			opened, err := os.Open(f.path)
			if err == nil {
				err = use(i, io.NewSectionReader(opened, lo-start, hi-lo))
				opened.Close()
			}
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
				err = errChanged
			}
			if err != nil {
				return fileError{f, err}
			}
		}
		start += f.size
	}
	return nil
}

// readAt fills buf from a place in the batch.
func (b fileBatch) readAt(buf []byte, at int64) error {
	return b.each(at, at+int64(len(buf)), func(_ int, part *io.SectionReader) error {
		_, err := io.ReadFull(part, buf[:part.Size()])
		buf = buf[part.Size():]
		return err
	})
}
