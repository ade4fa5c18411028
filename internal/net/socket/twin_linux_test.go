package socket

import (
	"net/netip"
	"testing"
)

func TestFurtherOutboxesShareThePortAndTakeNothingFromIt(t *testing.T) {
	for listen, host := range map[string]string{"127.0.0.1:0": "127.0.0.1", "[::1]:0": "::1", ":0": "127.0.0.1"} {
		t.Run(listen, func(t *testing.T) {
			server, atServer := serve(t, listen)
			addr := netip.AddrPortFrom(netip.MustParseAddr(host), server.Addr().Port())
			for i := range byte(8) {
				out := server.NewOutbox()
				child, atChild := serve(t, netip.AddrPortFrom(addr.Addr(), 0).String())
				out.Queue(Path{Remote: child.Addr()}, 1)[0] = i
				out.Flush()
				if d := <-atChild; d.Remote != addr || d.Data[0] != i {
					t.Fatalf("outbox %d sent %+v", i, d)
				}
				child.Write(Path{Remote: addr}, []byte{i})
				if d := <-atServer; d.Data[0] != i {
					t.Fatalf("child %d sent %+v", i, d)
				}
			}
			second, err := Listen(addr.String())
			if err == nil {
				second.Close()
				t.Error("another program can take the port")
			}
		})
	}
}
