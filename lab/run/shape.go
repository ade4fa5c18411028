//go:build linux

package run

import (
	"umbra/internal/stream/chunk"
	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/part"
)

// settledPolls is how often a parent must be named before the switch's last
// whole second lies within its time.
const settledPolls = 3

// shape follows the tree as the peers report it.
type shape struct {
	peers map[string]check.PeerID // by the name in /status
	links map[check.ProcID]*link
	check treeCheck
}

type link struct {
	parent      check.ProcID
	smallParent check.ProcID
	named       int // polls on end
	counters    part.Counters
	uploadMbps  float64 // its own figure
	uploadRatio float64
	relaying    string
}

// treeCheck counts the seconds in which a viewer with a settled parent got the
// stream from that parent's host, and those in which it got it from elsewhere.
type treeCheck struct {
	Agreed    int `json:"agreed"`
	Disagreed int `json:"disagreed"`
}

func newShape() shape {
	return shape{peers: map[string]check.PeerID{}, links: map[check.ProcID]*link{}}
}

func (c *conductor) takeStatus(s part.Status) {
	if s.At > c.scenario.Duration.D() {
		return
	}
	l := c.shape.links[s.Proc]
	if l == nil {
		l = &link{parent: check.NoProc, smallParent: check.NoProc}
		c.shape.links[s.Proc] = l
	}
	if _, known := c.shape.peers[s.Name]; !known && s.Name != "" {
		c.shape.peers[s.Name] = c.world.procs[s.Proc].Peer
		c.trace(s.At, s.Proc, "is %s", s.Name)
	}
	for figure, value := range s.Figures {
		c.checker.Console.SawFigure(s.Proc, s.At, figure, value)
	}
	if s.ArchiveLink != "" {
		c.archive.link = s.ArchiveLink
		if !c.world.procs[s.Proc].Backup {
			c.sources.takeStatus(s)
		}
	}
	parent, smallParent := c.processNamed(s.Parent), c.processNamed(s.SmallParent)
	for _, named := range []check.ProcID{parent, smallParent} {
		if named != check.NoProc {
			c.world.hosts[c.world.procs[s.Proc].Host].parents[c.world.procs[named].Host] = true
		}
	}
	if smallParent != l.smallParent {
		l.smallParent, l.named = smallParent, 0
		c.trace(s.At, s.Proc, "small parent p%d", smallParent)
		c.checker.Observe(check.Observation{Kind: check.SawParent, Proc: s.Proc, At: s.At, Picture: chunk.Small, Parent: smallParent})
	}
	if parent != l.parent {
		l.parent, l.named = parent, 0
		c.trace(s.At, s.Proc, "parent p%d", parent)
	}
	c.checker.Observe(check.Observation{Kind: check.SawParent, Proc: s.Proc, At: s.At, Parent: parent})
	c.checker.Observe(check.Observation{Kind: check.SawRefusals, Proc: s.Proc, At: s.At, Size: s.Counters.Refusals})
	if l.counters = s.Counters; s.UploadMbps != l.uploadMbps {
		l.uploadMbps = s.UploadMbps
		c.trace(s.At, s.Proc, "takes its upload for %.2f Mbps", s.UploadMbps)
	}
	if s.Relaying != l.relaying {
		l.relaying = s.Relaying
		c.trace(s.At, s.Proc, "%s", s.Relaying)
	}
	if p := c.world.procs[s.Proc]; !p.IsOrigin() && c.world.hosts[p.Host].seats == 1 {
		l.uploadRatio = s.UploadMbps / c.world.hosts[p.Host].line.UploadMbps
	}
	if l.named++; l.named >= settledPolls && parent != check.NoProc {
		c.holdAgainstSwitch(s, l)
	}
}

// processNamed returns the newest process of the peer with that name in /status, or NoProc.
func (c *conductor) processNamed(name string) check.ProcID {
	if peer, known := c.shape.peers[name]; known {
		return c.world.latest[peer]
	}
	return check.NoProc
}

// holdAgainstSwitch leaves out shared hosts and hidden origins, whose bytes cannot be told apart.
func (c *conductor) holdAgainstSwitch(s part.Status, l *link) {
	h := c.world.hosts[c.world.procs[s.Proc].Host]
	if h.seats > 1 || h.line.Role == netmodel.Hidden {
		return
	}
	named := map[check.HostID]bool{c.world.procs[l.parent].Host: true}
	// To the switch, the small picture and the past look like the stream.
	for _, name := range append(s.AlsoFrom, s.SmallParent, s.PastParent) {
		if other := c.processNamed(name); other != check.NoProc {
			named[c.world.procs[other].Host] = true
		}
	}
	var all, fromNamed int64
	for sender, bytes := range h.stream {
		if named[check.HostID(sender)] {
			fromNamed += bytes
		}
		if !c.onlyProbes(sender, s.Proc) {
			all += bytes
		}
	}
	judged, agrees := c.checker.SawStream(s.Proc, s.At, all, fromNamed)
	switch {
	case agrees:
		c.shape.check.Agreed++
	case judged:
		c.shape.check.Disagreed++
	}
}

// onlyProbes reports whether a host runs a browser that cannot be feeding the viewer, because it is the viewer's child or
// has no parent. The switch cannot tell the bursts with which such a browser measures its upload from the stream.
func (c *conductor) onlyProbes(host int, viewer check.ProcID) bool {
	h := c.world.hosts[host]
	l := c.shape.links[h.newest]
	if h.seats != 1 || l == nil || !c.world.procs[h.newest].Kind.InBrowser() {
		return false
	}
	return h.newest != c.shape.links[viewer].parent && (l.parent == viewer || l.parent == check.NoProc)
}
