//go:build unix

package disk

import "syscall"

// BlockBytes is the unit in which a folder's drive gives room to files. The folder must have few entries, since this
// is what it takes itself. The size that the system reports for a block is not the cluster's on some file systems,
// and is that of a transfer on others.
func (d Dir) BlockBytes() int64 {
	var s syscall.Stat_t
	if syscall.Stat(string(d), &s) != nil {
		return usualBlockBytes
	}
	return max(usualBlockBytes, int64(s.Blocks)*512)
}
