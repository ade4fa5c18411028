//go:build unix

package drive

import "golang.org/x/sys/unix"

// Bytes gives the size of the drive that holds a folder, and how much of it this user can still fill.
func Bytes(folder string) (size, free int64, err error) {
	var s unix.Statfs_t
	err = unix.Statfs(folder, &s)
	return int64(s.Blocks) * int64(s.Bsize), int64(s.Bavail) * int64(s.Bsize), err
}
