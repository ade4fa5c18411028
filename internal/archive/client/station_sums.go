package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"time"
)

const (
	sumsSuffix = ".hashes"
	sumsFormat = "1 %d %d %d %d %x\n" // version, inode, change time, size, time, SHA-256

	// changeTick is the longest step of the clock that systems take change times from.
	changeTick = 20 * time.Millisecond
)

// change is a file's inode and change time, or zero where the system has none.
// The system moves the change time at every write, and no program sets it back.
type change struct {
	inode uint64
	at    int64
}

// changeOf leaves out the inode on a drive whose times are whole hundredths of a
// second. That is how FAT and exFAT cards show, which invent both numbers.
func changeOf(path string) change {
	c := readChange(path)
	if c.at%int64(10*time.Millisecond) == 0 {
		c.inode = 0
	}
	return c
}

// sums remembers the hashes of files between runs, so that an unchanged file is
// not read again. Losing its file costs only that reading.
type sums struct {
	path   string
	before map[sumKey][sha256.Size]byte
}

type sumKey struct {
	change
	size, time int64
}

func readSums(path string) sums {
	s := sums{path, map[sumKey][sha256.Size]byte{}}
	f, err := os.Open(path)
	if err != nil {
		return s
	}
	defer f.Close()
	for scanner := bufio.NewScanner(f); scanner.Scan(); {
		var key sumKey
		var sum []byte
		if _, err := fmt.Sscanf(scanner.Text()+"\n", sumsFormat, &key.inode, &key.at, &key.size, &key.time, &sum); err == nil && len(sum) == sha256.Size {
			s.before[key] = [sha256.Size]byte(sum)
		}
	}
	return s
}

// add notes the hash of a file that was read after readAt, if any later write
// is sure to show in its change time.
func (s sums) add(f file, sum [sha256.Size]byte, readAt time.Time) {
	if f.change.inode == 0 || readAt.Sub(time.Unix(0, f.change.at)) < changeTick {
		return
	}
	if out, err := os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666); err == nil {
		fmt.Fprintf(out, sumsFormat, f.change.inode, f.change.at, f.size, f.time, sum)
		out.Close()
	}
}

// of returns a file's hash, and reads the file only if it must.
func (s sums) of(ctx context.Context, f file, now time.Time) ([sha256.Size]byte, error) {
	if sum, ok := s.before[sumKey{f.change, f.size, f.time}]; ok {
		return sum, nil
	}
	hash := sha256.New()
	for from := int64(0); from < f.size; from += blockBytes {
		err := fileBatch{[]file{f}, f.size}.each(from, from+blockBytes, func(_ int, part io.Reader, length int64) error {
			_, err := io.CopyN(hash, part, length)
			return err
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return [sha256.Size]byte{}, err
		}
	}
	sum := [sha256.Size]byte(hash.Sum(nil))
	if err := f.unchanged(); err != nil {
		return sum, err
	}
	s.add(f, sum, now)
	return sum, nil
}
