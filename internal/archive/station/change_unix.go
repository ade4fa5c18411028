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
	return change{uint64(stat.Ino), stat.Ctim.Nano()}
}
