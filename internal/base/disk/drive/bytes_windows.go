package drive

import "golang.org/x/sys/windows"

// Bytes gives the size of the drive that holds a folder, and how much of it this user can still fill.
func Bytes(folder string) (size, free int64, err error) {
	name, err := windows.UTF16PtrFromString(folder)
	if err != nil {
		return 0, 0, err
	}
	var total, available uint64
	err = windows.GetDiskFreeSpaceEx(name, &available, &total, nil)
	return int64(total), int64(available), err
}
