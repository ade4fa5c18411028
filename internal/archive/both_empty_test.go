package archive_test

import (
	"net"
	"testing"
	"time"
)

// onlyTo sends to one port, and drops the rest.
type onlyTo struct {
	net.PacketConn
	port int
}

func (c onlyTo) WriteTo(p []byte, to net.Addr) (int, error) {
	if to.(*net.UDPAddr).Port != c.port {
		return len(p), nil
	}
	return c.PacketConn.WriteTo(p, to)
}

// Both disks are lost, and the first origin ends its recovery while the backup is still in doubt.
func TestABackupOnAnEmptyDiskMakesTheOtherOriginHoldNoStation(t *testing.T) {
	for name, doubt := range map[string]func(s *swarm, backup *host){
		"it restarts with part of the history": func(s *swarm, backup *host) { s.copyCheckpoints(s.keepers[0], backup) },
		"it knows of no recent run": func(_ *swarm, backup *host) {
			backup.cfg.ClockOffset = func() time.Duration { return 48 * time.Hour }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			east := s.authority()
			s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
			s.origin.wipe()
			for _, h := range s.keepers {
				h.stop()
			}
			backup := s.addBackup()
			s.awaitAdmin(backup)
			backup.stop()
			doubt(s, backup)
			port := s.origin.addr.Port
			backup.wrap = func(c net.PacketConn) net.PacketConn { return onlyTo{c, port} }
			restartAll(s.origin, backup)
			s.awaitReadings(backup)
			restartAll(s.keepers...)
			s.await("the station adds a file", func() bool { return s.addOneAs(east) == nil })
		})
	}
}
