//go:build !linux

package peer

func useHugePages() {}
