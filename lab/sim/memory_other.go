//go:build !linux

package sim

// PrepareHeap has an effect on Linux only.
func PrepareHeap(int) {}
