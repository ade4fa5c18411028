package station

import (
	"bytes"
	"hash/crc32"
	"os"
	"time"
)

// sighting is a file that waits to be added, with enough to know it again. A path does not identify a file:
// capture programs count from 1 again, and cards are swapped.
type sighting struct {
	file
	first time.Time // when it was first seen, under any name and at any size
	since time.Time // when it was first seen as it is
	// samples has a checksum of sampleBytes at each inner quarter of the file. It is zero where nothing was written yet.
	// The two ends are left out, since a capture program rewrites a header or an index last.
	samples [3]uint32
}

const sampleBytes = 1 << 10

func sight(f file, first, now time.Time) sighting {
	return sighting{f, first, now, readSamples(f.path, f.size)}
}

// readSamples takes a file to have the given size. What cannot be read counts as not written.
func readSamples(path string, size int64) (samples [3]uint32) {
	opened, err := os.Open(path)
	if err != nil {
		return samples
	}
	defer opened.Close()
	for i := range samples {
		offset := size * int64(i+1) / 4
		block := make([]byte, max(0, min(sampleBytes, size-offset)))
		opened.ReadAt(block, offset)
		samples[i] = crc32.ChecksumIEEE(bytes.TrimRight(block, "\x00"))
	}
	return samples
}

// bytesRemainIn reports whether a file still has the bytes that were sampled.
func (w sighting) bytesRemainIn(f file) bool {
	for i, sample := range readSamples(f.path, w.size) {
		if w.samples[i] != 0 && w.samples[i] != sample {
			return false
		}
	}
	return true
}

// isOtherThan reports whether the system shows that two files are not one. An inode alone does not show that
// they are, because the next new file is given that of one which has just been deleted.
func (f file) isOtherThan(g file) bool {
	return f.change.inode != 0 && g.change.inode != 0 && (f.change.inode != g.change.inode || f.change.born != g.change.born)
}

// scanned has the files of one scan, by each way in which an earlier sighting can be found among them.
type scanned struct {
	at      map[fileLocation]file
	byInode map[uint64][]file
	byLook  map[[2]int64][]file // size and time, for cards and network shares, whose inodes do not last
}

func indexScan(files []file) scanned {
	all := scanned{map[fileLocation]file{}, map[uint64][]file{}, map[[2]int64][]file{}}
	for _, f := range files {
		look := [2]int64{f.size, f.time}
		all.at[f.source()], all.byLook[look] = f, append(all.byLook[look], f)
		if f.change.born != 0 {
			all.byInode[f.change.inode] = append(all.byInode[f.change.inode], f)
		}
	}
	return all
}

// find returns what a sighted file has become. It may have been renamed, have grown, or have a new header.
func (all scanned) find(w sighting) (file, bool) {
	f, there := all.at[w.source()]
	if there && (f == w.file || (!f.isOtherThan(w.file) || f.size == w.size && f.time == w.time) && w.bytesRemainIn(f)) {
		return f, true
	}
	for _, candidates := range [][]file{all.byInode[w.change.inode], all.byLook[[2]int64{w.size, w.time}]} {
		for _, f := range candidates {
			if !f.isOtherThan(w.file) && w.bytesRemainIn(f) {
				return f, true
			}
		}
	}
	return file{}, false
}
