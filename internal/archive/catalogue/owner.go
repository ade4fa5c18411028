package catalogue

import (
	"errors"
	"io/fs"

	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// LogFiles are logs on a disk that no Catalogue has opened.
type LogFiles []uint64

// LogsByOwner parts the logs in fsys into those that an origin signed and those that another did. An entry whose
// checksum is right and whose signature is wrong is another's. A log that begins with damage is in neither list.
func LogsByOwner(fsys disk.FS, origin identity.Key) (own, other LogFiles, err error) {
	names, err := fsys.ReadDir(logDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, run := range logsAmong(names) {
		err = errors.Join(err, readSoundPart(fsys, run, func(first Signed) bool {
			if _, err := first.Open(origin); err == nil {
				own = append(own, run)
			} else {
				other = append(other, run)
			}
			return false
		}))
	}
	return own, other, err
}

// Names gives the files' names.
func (logs LogFiles) Names() (names []string) {
	for _, run := range logs {
		names = append(names, logName(run))
	}
	return names
}

// Shelves returns those that the logs list. It checks no signature.
func (logs LogFiles) Shelves(fsys disk.FS) (listed map[store.ID]bool, err error) {
	listed = map[store.ID]bool{}
	for _, run := range logs {
		err = errors.Join(err, readSoundPart(fsys, run, func(s Signed) bool {
			if e, err := s.decode(); err == nil {
				for _, shelf := range e.Shelves {
					listed[shelf.ID] = true
				}
			}
			return true
		}))
	}
	return listed, err
}

// readSoundPart reads a log of this version up to its first damage.
func readSoundPart(fsys disk.FS, run uint64, use func(Signed) bool) error {
	size, err := fsys.Size(logName(run))
	if err != nil || size <= int64(len(logMagic)) {
		return err
	}
	if err = readLog(fsys, Position{Run: run}, int64(len(logMagic)), size, use); err == errTorn {
		return nil
	}
	return err
}

// Create makes an empty catalogue, so that Exists is true.
func Create(fsys disk.FS) error {
	_, err := disk.Folder(fsys, logDir)
	return err
}
