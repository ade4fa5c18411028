package catalogue

// Revocations counts the telescopes that are revoked. It never falls.
func (c *Catalogue) Revocations() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.revoked)
}
