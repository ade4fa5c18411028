package station

import (
	"slices"

	"golang.org/x/sys/unix"
)

// leasedByServer are the network file systems, which refuse a lease for reasons of their own.
var leasedByServer = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.SMB_SUPER_MAGIC}

// openForWriting reports whether some program has the file open or mapped for writing: the system then
// refuses a read lease. It can tell only of a local file that this user owns, or if this is root.
func openForWriting(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var drive unix.Statfs_t
	if unix.Fstatfs(fd, &drive) != nil || slices.Contains(leasedByServer, uint32(drive.Type)) {
		return false
	}
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
	unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK)
	return err == unix.EAGAIN
}
