package catalogue

import (
	"crypto/sha256"

	"umbra/internal/base/disk"
)

// Like a revocation, the closing is a record that cannot be undone.
const closingName = "closed/archive"

// Closing ends all adding. An origin that has it signs no more items, and a keeper that has it acknowledges none.
func Closing() *Entry { return Record(File{Name: closingName, Hash: sha256.Sum256(nil)}) }

// IsPermanent reports whether an entry is a revocation or the closing.
func (e *Entry) IsPermanent() bool {
	_, revokes := e.revokes()
	return revokes || e.closes()
}

func (e *Entry) closes() bool { return e.IsRecord() && e.Files[0].Name == closingName }

// ClosedOnDisk is to HasClosing what RevokedOnDisk is to Revoked.
func ClosedOnDisk(fsys disk.FS) bool { return isOnDisk(fsys, (*Entry).closes) }

// HasClosing reports whether the catalogue has that record.
func (c *Catalogue) HasClosing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closing
}
