//go:build !amd64

package sim

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}
