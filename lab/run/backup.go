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
func (c *conductor) orderStart(p director.Process) {
	start := part.Start{Process: p, At: c.now(), Link: c.link}
	switch {
	case p.Backup && c.key == nil:
		return
	case p.Backup:
		start.Key = c.key
	case p.IsOrigin() && c.scenario.Backup != nil:
		start.BackupLine = new(c.hosts[check.BackupHost].line)
	}
	c.order(p.Host, start)
}

// takeKey starts the backup origin, if there is one, when the first origin has made the key.
func (c *conductor) takeKey(key []byte) {
	first := c.key == nil
	if c.key = key; first && c.scenario.Backup != nil {
		c.orderStart(c.procs[c.latest[check.BackupPeer]])
	}
}
