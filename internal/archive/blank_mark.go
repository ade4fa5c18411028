package archive

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"umbra/internal/base/machine"
)

// blankMark says that a broadcast began since its computer started, and has never archived or revoked anything, or met a backup origin.
// Operators restart an origin while they set it up, and the data folder cannot show that it is no snapshot from those days.
// This file can: it is outside that folder, and a snapshot of the whole computer restarts the system, which makes it void.
// The zero value is never there.
type blankMark struct {
	path   string
	secret []byte // so that no other user can put the file back
}

func blankMarkOf(cfg Config) blankMark {
	boot, err := machine.Boot()
	if err != nil || cfg.TempDir == "" {
		return blankMark{}
	}
	mac := hmac.New(sha256.New, cfg.Key.Seed())
	mac.Write([]byte("umbra blank mark " + boot))
	sum := mac.Sum(nil)
	return blankMark{filepath.Join(cfg.TempDir, fmt.Sprintf("umbra-blank-%x", sum[:12])), sum[12:]}
}

// set may fail, and then the operator is asked to vouch after a restart.
func (m blankMark) set() { os.WriteFile(m.path, m.secret, 0o600) }

func (m blankMark) isSet() bool {
	info, err := os.Lstat(m.path)
	if err != nil || !info.Mode().IsRegular() || info.Size() != int64(len(m.secret)) {
		return false
	}
	content, err := os.ReadFile(m.path)
	return err == nil && bytes.Equal(content, m.secret)
}

func (m blankMark) clear() error {
	err := os.Remove(m.path)
	if errors.Is(err, fs.ErrNotExist) || !m.isSet() {
		return nil
	}
	return err
}
