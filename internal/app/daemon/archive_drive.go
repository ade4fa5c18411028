package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/base/disk/drive"
	"umbra/internal/base/secret"
)

// driveFile is there only if the archive's folder is on another drive than the data folder.
const driveFile = "drive.json"

// ErrNotMounted is wrapped by the error for an archive whose drive is away.
var ErrNotMounted = errors.New("its drive is not mounted")

type driveRecord struct {
	MountPoint string `json:"mount_point"`
}

// ArchiveDrive tells a drive that is not mounted from one that is new: both may leave an empty folder, but on different mounts.
// It is not safe for concurrent use.
type ArchiveDrive struct {
	Dir   *datadir.Dir
	noted string // the mount point that driveFile stands for
}

// Check fails while the data folder's drive or the archive's is away.
func (a *ArchiveDrive) Check() error {
	if err := a.Dir.Check(); err != nil {
		return err
	}
	now, err := ArchiveMountPoint(a.Dir.Path)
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
	var last driveRecord
	datadir.Read(data, driveFile, &last) // a damaged one is written again
	if _, notLink := os.Readlink(folder); err != nil && (notLink != nil || last.MountPoint == "") {
		return "", nil // the archive makes the folder, or says why it cannot
	}
	empty := archive.HoldsNothing(data)
	if secret.IsOriginFolder(data) { // it has no shelves
		empty = !archive.Begun(data)
	}
	// An archive below the mount point is an earlier copy. Anywhere else, the owner has moved it there.
	if last.MountPoint != "" && last.MountPoint != now && (empty || drive.Uncovered(folder, last.MountPoint)) {
		return "", fmt.Errorf("%s: %w at %s. To go on without that drive for good, delete %s",
			folder, ErrNotMounted, last.MountPoint, filepath.Join(data, driveFile))
	}
	return now, nil
}

func (a *ArchiveDrive) note(mountPoint string) error {
	home, err := drive.MountPoint(a.Dir.Path)
	if err != nil {
		return err
	} else if home == mountPoint {
		return os.RemoveAll(filepath.Join(a.Dir.Path, driveFile))
	}
	return a.Dir.Save(driveFile, driveRecord{mountPoint})
}
