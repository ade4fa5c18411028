package peer

import (
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// useHugePages moves the heap to huge pages. A server touches each child's memory too seldom for any cache, and on small pages each
// touch also walks the page tables. Many systems give huge pages only when they are asked. One that declines is just slower.
func useHugePages() {
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return
	}
	inHeap := uintptr(unsafe.Pointer(unsafe.SliceData(maps)))
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		_, err := fmt.Sscanf(line, "%x-%x", &from, &to)
		if err == nil && from <= inHeap && inHeap < to {
			unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
		}
	}
}
