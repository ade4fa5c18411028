//go:build !smallshelves

package station

// Files under smallBytes share shelves, so that a thousand sidecar files cost one sync and one entry, not a thousand.
const smallBytes = 1 << 20
