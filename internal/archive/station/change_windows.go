package station

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

// basicInfo is FILE_BASIC_INFO.
type basicInfo struct {
	created, accessed, written, changed windows.Filetime
	attributes                          uint64 // with its padding
}

// readChange opens the file in a way that hinders no program which writes or renames it.
func readChange(path string) change {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return change{}
	}
	const shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	handle, err := windows.CreateFile(name, windows.FILE_READ_ATTRIBUTES, shareAll, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		return change{}
	}
	defer windows.CloseHandle(handle)
	var id windows.ByHandleFileInformation
	var basic basicInfo
	if windows.GetFileInformationByHandle(handle, &id) != nil ||
		windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))) != nil ||
		basic.changed == (windows.Filetime{}) {
		return change{}
	}
	return change{uint64(id.FileIndexHigh)<<32 | uint64(id.FileIndexLow), basic.changed.Nanoseconds(), basic.created.Nanoseconds()}
}
