//go:build !linux && !darwin

package tcp

import "net"

// limitUnsent does nothing where the system has no such option.
func limitUnsent(*net.TCPConn) {}
