package sim

import "unsafe"

//go:noescape
func prefetchLines(from unsafe.Pointer, bytes uintptr)
