//go:build !amd64

package sim

func prefetchLines(from, bytes uintptr) {}
