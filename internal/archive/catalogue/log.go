package catalogue

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"umbra/internal/base/disk"
)

// A log file is logMagic, then for each entry its length, its CRC-32C and its
// signed bytes. An entry's offset is the same on every disk, so a damaged one is
// written again in place, and the sound entries behind it can be read once more.
const (
	logDir     = "catalogue"
	logMagic   = "UMBC\x00\x00\x00\x01" // and the format's version
	frameBytes = 8
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errTorn    = errors.New("the catalogue on disk is damaged")
)

// Exists reports whether a catalogue, even an empty one, was ever opened in fsys.
func Exists(fsys disk.FS) bool {
	_, err := fsys.ReadDir(logDir)
	return err == nil
}

func logName(run uint64) string { return fmt.Sprintf("%s/%016x.log", logDir, run) }

func appendFrame(to []byte, s Signed) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(len(s)))
	return append(binary.BigEndian.AppendUint32(to, crc32.Checksum(s, castagnoli)), s...)
}

// writeLog makes frames durable at offset. It never cuts the file to less than found bytes.
func writeLog(fsys disk.FS, run uint64, offset, found int64, frames []byte) error {
	first, flag := offset == int64(len(logMagic)), os.O_WRONLY|os.O_CREATE
	if first && found == 0 {
		flag |= os.O_TRUNC // which tells a write-behind disk that there is nothing to read
	}
	f, err := fsys.OpenFile(logName(run), flag)
	if err != nil {
		return err
	}
	defer f.Close()
	if first {
		offset, frames = 0, append([]byte(logMagic), frames...)
	}
	if _, err = f.WriteAt(frames, offset); err == nil {
		err = errors.Join(f.Truncate(max(found, offset+int64(len(frames)))), f.Sync())
	}
	if err != nil {
		f.Truncate(max(found, offset))
		return err
	}
	if first {
		return fsys.SyncDir(logDir)
	}
	return nil
}

// readLog gives use each entry between two offsets, the first of which stands
// at from, until use returns false. It fails with errTorn at the first entry
// that is not what was written there. Any other error says nothing of the bytes.
func readLog(fsys disk.FS, from Position, start, end int64, use func(Signed) bool) error {
	f, err := fsys.OpenFile(logName(from.Run), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	r := bufio.NewReaderSize(io.NewSectionReader(f, start, end-start), int(min(end-start, 64<<10)))
	for at := from; start < end; at.Index++ {
		var frame [frameBytes]byte
		if _, err := io.ReadFull(r, frame[:]); err != nil {
			return tornIfShort(err)
		}
		length := binary.BigEndian.Uint32(frame[:])
		if length > MaxSignedBytes || length < positionBytes {
			return errTorn
		}
		s := make(Signed, length)
		if _, err := io.ReadFull(r, s); err != nil {
			return tornIfShort(err)
		}
		if crc32.Checksum(s, castagnoli) != binary.BigEndian.Uint32(frame[4:]) || s.Position() != at {
			return errTorn
		}
		if !use(s) {
			break
		}
		start += frameBytes + int64(length)
	}
	return nil
}

func tornIfShort(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return errTorn
	}
	return err
}

// syncLog syncs a log that was found at start-up, and returns its size. What a crashed process wrote may
// still be only in the system's cache, and this keeper is about to report it as durable. It refuses a log
// of another version, and mends a damaged magic.
func syncLog(fsys disk.FS, run uint64) (size int64, err error) {
	f, err := fsys.OpenFile(logName(run), os.O_RDWR)
	if disk.ReadOnly(err) {
		f, err = fsys.OpenFile(logName(run), os.O_RDONLY)
	}
	if err != nil {
		return 0, err
	}
	if err = checkMagic(f); err == errTorn {
		f.WriteAt([]byte(logMagic), 0) // the entries have checks of their own, so a failure costs nothing
		err = nil
	}
	if synced := f.Sync(); !disk.ReadOnly(synced) {
		err = errors.Join(err, synced)
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return 0, err
	}
	return fsys.Size(logName(run))
}

// checkMagic gives errTorn for a magic that is there and is damaged.
func checkMagic(f disk.File) error {
	head := make([]byte, len(logMagic))
	n, err := f.ReadAt(head, 0)
	switch {
	case n < len(head) && err != io.EOF:
		return err
	case n < len(head) || string(head) == logMagic:
		return nil
	}
	return cmp.Or(disk.CheckVersion(head, logMagic), errTorn)
}

// logsAmong returns the runs whose logs have these file names.
func logsAmong(names []string) (runs []uint64) {
	for _, name := range names {
		var run uint64
		if _, err := fmt.Sscanf(name, "%016x.log", &run); err == nil && logName(run) == logDir+"/"+name {
			runs = append(runs, run)
		}
	}
	return runs
}

// CheckLogs reads every log in fsys, changes nothing, and calls damaged for each that is not intact, or has fewer entries than it had.
func CheckLogs(fsys disk.FS, had Heads, damaged func(file string, err error)) {
	names, err := fsys.ReadDir(logDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		damaged(logDir, err)
	}
	check := func(run uint64) error {
		var count uint32
		err := scanLog(fsys, run, func(Signed) bool { count++; return true })
		if err == nil && count < had[run] {
			err = fmt.Errorf("it had %d entries, and now has %d", had[run], count)
		}
		return err
	}
	runs := slices.AppendSeq(logsAmong(names), maps.Keys(had))
	slices.Sort(runs)
	for _, run := range slices.Compact(runs) {
		// A running keeper may be halfway through an entry, so a log that fails is read once more.
		if check(run) != nil {
			if err := check(run); err != nil {
				damaged(logName(run), err)
			}
		}
	}
}

// scanLog is readLog for a whole log, which another process may have open.
func scanLog(fsys disk.FS, run uint64, use func(Signed) bool) error {
	f, err := fsys.OpenFile(logName(run), os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := fsys.Size(logName(run))
	if err = cmp.Or(err, checkMagic(f)); err != nil || size <= int64(len(logMagic)) {
		return err
	}
	return readLog(fsys, Position{Run: run}, int64(len(logMagic)), size, use)
}
