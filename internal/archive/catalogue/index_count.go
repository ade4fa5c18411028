package catalogue

// countVersions counts the different contents of each name among ordered rows.
func countVersions(rows []row) (count int64) {
	for len(rows) > 0 {
		name := 1
		for name < len(rows) && rows[name].sameName(&rows[0]) {
			name++
		}
		count, rows = count+int64(len(distinctRows(rows[:name]))), rows[name:]
	}
	return count
}

// ListedFiles counts the files as a list has them: each content of a name once, and none that was withdrawn.
func (c *Catalogue) ListedFiles() int64 {
	c.mu.Lock()
	all, count := c.names.merged(), -c.records.off
	c.mu.Unlock()
	for _, b := range all {
		count += b.versions
	}
	return max(count, 0)
}
