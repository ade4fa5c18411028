package viewer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/base/disk/drive"
)

// driveFile is there only if the archive's folder is on another drive than the data folder.
const driveFile = "drive.json"

var errNotMounted = errors.New("its drive is not mounted")

type driveRecord struct {
	MountPoint string `json:"mount_point"`
}

// archiveDrive tells a drive that is not mounted from one that is new: both may leave an empty folder, but on different mounts.
// Only the keeper's own task uses it.
type archiveDrive struct {
	dir   *datadir.Dir
	noted string // the mount point that driveFile stands for
}

// check fails while the data folder's drive or the archive's is away.
func (a *archiveDrive) check() error {
	if err := a.dir.Check(); err != nil {
		return err
	}
	now, err := ArchiveMountPoint(a.dir.Path)
	if now != "" && a.noted != now && a.note(now) == nil {
		a.noted = now
	}
	return err
}

// ArchiveMountPoint returns where the drive of a data folder's archive is mounted, or "" if that cannot be told.
// It fails if that drive is away. The keeper may be running.
func ArchiveMountPoint(data string) (string, error) {
	folder := filepath.Join(data, archive.Folder)
	now, err := drive.MountPoint(folder)
	if err != nil {
		return "", nil // the archive makes the folder, or says why it cannot
	}
	var last driveRecord
	datadir.Read(data, driveFile, &last) // a damaged one is written again
	// Shelves below the mount point are an earlier copy. Anywhere else, the owner has moved them there.
	if last.MountPoint != "" && last.MountPoint != now && (archive.HoldsNothing(data) || drive.Uncovered(folder, last.MountPoint)) {
		return "", fmt.Errorf("%s: %w at %s. To go on without that drive for good, delete %s",
			folder, errNotMounted, last.MountPoint, filepath.Join(data, driveFile))
	}
	return now, nil
}

func (a *archiveDrive) note(mountPoint string) error {
	home, err := drive.MountPoint(a.dir.Path)
	if err != nil {
		return err
	} else if home == mountPoint {
		return os.RemoveAll(filepath.Join(a.dir.Path, driveFile))
	}
	return a.dir.Save(driveFile, driveRecord{mountPoint})
}
