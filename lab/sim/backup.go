package sim

import (
	"hash/crc32"
	"net/netip"

	"umbra/internal/net/forward"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/netmodel"
)

// backupAddress is the backup origin's, as the link names it.
var backupAddress = netmodel.Endpoint{IP: addressOf(check.BackupHost, 0), Port: firstPort}.AddrPort()

// broadcasterConfig configures either origin.
func (s *simulation) broadcasterConfig(p *process, spec director.Process, origin netip.AddrPort) failover.BroadcasterConfig {
	config := failover.BroadcasterConfig{
		OriginConfig: s.originConfig(p, origin), Addr: origin,
		Fingerprint: func(chunk []byte) uint64 { return uint64(crc32.ChecksumIEEE(chunk)) },
		OnDuty: func(acting bool, why failover.Cause) {
			if p.traced {
				p.trace("ACTING %v, because %s", acting, why)
			}
			if a := p.archivist; a != nil && a.registrar != nil {
				a.registrar.SetActing(acting)
			}
		},
	}
	if spec.Backup {
		config.Backup, config.Addr, config.Upload = true, backupAddress, rateOf(s.scenario.Backup.UploadMbps)
	}
	if s.hidden[p.host.id] {
		config.Addr = s.doors(forward.SeatOf(spec.Backup))[0]
	}
	p.keepDecisions(&config)
	if e := s.scenario.Origin.Expects; e != nil && p.id == 0 { // later runs and the backup have to remember it, or hear of it
		word := decision.Expectation{Viewers: e.Viewers, AtMS: int64(firstChunkAt.Add(e.At.D())) / 1e6}
		config.Decisions = config.Decisions.Merge(config.Decisions.Next(p.now(), decision.Expected, word.Value()))
		config.OnDecisions(config.Decisions)
	}
	return config
}

// record makes a change to what both origins write. Their hosts run side by side, so the backup's waits for the end of the window.
func (h *host) record(change func()) {
	if h.id == check.OriginHost {
		change()
	} else {
		h.sim.fromBackup = append(h.sim.fromBackup, change)
	}
}

func (s *simulation) recordBackup() {
	for _, change := range s.fromBackup {
		change()
	}
	s.fromBackup = s.fromBackup[:0]
}
