// Package datadir is a process's data folder: its lock, its key and the few
// small records that must outlive it. Each record is a versioned JSON file
// that is replaced whole, so a crash leaves the old one or the new.
package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/drive"
)

const (
	version = 1
	// maxRecordBytes has room for the largest: an origin's decisions, with every name that it has ever removed.
	maxRecordBytes = 4 << 20
	// LockFile is empty, and keeps a second process out.
	LockFile = "lock"
	// HasRunningOrigin takes the lock for an instant, which must not keep a process from starting.
	lockTries, lockPause = 25, 20 * time.Millisecond
)

// Errors that callers act on.
var (
	ErrInUse   = errors.New("another umbra is using it")
	ErrDamaged = errors.New("the file is damaged")
	ErrGone    = drive.ErrAway
)

var errOtherKey = errors.New("it has another key than at the start, as when its drive was mounted late: restart umbra to use it")

// Dir is a folder that this process alone uses, until Close or its exit.
type Dir struct {
	Path string

	folder  *drive.Folder
	mu      sync.Mutex
	lock    *flock.Flock
	locked  fs.FileInfo // the lock's file, to tell when the folder has gone or come back
	keyName KeyFile     // of the key that the process uses, once Key has given one
	seed    []byte
}

// Open creates the folder of an origin or a peer if need be, and locks it. It fails with NotOwnError if a record would overwrite a file of the owner's.
func Open(path string) (*Dir, error) {
	if err := checkNamesAreFree(path); err != nil {
		return nil, err
	}
	return Lock(path)
}

// Lock is Open for a process that keeps no records in the folder.
func Lock(path string) (*Dir, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	d := &Dir{Path: path, folder: drive.Follow(path), lock: flock.New(filepath.Join(path, LockFile))}
	err := d.takeLock()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EROFS) {
		// The lock's file cannot be made, and an origin must start all the same. The folder itself is locked instead.
		d.lock = flock.New(path, flock.SetFlag(os.O_RDONLY))
		err = d.takeLock()
	}
	if err != nil {
		return nil, err
	}
	d.folder.Check() // which notes its drive
	return d, nil
}

func (d *Dir) takeLock() error {
	locked, err := d.lock.TryLock()
	for try := 0; err == nil && !locked && try < lockTries; try++ {
		time.Sleep(lockPause)
		locked, err = d.lock.TryLock()
	}
	if err == nil && !locked {
		err = ErrInUse
	}
	if err == nil {
		d.locked, err = d.lock.Stat()
	}
	if err != nil {
		return fmt.Errorf("data folder %s: %w", d.Path, err)
	}
	return nil
}

// Exists reports whether Open has been called on this folder before. That is
// false for the empty folder that an unmounted drive leaves behind.
func Exists(path string) bool {
	return slices.ContainsFunc([]string{LockFile, string(PeerKey), string(OriginKey)}, func(name string) bool {
		_, err := os.Stat(filepath.Join(path, name))
		return err == nil
	})
}

// HasRunningOrigin reports whether a process has locked a folder that has an origin's key.
func HasRunningOrigin(path string) bool {
	if _, err := os.Stat(filepath.Join(path, string(OriginKey))); err != nil {
		return false
	}
	lock := flock.New(filepath.Join(path, LockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}

// Check fails with ErrGone while the folder or its drive is missing, and locks it again once it is back.
// It also fails while a folder with another key is in its place.
func (d *Dir) Check() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now, err := os.Stat(d.lock.Path()); err == nil && d.locked != nil && os.SameFile(now, d.locked) {
		return nil
	}
	d.lock.Close() // the locked file was on a drive that is gone
	if d.locked = nil; !Exists(d.Path) {
		return fmt.Errorf("data folder %s: %w", d.Path, ErrGone)
	}
	if d.hasOtherKey() {
		return fmt.Errorf("data folder %s: %w", d.Path, errOtherKey)
	}
	if err := d.folder.Check(); err != nil { // what is there may be a copy below the drive
		return fmt.Errorf("data folder %w", err)
	}
	return d.takeLock()
}

// Close releases the lock.
func (d *Dir) Close() error { return d.lock.Close() }

// envelope is a record on disk.
type envelope struct {
	Version int             `json:"version"`
	Record  json.RawMessage `json:"record"`
	// Sum is absent from files that people edit, and from those written up to the third release.
	Sum string `json:"crc32,omitempty"`
}

// checksum ignores white space, so that a record may pass through an editor or a password manager.
func checksum(record []byte) string {
	var compact bytes.Buffer
	json.Compact(&compact, record) // it has been parsed already
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(compact.Bytes()))
}

