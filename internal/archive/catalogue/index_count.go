package catalogue

// countVersions counts the different contents of each name among ordered rows, and their bytes.
func countVersions(rows []row) (count, bytes int64) {
	for len(rows) > 0 {
		name := 1
		for name < len(rows) && rows[name].sameName(&rows[0]) {
			name++
		}
		for _, r := range distinctRows(rows[:name]) {
			count, bytes = count+1, bytes+r.size
		}
		rows = rows[name:]
	}
	return count, bytes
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

// withdrawnSize is the bytes of the withdrawn versions, as last added up.
type withdrawnSize struct {
	records, rows int // in the index then
	found, bytes  int64
}

// ListedBytes is the size of the chunks, and of the files that ListedFiles counts.
func (c *Catalogue) ListedBytes() int64 {
	c.mu.Lock()
	all, records, total, off := c.names.merged(), c.records.clone(), c.totals.ChunkBytes, c.offSize
	now := withdrawnSize{records: len(c.names.records), rows: c.names.rows}
	c.mu.Unlock()
	// A record does not give a version's size, so the whole index is read for it. A version may arrive after its withdrawal.
	if off.records != now.records || off.found != records.off && off.rows != now.rows {
		now.add(all, &records)
		off = now
		c.mu.Lock()
		c.offSize = off
		c.mu.Unlock()
	}
	for _, b := range all {
		total += b.bytes
	}
	return total - off.bytes
}

func (w *withdrawnSize) add(all blocks, records *Records) {
	for name := range all.names([]keyRange{{"", afterAll}}, &Filter{}) {
		if w.found == records.off {
			return
		}
		for _, r := range distinctRows(name) {
			if records.hashes[r.hash] && records.withdrew(r.path(), r.hash) {
				w.found, w.bytes = w.found+1, w.bytes+r.size
			}
		}
	}
}
