//go:build unix

package station

import (
	"golang.org/x/sys/unix"
)

func readChange(path string) change {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return change{}
	}
	return change{inode: uint64(stat.Ino), at: stat.Ctim.Nano(), born: readBirth(path)}
}
