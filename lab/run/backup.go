//go:build linux

package run

import (
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/netmodel"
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
	if w.hosts[p.Host].line.Role == netmodel.Hidden {
		start.Servers = w.servers
	} else if w.scenario.HidesAnOrigin() {
		start.Pass = w.pass
	}
	switch {
	case p.Backup && w.key == nil, p.IsOrigin() && w.scenario.HidesAnOrigin() && !w.serversKnown:
		return
	case p.Backup:
		start.Key = w.key
	case p.IsOrigin() && w.scenario.Backup != nil && !w.scenario.Backup.Hidden:
		start.BackupLine = new(w.hosts[check.BackupHost].line)
	}
	w.order(p.Host, start)
}

// startHidden starts the first origin of a broadcast that hides one, once the servers have their addresses.
func (w *world) startHidden() {
	if w.serversKnown = true; w.scenario.HidesAnOrigin() {
		w.orderStart(w.procs[w.latest[check.OriginPeer]])
	}
}

// takeKey starts the backup origin, if there is one, when the first origin has made the key.
func (w *world) takeKey(key []byte) {
	first := w.key == nil
	if w.key = key; first && w.scenario.Backup != nil {
		w.orderStart(w.procs[w.latest[check.BackupPeer]])
	}
}
