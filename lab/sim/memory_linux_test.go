package sim

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
)

var usedMemory []byte

// It needs a heap that no other test has used, so it runs in a process of its own.
func TestPreparingTheHeapTakesOnlyAddressSpace(t *testing.T) {
	skipUnderRace(t)
	const inChild = "UMBRA_TEST_HEAP"
	if os.Getenv(inChild) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	usedMemory = make([]byte, 8<<20) // it leaves used pages at the heap's end
	usedMemory = nil
	runtime.GC()
	PrepareHeap(256 << 20)
	var size, resident int
	pages, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(pages), &size, &resident)
	}
	if megabytes := resident * os.Getpagesize() >> 20; err != nil || megabytes > 200 {
		t.Errorf("the process has %d MB, %v", megabytes, err)
	}
}
