//go:build !linux && !windows

package station

// openForWriting cannot tell on this system, so only a file's header and its changes show that it is unfinished.
func openForWriting(string) bool { return false }
