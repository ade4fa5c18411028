package registrar

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// stationsFolder has two empty files for each station that was authorised on this disk, since a full disk still
// takes those. One is named by the station's key, and the other by that, a dot and its telescope's name, all in hex.
// Up to the third release there was only the first. A name that the other origin has told has heardOf in place of a key.
const stationsFolder, heardOf = "stations", "other"

func stationFile(station identity.Key) string {
	return fmt.Sprintf("%s/%x", stationsFolder, station[:])
}

// RecordStation notes on the origin's disk that a station was authorised there. Any later revocation is on
// the same disk, so the origin can accept the grant without asking the keepers.
func RecordStation(origin disk.FS, station identity.Key, telescope string) error {
	if _, err := disk.Folder(origin, stationsFolder); err != nil {
		return err
	}
	if err := disk.WriteFile(origin, fmt.Sprintf("%s.%x", stationFile(station), telescope), nil); err != nil {
		return err
	}
	return disk.WriteFile(origin, stationFile(station), nil)
}

// NoteStations lists the stations that the disk has before the origin says that it is ready. One that the operator
// authorises after that is then not taken for an earlier one, however long Open takes. It must come before Open.
func (f *Feed) NoteStations(origin disk.FS) {
	files, err := origin.ReadDir(stationsFolder)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		f.stations = &files
	}
}

// forgetStations has some stations on a disk treated like those that were authorised elsewhere. It keeps their names.
func forgetStations(origin disk.FS, which func(file string) bool) error {
	files, err := origin.ReadDir(stationsFolder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if !strings.Contains(file, ".") && which(file) {
			err = errors.Join(err, origin.Remove(stationsFolder+"/"+file))
		}
	}
	return errors.Join(err, origin.SyncDir(stationsFolder))
}

// grantsHeldFile is an empty file. It says that the disk may be a snapshot which lacks a revocation, and that it knew no keeper
// who could tell. Only the stations that were authorised on it since are accepted.
const grantsHeldFile = "grants-held"

// hasMark reports whether a file may exist.
func hasMark(origin disk.FS, file string) bool {
	_, err := origin.Size(file)
	return !errors.Is(err, fs.ErrNotExist)
}

// holdEarlierGrants lets the disk's check end without accepting the stations from before it.
func (r *Registrar) holdEarlierGrants() error {
	r.grantsHeld.Store(true)
	if err := disk.WriteFile(r.FS, grantsHeldFile, nil); err != nil {
		return err
	}
	return forgetStations(r.FS, r.mayPredate)
}

func (r *Registrar) releaseEarlierGrants() {
	if r.grantsHeld.Swap(false) {
		r.FS.Remove(grantsHeldFile) // if this fails, the next start holds them again
	}
}

// recordedTelescopes returns the names of the stations that a disk knows of.
func recordedTelescopes(origin disk.FS) (names []string) {
	files, _ := origin.ReadDir(stationsFolder) // without them, a right name is only taken for a mistyped one
	for _, file := range files {
		_, suffix, _ := strings.Cut(file, ".")
		if name, err := hex.DecodeString(suffix); err == nil && len(name) > 0 {
			names = append(names, string(name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// hasNamelessStation reports whether a disk has a station that was recorded without its telescope.
func hasNamelessStation(origin disk.FS) bool {
	files, _ := origin.ReadDir(stationsFolder) // it only adds to a message
	return slices.ContainsFunc(files, func(file string) bool {
		return !strings.Contains(file, ".") && !slices.ContainsFunc(files, func(other string) bool { return strings.HasPrefix(other, file+".") })
	})
}

// shareTelescopes records the names in the other origin's report, and lists this disk's for the next report to it.
func (r *Registrar) shareTelescopes() {
	_, report, inTouch := r.other()
	if !inTouch {
		return
	}
	names := recordedTelescopes(r.FS)
	for _, name := range report.Telescopes {
		if !slices.Contains(names, name) && catalogue.CheckTelescope(name) == nil {
			// If this fails, the next report brings the name again.
			disk.Folder(r.FS, stationsFolder)
			disk.WriteFile(r.FS, fmt.Sprintf("%s/%s.%x", stationsFolder, heardOf, name), nil)
		}
	}
	r.partner.mu.Lock()
	defer r.partner.mu.Unlock()
	r.partner.telescopes = names[:min(len(names), rpc.MaxReported)]
}
