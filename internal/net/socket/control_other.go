//go:build !linux

package socket

// readControl finds nothing: only Linux sends and receives trains.
func readControl([]byte) ancillary { return ancillary{} }
