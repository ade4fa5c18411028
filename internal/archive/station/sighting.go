package station

import (
	"bytes"
	"hash/crc32"
	"os"
	"slices"
	"time"
)

// sighting is a file that waits to be added, with enough to know it again. A path does not identify a file:
// capture programs count from 1 again, and cards are swapped.
type sighting struct {
	file
	first time.Time // when it was first seen, under any name and at any size
	since time.Time // when it was first seen as it is
	// samples has one for each inner eighth of the file. The two ends are left out, since a capture program rewrites a header or an index last.
	samples [7]sample
}

// sample is a checksum of some bytes. It leaves out zeroes at their end, where nothing may have been written yet.
type sample struct{ length, sum uint32 }

// sampleBytes spans a whole row of a picture, whose edges may be black.
const sampleBytes = 16 << 10

func sight(f file, first, now time.Time) sighting {
	w := sighting{file: f, first: first, since: now}
	if opened, err := os.Open(f.path); err == nil { // what cannot be read counts as not written
		defer opened.Close()
		for i := range w.samples {
			w.samples[i] = readSample(opened, w.offsetOf(i), min(sampleBytes, 1+f.size/16))
		}
	}
	return w
}

func (w sighting) offsetOf(sample int) int64 {
	return w.size * int64(sample+1) / int64(len(w.samples)+1)
}

func (w sighting) hasSamples() bool { return w.samples != [len(w.samples)]sample{} }

func readSample(opened *os.File, offset, length int64) sample {
	block := make([]byte, length)
	opened.ReadAt(block, offset)
	block = bytes.TrimRight(block, "\x00")
	return sample{uint32(len(block)), crc32.ChecksumIEEE(block)}
}

// bytesRemainIn reports whether a file still has the bytes that were sampled. A header of another size may have shifted them.
func (w sighting) bytesRemainIn(f file) bool {
	opened, err := os.Open(f.path)
	if err != nil {
		return !w.hasSamples()
	}
	defer opened.Close()
	return slices.ContainsFunc([]int64{0, f.size - w.size}, func(shift int64) bool {
		for i, was := range w.samples {
			if readSample(opened, w.offsetOf(i)+shift, int64(was.length)) != was {
				return false
			}
		}
		return true
	})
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

// findGrown is find for a capture that has both grown and been renamed since the last scan, on a drive whose inodes do not last.
func (all scanned) findGrown(w sighting) (file, bool) {
	if w.change.born != 0 || w.since.Equal(w.first) || !w.hasSamples() {
		return file{}, false
	}
	for _, f := range all.at {
		if f.time >= w.time && f.size >= w.size && !f.isOtherThan(w.file) && w.bytesRemainIn(f) {
			return f, true
		}
	}
	return file{}, false
}
