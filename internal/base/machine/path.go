package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"runtime"
	"strings"
	"sync"
)

// PathID names some absolute paths on this computer, and gives away neither them nor the computer. On Linux it changes when the computer restarts.
func PathID(paths ...string) uint64 { return pathID(ID(), paths) }

// LastingPathID is a PathID that outlasts a restart. Computers that were cloned from one image may share it.
func LastingPathID(paths ...string) uint64 { return pathID(lastingID(), paths) }

func pathID(computer string, paths []string) uint64 {
	sum := sha256.Sum256([]byte(strings.Join(append([]string{Given(), computer}, paths...), "\x00")))
	return binary.BigEndian.Uint64(sum[:])
}

// lastingID is empty on a system that has none, as in most containers.
var lastingID = sync.OnceValue(func() string {
	if runtime.GOOS == "darwin" || runtime.GOOS == "windows" {
		return ID()
	}
	id, _ := os.ReadFile("/etc/machine-id")
	return strings.TrimSpace(string(id))
})
