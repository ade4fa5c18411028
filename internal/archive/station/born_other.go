//go:build !linux

package station

func readBirth(string) int64 { return 0 }
