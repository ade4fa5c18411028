package station

import "golang.org/x/sys/windows"

// openForWriting reports whether some program has the file open for writing.
// The system then refuses to open it for a reader that admits no writers.
func openForWriting(path string) bool {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return false
	}
	handle, err := windows.CreateFile(name, windows.GENERIC_READ, windows.FILE_SHARE_READ|windows.FILE_SHARE_DELETE, nil, windows.OPEN_EXISTING, 0, 0)
	if err == nil {
		windows.CloseHandle(handle)
	}
	return err == windows.ERROR_SHARING_VIOLATION
}
