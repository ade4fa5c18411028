package disk

import (
	"errors"
	"runtime"
	"syscall"
)

// ErrVersion says that a file is of a known kind, in a format that this program does not read.
var ErrVersion = errors.New("another version of umbra wrote this file; run that version or a later one")

// magicKind is the letters at the start of a file's magic. Its version follows them.
const magicKind = 4

// CheckVersion returns ErrVersion if raw begins with the letters of magic and another version.
func CheckVersion(raw []byte, magic string) error {
	if len(raw) >= len(magic) && string(raw[:magicKind]) == magic[:magicKind] && string(raw[:len(magic)]) != magic {
		return ErrVersion
	}
	return nil
}

// Exhausted reports whether the system ran out of descriptors or memory. That
// says nothing about the disk or the file.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// Full reports whether a write failed for lack of space.
func Full(err error) bool {
	const windowsHandleDiskFull, windowsDiskFull = syscall.Errno(39), syscall.Errno(112)
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		runtime.GOOS == "windows" && (errors.Is(err, windowsHandleDiskFull) || errors.Is(err, windowsDiskFull))
}
