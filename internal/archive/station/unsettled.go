package station

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

// The file lies beside the receipt. It is unsettledMagic, then a list of unsettledJob in CBOR.
const (
	unsettledSuffix   = ".unsettled"
	unsettledMagic    = "UMBJ\x00\x00\x00\x01" // and the format's version
	maxUnsettledBytes = 64 << 20
	// maxUnsettled jobs are remembered, which are the latest.
	maxUnsettled = 64
	// maxOwedFiles of a job are enough to tell its card from another.
	maxOwedFiles = 256
)

// unsettledFile is the path of a list of the jobs for which the origin may still wait. It shows whether a later job has taken
// up their work. Without it, the same paths count as the same work, on Linux until the computer restarts.
type unsettledFile string

type unsettledJob struct {
	_      struct{} `cbor:",toarray"`
	Folder uint64   // as in rpc.Debt
	Paths  []uint64 // the machine.LastingPathID of each, sorted
	Left   []owedFile
}

// owedFile is a sighting as it is stored. Inodes are left out, since a card may be copied.
type owedFile struct {
	_          struct{} `cbor:",toarray"`
	Name, Path []byte   // they need not be UTF-8
	Size, Time int64
	Samples    [len(sighting{}.samples)][2]uint32
}

func owedFileOf(w sighting) owedFile {
	f := owedFile{Name: []byte(w.name), Path: []byte(w.path), Size: w.size, Time: w.time}
	for i, s := range w.samples {
		f.Samples[i] = [2]uint32{s.length, s.sum}
	}
	return f
}

func (f owedFile) isIn(scan scanned) bool {
	w := sighting{file: file{name: string(f.Name), path: string(f.Path), size: f.Size, time: f.Time}}
	for i, s := range f.Samples {
		w.samples[i] = sample{s[0], s[1]}
	}
	now, found := scan.find(w)
	return found && (w.hasSamples() || now.size >= f.Size && now.time >= f.Time)
}

// isCoveredBy reports whether all of j's paths are among some sorted ones.
func (j unsettledJob) isCoveredBy(paths []uint64) bool {
	return !slices.ContainsFunc(j.Paths, func(path uint64) bool {
		_, found := slices.BinarySearch(paths, path)
		return !found
	})
}

// isUnsettledFile goes by the name, since each write makes a new file.
func (j *AddJob) isUnsettledFile(path string) bool {
	return strings.TrimSuffix(filepath.Base(path), disk.TempSuffix) == filepath.Base(j.Receipt)+unsettledSuffix
}

func (f unsettledFile) place() (folder disk.Dir, name string) {
	return disk.Dir(filepath.Dir(string(f))), filepath.Base(string(f))
}

func (f unsettledFile) read() (jobs []unsettledJob) {
	folder, name := f.place()
	data, err := disk.ReadFile(folder, name, maxUnsettledBytes)
	if err != nil || codec.DecodeFile(data, unsettledMagic, &jobs) != nil {
		return nil
	}
	return jobs
}

// replace puts a job, or none, in place of the one with that Folder.
func (f unsettledFile) replace(folder uint64, job ...unsettledJob) {
	before := f.read()
	jobs := slices.Concat(before, job)
	if i := slices.IndexFunc(before, func(other unsettledJob) bool { return other.Folder == folder }); i >= 0 {
		jobs = slices.Concat(before[:i], job, before[i+1:])
	}
	if len(jobs) == 0 {
		os.Remove(string(f))
	} else if !slices.Equal(codec.Encode(jobs), codec.Encode(before)) {
		dir, name := f.place()
		disk.WriteFile(dir, name, codec.EncodeFile(unsettledMagic, jobs[max(0, len(jobs)-maxUnsettled):]))
	}
}
