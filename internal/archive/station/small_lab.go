//go:build smallshelves

package station

// This build gives each file its own shelf, so that tools/archivebench can make as many shelves as 3 TB have on one disk.
// It makes adding small files much slower. See journal/archive-at-full-count.md.
const smallBytes = 1
