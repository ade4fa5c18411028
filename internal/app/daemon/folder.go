package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/leftovers"
	"umbra/internal/archive"
	"umbra/internal/archive/station"
	"umbra/internal/base/health"
)

// A data folder belongs to one broadcast. This file refuses the folder of another, or moves that one's files out of the way.

// openForOrigin refuses to start without the archive's drive, on which seconds of the show may be waiting for keepers.
func (d *Daemon) openForOrigin() error {
	if _, err := ArchiveMountPoint(d.Dir.Path); err != nil {
		return err
	}
	if err := d.claimForOrigin(); err != nil {
		return err
	}
	d.ArchiveLost = !d.FreshKey && !archive.Begun(d.Dir.Path)
	(&ArchiveDrive{Dir: d.Dir}).Check() // which notes the drive, if the disk takes that
	return nil
}

// claimForOrigin makes sure that nothing in the folder comes from another key than the origin's.
func (d *Daemon) claimForOrigin() error {
	if err := d.Dir.FinishTakingBack(); err != nil {
		return fmt.Errorf("data folder %s has files that were being moved back, and cannot be: %w", d.Dir.Path, err)
	}
	if d.FreshKey {
		// The earlier key may have leaked, and the token and the stream key follow from it.
		return d.setAside(d.originFiles()...)
	}
	elsewhere := archive.BelongsElsewhere(d.Dir.Path, d.Key.Public(), true)
	if elsewhere || !archive.Begun(d.Dir.Path) {
		for _, folder := range d.Dir.AsideFolders() {
			if archive.BelongsTo(folder, d.Key.Public()) {
				return d.takeBack(folder, elsewhere)
			}
		}
	}
	if elsewhere {
		return fmt.Errorf("%s is damaged, or is not the key of the broadcast in that folder. Put the right one back from a backup, or give this one an empty folder",
			filepath.Join(d.Dir.Path, string(datadir.OriginKey)))
	}
	// A start without the key may have begun to move this broadcast's files.
	if err := d.Dir.UndoSettingAside(); err != nil {
		return fmt.Errorf("data folder %s has files that were being set aside, and cannot be moved back: %w", d.Dir.Path, err)
	}
	if d.Key.Unchecked && d.nothingWasLost() {
		return archive.Begin(d.Dir.Path)
	}
	return nil
}

// mirroredFile is not read any more. Any kind of peer of the sixth release may have left it.
const mirroredFile = "mirrored.json"

// originFiles names what an origin has put in the folder, but for its key and ports. The archive comes last, so
// that it shows whose the others are if moving them is cut short.
func (d *Daemon) originFiles() []string {
	names := slices.DeleteFunc(d.Dir.Records(), func(name string) bool {
		return name == portsFile || name == mirroredFile || name == driveFile || name == string(datadir.OriginKey)
	})
	if len(names) == 0 && !archive.Begun(d.Dir.Path) && !archive.BelongsElsewhere(d.Dir.Path, d.Key.Public(), true) {
		return []string{datadir.SecretsFile} // no origin has run here, so the rest is the user's, as a drive for the archive
	}
	return slices.Concat(names, []string{datadir.SecretsFile, datadir.HistoryFile, datadir.EventFile, leftovers.Name}, archive.Contents(d.Dir.Path))
}

// takeBack goes on with a broadcast whose files were set aside while its key was missing. They include its
// revocations, and chunks that no keeper has yet.
func (d *Daemon) takeBack(folder string, inPlaceOfAnother bool) error {
	if inPlaceOfAnother {
		if err := d.setAside(d.originFiles()...); err != nil {
			return err
		}
	}
	if err := d.Dir.TakeBack(folder); err != nil {
		return fmt.Errorf("this key's broadcast is in %s, and cannot be moved back: %w", folder, err)
	}
	return nil
}

// ClaimForPeer makes sure that the folder has no part of another broadcast's archive. Link must be set.
func (d *Daemon) ClaimForPeer() error {
	if !archive.BelongsElsewhere(d.Dir.Path, d.Link.Key, false) {
		strays, err := archive.Strays(d.Dir.Path, d.Link.Key)
		if err != nil {
			return fmt.Errorf("data folder %s has parts of several broadcasts, and cannot be read: %w", d.Dir.Path, err)
		}
		return d.setAside(strays...)
	}
	if archive.HasShelves(d.Dir.Path) {
		return fmt.Errorf("data folder %s: %w than the link's. Use the link that it was lent under, or give this broadcast a folder of its own with --data", d.Dir.Path, archive.ErrOtherBroadcast)
	}
	return d.setAside(archive.Contents(d.Dir.Path)...)
}

func (d *Daemon) setAside(names ...string) error {
	folder, err := d.Dir.SetAside(names...)
	if err != nil {
		return fmt.Errorf("data folder %s has another broadcast's files, which cannot be moved: %w", d.Dir.Path, err)
	}
	if folder != "" {
		d.Health.RaiseFor(health.Warning{
			Code: "other-broadcast", Severity: health.Notice,
			Text:   fmt.Sprintf("The data folder had files of another broadcast. They are now in %s.", folder),
			Advice: "To go on with that broadcast, give that folder to --data. An origin also needs its origin.key there.",
		}, noticeTime)
	}
	return nil
}

// nothingWasLost finds a mistake of the releases whose keys had no checksum. If the very first start failed, they took the
// key without an archive for what a lost disk had left. It reports whether the key was made in this very folder, and
// no origin ran here before the archive was found missing. The lock's file is made by the first start, and
// machine.key by the first that succeeds.
func (d *Daemon) nothingWasLost() bool {
	const sameStart = 2 * time.Second // also the step of some file systems' times
	madeAt := func(name string, t time.Time) bool {
		info, err := os.Stat(filepath.Join(d.Dir.Path, name))
		return err == nil && info.ModTime().Sub(t).Abs() <= sameStart
	}
	// A copy can keep a file's date, but not when it came to be on this disk.
	born := time.Unix(0, station.MadeAt(filepath.Join(d.Dir.Path, datadir.LockFile)))
	if !madeAt(datadir.LockFile, d.Key.Made) || born.Sub(d.Key.Made).Abs() > sameStart {
		return false
	}
	if !archive.Begun(d.Dir.Path) {
		return len(d.Dir.Records()) == 1 // the key alone
	}
	machine, err := datadir.ReadKey(d.Dir.Path, datadir.MachineKey)
	return err == nil && madeAt(archive.LostDiskFile, machine.Made)
}
