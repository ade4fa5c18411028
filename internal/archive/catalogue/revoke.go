package catalogue

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
)

// A revocation is a record that cannot be undone.
const revokedPrefix = "revoked/"

// Revocation ends every grant for a telescope, given or yet to be given.
func Revocation(telescope string) *Entry {
	return Record(File{Name: revokedPrefix + telescope, Hash: sha256.Sum256(nil)})
}

// revokes returns the telescope that an entry revokes, if it is a revocation.
func (e *Entry) revokes() (telescope string, ok bool) {
	if e.Telescope != Stream || len(e.Files) != 1 {
		return "", false
	}
	return strings.CutPrefix(e.Files[0].Name, revokedPrefix)
}

// ErrRevoked refuses a grant that was once good.
var ErrRevoked = errors.New("the operator has revoked this station's grant")

// Revoked reports whether a telescope's grants have ended. Its name may be in any case and Unicode form.
func (c *Catalogue) Revoked(telescope string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.revoked[FoldName(telescope)]
}

// RevokedOnDisk is Revoked for a catalogue that is not open, or is another process's. It changes nothing,
// and passes over what it cannot read, so only the answer true is certain.
func RevokedOnDisk(fsys disk.FS, telescope string) bool {
	return isOnDisk(fsys, func(e *Entry) bool {
		name, ok := e.revokes()
		return ok && FoldName(name) == FoldName(telescope)
	})
}

func isOnDisk(fsys disk.FS, sought func(*Entry) bool) (found bool) {
	names, _ := fsys.ReadDir(logDir)
	for _, run := range logsAmong(names) {
		decodeAll(func(emit func(Signed) bool) error { return scanLog(fsys, run, emit) }, func(_ Signed, e *Entry) bool {
			found = found || sought(e)
			return !found
		})
	}
	return found
}

// Admit returns the telescope that a station may add to.
func (c *Catalogue) Admit(grant Grant, station identity.Key) (string, error) {
	telescope, err := grant.Telescope(c.origin, station)
	if err == nil && c.Revoked(telescope) {
		return "", fmt.Errorf("%w: ask for one under another name than %q", ErrRevoked, telescope)
	}
	return telescope, err
}
