//go:build !linux

package sim

// PreferHugePages has an effect on Linux only.
func PreferHugePages(int) {}
