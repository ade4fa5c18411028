package station

import "cmp"

// MadeAt returns when a file came to be on this disk, in Unix nanoseconds, which no copy of it can share. Where the system
// does not keep that, it gives the file's last change of any kind. It is zero if the file is missing.
func MadeAt(path string) int64 {
	c := readChange(path)
	return cmp.Or(c.born, c.at)
}
