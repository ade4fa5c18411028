//go:build linux

package run

import (
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/part"
	"umbra/lab/scenario"
)

func backupMbps(s *scenario.Scenario) float64 {
	if s.Backup == nil {
		return 0
	}
	return s.Backup.UploadMbps
}

// orderStart has a part start a process. The backup origin's first start waits for the first origin's key.
func (w *world) orderStart(p director.Process) {
	start := part.Start{Process: p, At: w.now(), Link: w.link}
	switch {
	case p.Backup && w.key == nil:
		return
	case p.Backup:
		start.Key = w.key
	case p.IsOrigin() && w.scenario.Backup != nil:
		start.BackupLine = new(w.hosts[check.BackupHost].line)
	}
	w.order(p.Host, start)
}

// takeKey starts the backup origin, if there is one, when the first origin has made the key.
func (w *world) takeKey(key []byte) {
	first := w.key == nil
	if w.key = key; first && w.scenario.Backup != nil {
		w.orderStart(w.procs[w.latest[check.BackupPeer]])
	}
}
