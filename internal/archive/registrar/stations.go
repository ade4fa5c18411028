package registrar

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// stationsFolder has two empty files for each station that was authorised on this disk, since a full disk still
// takes those. One is named by the station's key, and the other by that, a dot and its telescope's name, all in hex.
// Up to the third release there was only the first.
const stationsFolder = "stations"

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

// recordedTelescopes returns the names of the stations on a disk, and whether every one of them has its name there.
func recordedTelescopes(origin disk.FS) (names []string, all bool) {
	files, err := origin.ReadDir(stationsFolder)
	named := map[string]bool{}
	for _, file := range files {
		station, suffix, _ := strings.Cut(file, ".")
		if name, err := hex.DecodeString(suffix); err == nil && len(name) > 0 {
			names, named[station] = append(names, string(name)), true
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err == nil && !slices.ContainsFunc(files, func(file string) bool { return !strings.Contains(file, ".") && !named[file] })
}
