package archive

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/station"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// ErrUnrecorded says that the station was not recorded in the data folder. The station file that is
// returned with it still works.
var ErrUnrecorded = errors.New("the station could not be recorded in the origin's data folder")

// Authorise makes a station's key file, and records the station in the origin's
// data folder. The origin need not be running. It refuses a name that the folder knows to be revoked.
func Authorise(dataDir string, origin ed25519.PrivateKey, link invite.Link, telescope string) ([]byte, error) {
	file, err := station.Authorise(origin, link, telescope)
	if err != nil {
		return nil, err
	}
	folder := disk.Dir(filepath.Join(dataDir, Folder))
	if catalogue.ClosedOnDisk(folder) {
		return nil, registrar.ErrClosed
	}
	if catalogue.RevokedOnDisk(folder, telescope) {
		return nil, fmt.Errorf("the name %q was revoked, and no station file for it will ever work: choose another name", telescope)
	}
	authority, err := station.ParseCredentials(file)
	if err != nil {
		return nil, err
	}
	dir, err := disk.Make(filepath.Join(dataDir, Folder))
	if err == nil {
		err = ifRestored(dataDir, func() error { // the origin's start would forget this station with the earlier ones
			if err := registrar.MarkRestored(dir); err != nil {
				return err
			}
			return sealOf(dataDir).renew(sealCopy)
		})
	}
	if err == nil {
		err = registrar.RecordStation(dir, identity.KeyOf(authority.Key), telescope)
	}
	if err != nil {
		return file, fmt.Errorf("%w: %w", ErrUnrecorded, err)
	}
	return file, nil
}
