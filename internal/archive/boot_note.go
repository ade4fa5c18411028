package archive

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"umbra/internal/base/machine"
)

// bootNote is the registrar.BootNote in the temporary folder. Its name and its secret change when the computer restarts,
// as it does from a snapshot of its whole disk. The zero value holds nothing.
type bootNote struct {
	path   string
	secret []byte // so that no other user can put the file back
}

func bootNoteOf(cfg Config) bootNote { return noteFor("umbra boot note", cfg) }

func awakeNoteOf(cfg Config) bootNote { return noteFor("umbra awake note", cfg) }

// A Note lasts until the computer restarts.
type Note interface {
	Load() []byte
	Write(data []byte) error
	// Possible is false on a computer that can keep no such note.
	Possible() bool
}

// SecretsNote returns a second note, in which an origin keeps its latest secrets.
func SecretsNote(cfg Config) Note { return noteFor("umbra secrets note", cfg) }

func noteFor(purpose string, cfg Config) bootNote {
	boot, err := machine.Boot()
	if err != nil || othersCanMove(cfg.TempDir) {
		return bootNote{}
	}
	mac := hmac.New(sha256.New, cfg.Key.Seed())
	fmt.Fprintln(mac, purpose, boot, cfg.givenMachine(), cfg.Standby) // a rehearsal may have both origins on one computer
	sum := mac.Sum(nil)
	return bootNote{filepath.Join(cfg.TempDir, fmt.Sprintf("umbra-origin-%x", sum[:12])), sum[12:]}
}

// othersCanMove reports whether other users could take a file out of a folder, and bring it back later.
func othersCanMove(dir string) bool {
	info, err := os.Stat(dir)
	return err != nil || info.Mode()&0o022 != 0 && info.Mode()&fs.ModeSticky == 0
}

// open returns nil unless there is a note. Anybody can put a link or a pipe under its name, at any moment. So only the open file is
// examined, and it is opened for writing too, which never waits for a pipe's other end.
func (m bootNote) open() *os.File {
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

func (m bootNote) Possible() bool { return m.path != "" }

// Load implements registrar.BootNote.
func (m bootNote) Load() []byte {
	file := m.open()
	if file == nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // a part does not decode
	return data
}

// errStaleNote says that a note could neither be written nor emptied.
var errStaleNote = errors.New("the earlier note is still there")

// Store implements registrar.BootNote. It is no error to be left without a note, since the next start then asks its peers.
func (m bootNote) Store(data []byte) error {
	if err := m.Write(data); errors.Is(err, errStaleNote) {
		return err
	}
	return nil
}

// Write changes the file in place, since somebody may have given it a second name.
func (m bootNote) Write(data []byte) (err error) {
	if m.path == "" {
		return errors.New("other users can change it, or the system does not say when it started")
	}
	file := m.open()
	if file == nil {
		if file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
	}
	defer file.Close()
	size, err := file.WriteAt(slices.Concat(m.secret, data), 0)
	if err == nil {
		err = file.Truncate(int64(size))
	}
	if err == nil {
		return nil
	}
	defer os.Remove(m.path)
	if err := file.Truncate(0); err != nil {
		return fmt.Errorf("%w: %w", errStaleNote, err)
	}
	return err
}
