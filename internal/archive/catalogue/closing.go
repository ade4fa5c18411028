package catalogue

import "crypto/sha256"

// Like a revocation, the closing is a record that cannot be undone.
const closingName = "closed/archive"

// Closing ends all adding. An origin that has it signs no more items, and a keeper that has it acknowledges none.
func Closing() *Entry { return Record(File{Name: closingName, Hash: sha256.Sum256(nil)}) }

// IsPermanent reports whether an entry is a revocation or the closing.
func (e *Entry) IsPermanent() bool {
	_, revokes := e.revokes()
	return revokes || e.IsRecord() && e.Files[0].Name == closingName
}

// HasClosing reports whether the catalogue has that record.
func (c *Catalogue) HasClosing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closing
}
