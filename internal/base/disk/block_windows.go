package disk

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

var getDiskFreeSpace = windows.NewLazySystemDLL("kernel32.dll").NewProc("GetDiskFreeSpaceW")

// BlockBytes is the unit in which a folder's drive gives room to files.
func (d Dir) BlockBytes() int64 {
	var root [windows.MAX_PATH + 1]uint16
	path, err := windows.UTF16PtrFromString(string(d))
	if err != nil || windows.GetVolumePathName(path, &root[0], uint32(len(root))) != nil {
		return usualBlockBytes
	}
	var sectors, sectorBytes, free, all uint32 // they stay zero if the call fails
	getDiskFreeSpace.Call(uintptr(unsafe.Pointer(&root[0])), uintptr(unsafe.Pointer(&sectors)), uintptr(unsafe.Pointer(&sectorBytes)), uintptr(unsafe.Pointer(&free)), uintptr(unsafe.Pointer(&all)))
	return max(usualBlockBytes, int64(sectors)*int64(sectorBytes))
}
