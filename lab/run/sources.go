//go:build linux

package run

import (
	"time"

	"umbra/lab/check"
	"umbra/lab/fabric"
	"umbra/lab/part"
)

// sources sorts the archive traffic that leaves the stations and the origin.
// The switch cannot see into QUIC, so what is data is told by size and time:
// full datagrams, in the seconds when the origin says that it sent pieces.
type sources struct {
	// fileBytes is all the archive traffic of stations, and the origin's while it adds files.
	fileBytes int64
	adding    int  // commands that add at the origin
	added     bool // one of them has ended since the origin's last second

	full   []int64 // by second, the origin's bytes in full archive datagrams
	pushed int64   // the origin's count at its last status, and when that came
	asked  time.Duration
	pushes map[int]bool // by second
}

func newSources(seconds int) sources {
	return sources{full: make([]int64, seconds), pushes: map[int]bool{}}
}

func (s *sources) takeIngested(done part.Ingested) {
	if done.Host == check.OriginHost {
		s.adding, s.added = s.adding-1, true
	}
}

func (s *sources) takeTraffic(second int, t fabric.Traffic, station bool) {
	if t.Host == int(check.OriginHost) {
		s.full[second] = t.Full
		station, s.added = s.adding > 0 || s.added, false
	}
	if station {
		s.fileBytes += t.Sent[fabric.Archive]
	}
}

// takeStatus marks the seconds since the origin's last status, and one more for what was still queued.
func (s *sources) takeStatus(status part.Status) {
	if status.PushedBytes != s.pushed && status.PushedBytes != 0 {
		for second := s.asked / time.Second; second <= status.At/time.Second+1; second++ {
			s.pushes[int(second)] = true
		}
	}
	s.pushed, s.asked = status.PushedBytes, status.At
}

// withoutData takes the pieces that the origin sent out of its control traffic.
func (s *sources) withoutData(traffic []check.Traffic) []check.Traffic {
	for second := range traffic {
		if s.pushes[second] {
			traffic[second].OriginControl -= s.full[second]
		}
	}
	return traffic
}
