package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/bits"
	"runtime"
	"syscall"
)

// ErrVersion says that a file is of a known kind, in a format that this program does not read.
var ErrVersion = errors.New("another version of umbra wrote this file; run that version or a later one")

// A file's magic is four letters that name its kind, and then its version in four bytes.
// No format will pass maxVersion, so a higher number is damage.
const (
	magicKind  = 4
	maxVersion = 15
)

// CheckVersion returns ErrVersion if raw begins with the letters of magic and a later version.
func CheckVersion(raw []byte, magic string) error {
	if len(raw) < len(magic) || string(raw[:magicKind]) != magic[:magicKind] {
		return nil
	}
	version, known := binary.BigEndian.Uint32(raw[magicKind:]), binary.BigEndian.Uint32([]byte(magic[magicKind:]))
	if version <= maxVersion && Later(int(version), int(known)) {
		return ErrVersion
	}
	return nil
}

// Later reports whether a stored version number is that of a format after the known one. Only numbers with
// an odd count of one bits are ever used: 1, 2, 4, 7, 8 and so on. So one flipped bit never makes another
// version, and any other number is damage to the number alone.
func Later(version, known int) bool { return version > known && bits.OnesCount(uint(version))%2 == 1 }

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

// ReadOnly reports whether an operation failed because the drive, or the file's permissions, allow no change.
func ReadOnly(err error) bool {
	const windowsWriteProtect = syscall.Errno(19)
	return errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) || runtime.GOOS == "windows" && errors.Is(err, windowsWriteProtect)
}
