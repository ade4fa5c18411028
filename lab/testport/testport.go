// Package testport reserves a loopback port for a test, so that no other test takes it even while nothing listens on it.
package testport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"syscall"
	"testing"
)

// The ports and their locks lie above umbra's fixed ports, and below those that
// the system hands out to a socket that asks for any (from 16384 up on some systems).
const first, count = 10000, 3000

// Reserve returns a port that is free for both TCP and UDP. Until the test ends it
// listens on that number plus count, which keeps every other test, in this process
// or another, from reserving the same port.
func Reserve(t testing.TB) int {
	t.Helper()
	for range 1000 {
		port := first + rand.IntN(count)
		lock, err := net.Listen("tcp", address(port+count))
		if err != nil {
			continue
		}
		t.Cleanup(func() { lock.Close() })
		if isFree(port) {
			return port
		}
	}
	t.Fatal("found no free port on loopback")
	return 0
}

func address(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func isFree(port int) bool {
	// A child that another test forks meanwhile would hold these sockets until it has started, and so keep the port
	// busy after they are closed here. Other systems take this lock themselves to make a socket, and it is not reentrant.
	if runtime.GOOS == "linux" {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	tcp, err := net.Listen("tcp", address(port))
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", address(port))
	return err == nil && udp.Close() == nil
}