// Load reads the named record. A missing one leaves record as it is, and is no error.
func (d *Dir) Load(name string, record any) error {
	if err := load(filepath.Join(d.Path, name), record); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Read reads a record of a folder that may be in use, and changes nothing.
func Read(folder, name string, record any) error {
	text, err := readRecord(filepath.Join(folder, name))
	if err != nil {
		return err
	}
	return decode(text, record)
}

// load reads a record, and mends the file if only its head is damaged.
func load(path string, record any) error {
	text, err := readRecord(path)
	if err != nil {
		return err
	}
	if err := decode(text, record); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if flippedHead(text) {
		// The record has been read, so a failure here only leaves the mending to the next start.
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			file.WriteString(head)
			file.Close()
		}
	}
	return nil
}

func readRecord(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() > maxRecordBytes {
		return nil, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return io.ReadAll(io.LimitReader(file, maxRecordBytes))
}

// head begins every record of this version.
var head = fmt.Sprintf(`{"version":%d,"record":`, version)

// flippedHead reports whether text begins with head, but for one bit. No version's head does: see disk.Later.
func flippedHead(text []byte) bool {
	return OneBitApart(string(text[:min(len(text), len(head))]), head)
}

// OneBitApart reports whether one flipped bit would turn a text into the other.
func OneBitApart(a, b string) bool {
	flipped := 0
	for i := range min(len(a), len(b)) {
		flipped += bits.OnesCount8(a[i] ^ b[i])
	}
	return len(a) == len(b) && flipped == 1
}

func decode(text []byte, record any) error {
	text = bytes.TrimPrefix(text, []byte("\uFEFF")) // some editors on Windows put that mark first
	if flippedHead(text) {
		text = append([]byte(head), text[len(head):]...)
	}
	var e envelope
	switch err := json.Unmarshal(text, &e); {
	case err == nil && e.Version > version:
		return fmt.Errorf("it has format %d and this umbra reads format %d: get a newer umbra", e.Version, version)
	case err != nil || e.Version != version || e.Sum != "" && e.Sum != checksum(e.Record) || json.Unmarshal(e.Record, record) != nil:
		return ErrDamaged
	}
	return nil
}

// CheckRecords reads the records in a folder, changes nothing, and calls damaged for each that does not have its form.
func CheckRecords(folder string, damaged func(file string, err error)) {
	for _, name := range recordFiles(folder) {
		text, err := readRecord(filepath.Join(folder, name))
		if err == nil {
			err = decode(text, new(any))
		}
		if err == nil && flippedHead(text) {
			err = ErrDamaged
		}
		if err != nil {
			damaged(name, err)
		}
	}
}

func encode(record any) ([]byte, error) { return encodeWith(record, checksum) }

func encodeWith(record any, sum func([]byte) string) ([]byte, error) {
	body, err := json.Marshal(record)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(envelope{version, body, sum(body)})
	return append(text, '\n'), err
}

// Save replaces the named record, and returns once that would survive a power
// cut. It must not be called concurrently for one name.
func (d *Dir) Save(name string, record any) error {
	sum := checksum
	if name == SecretsFile { // people edit it
		sum = func([]byte) string { return "" }
	}
	text, err := encodeWith(record, sum)
	if err != nil {
		return err
	}
	if err := d.Check(); err != nil {
		return err // or the folder would be made anew, on the disk below the drive
	}
	// The folder's own entry is synced here and not in Open, so that a viewer
	// joins without waiting for its disk.
	folder, err := disk.Make(d.Path)
	if err != nil {
		return err
	}
	// An operator who keeps the key elsewhere, behind a link, wants no copy of it here.
	if name == string(OriginKey) {
		if target, err := filepath.EvalSymlinks(filepath.Join(d.Path, name)); err == nil {
			folder, name = disk.Dir(filepath.Dir(target)), filepath.Base(target)
		}
	}
	return disk.WriteFile(folder, name, text)
}
