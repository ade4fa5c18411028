package testport

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestAReservedPortIsFreeWhileOtherTestsStartPrograms(t *testing.T) {
	exec.Command("true").Run() // the first start forks once without the lock, to see what the kernel offers
	ctx, stop := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer stop()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				exec.Command("true").Run()
			}
		})
	}
	for range 300 {
		socket, err := net.ListenPacket("udp", address(Reserve(t)))
		if err != nil {
			t.Fatal(err)
		}
		socket.Close()
	}
}
