package archive

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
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
	if err != nil || othersCanMove(cfg.TempDir) {
		return blankMark{}
	}
	mac := hmac.New(sha256.New, cfg.Key.Seed())
	mac.Write([]byte("umbra blank mark " + boot))
	sum := mac.Sum(nil)
	return blankMark{filepath.Join(cfg.TempDir, fmt.Sprintf("umbra-blank-%x", sum[:12])), sum[12:]}
}

// othersCanMove reports whether other users could take a file out of a folder, and bring it back later.
func othersCanMove(dir string) bool {
	info, err := os.Stat(dir)
	return err != nil || info.Mode()&0o022 != 0 && info.Mode()&fs.ModeSticky == 0
}

// set writes through nothing that is there already. If it fails, the operator is asked to vouch after a restart.
func (m blankMark) set() {
	file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		file.Write(m.secret)
		file.Close()
	}
}

// open returns nil unless the mark is set. Anybody can put a link or a pipe under its name, at any moment. So only the open file is
// examined, and it is opened for writing too, which never waits for a pipe's other end.
func (m blankMark) open() *os.File {
	dir, name := filepath.Split(m.path)
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil
	}
	defer root.Close()
	file, err := root.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	content := make([]byte, len(m.secret))
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		file.Read(content)
	}
	if !bytes.Equal(content, m.secret) {
		file.Close()
		return nil
	}
	return file
}

func (m blankMark) isSet() bool {
	file := m.open()
	defer file.Close()
	return file != nil
}

// clear empties the file first, since somebody may have given it a second name.
func (m blankMark) clear() error {
	file := m.open()
	if file == nil {
		return nil
	}
	defer file.Close()
	defer os.Remove(m.path)
	return file.Truncate(0)
}
