package archive_test

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
)

// Before the replay starts, the viewer's requests must fit in a few seconds of the least upload limit.
func TestAViewerWithLittleUploadListsTheShowFromFewKeepers(t *testing.T) {
	const limit, keepers, seconds = 100_000 / 8, 17, 4
	s, socket := newSlowSwarm(t), new(sending)
	for range keepers {
		s.addKeeper(func(h *host) { h.cfg.Tick = slowTick })
	}
	s.awaitKeepers(keepers)
	for seq := range uint64(8) {
		s.archived(s.show(seq+1, noise(1000), s.keepers))
	}
	viewer := s.newHost("viewer")
	viewer.cfg.KeepBytes, viewer.cfg.Link, viewer.cfg.Spare = 0, s.freshLink(), func() float64 { return 0.088 }
	viewer.wrap = func(c net.PacketConn) net.PacketConn { socket.PacketConn = c; return socket }
	viewer.start()
	began := time.Now()
	for _, path := range []string{"items?stream=1", "show", fmt.Sprintf("file/%s/x", s.archived(catalogue.Stream+"/"+catalogue.ChunkName(7, 1)).SHA256)} {
		if reply := s.request(viewer.peer.Handler(), "/archive/"+path); reply.Code != http.StatusOK {
			t.Fatalf("%s gave %d: %s", path, reply.Code, reply.Body)
		}
	}
	if sent := socket.bytes.Load(); float64(sent) > limit*max(seconds, time.Since(began).Seconds()) {
		t.Errorf("it sent %d bytes", sent)
	}
}
