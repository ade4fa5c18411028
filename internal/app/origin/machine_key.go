package origin

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io/fs"
	"time"

	"umbra/internal/app/datadir"
)

// machineKey returns the key with which this origin opens connections in the tree, where the broadcast's key only signs.
// Viewers learn of it from the origin's signed answers, so one that is missing or damaged is simply replaced.
// It is stored so that the origin's children can reconnect after a restart without asking first.
func (o *origin) machineKey() ed25519.PrivateKey {
	key, err := datadir.ReadKey(o.Dir.Path, datadir.MachineKey)
	if err != nil {
		key = datadir.NewKey(time.Now())
		// An origin of the first release was named by the broadcast's key, and keeps that name. A folder
		// that was given only origin.key has no record, so a second origin does get a key of its own.
		if errors.Is(err, fs.ErrNotExist) && o.record.reserved() != 0 {
			key = o.Key
		}
		o.SaveLater(string(datadir.MachineKey), key, "this computer's key was not written, so the next start makes another")
	}
	if o.cfg.Backup != nil {
		// The whole folder may have been copied from the first origin, and two peers cannot share a name.
		seed := sha256.Sum256(append([]byte("umbra backup machine"), key.Seed...))
		key.Seed = seed[:]
	}
	return key.Private()
}
