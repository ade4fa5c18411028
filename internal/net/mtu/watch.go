// Package mtu finds out that a viewer's line drops the stream's full datagrams and passes the short ones, as some
// hotel lines and tunnels do. Such a line answers every question over UDP, and yet only TCP can carry the stream.
package mtu

import (
	"time"

	"umbra/internal/net/wire"
)

const (
	// holesJudged is how many separate losses are judged together. A stream of 2 Mbps has that many slices in 2 s.
	holesJudged = 48
	// leastHoles are enough if they add up to manyMissing datagrams. A joiner then knows before it gives its place up.
	leastHoles, manyMissing = 8, 100
	// wholeRun short datagrams with none missing between them show that no full ones are being sent.
	wholeRun = 16
	// provenFor is how long one full datagram clears the line. In that time a viewer leaves a parent that only pretends to send them.
	provenFor = 4 * time.Second
)

// Watch follows the numbers of the lane that brings the stream. The zero value is ready.
type Watch struct {
	fullAt time.Time
	lane   wire.ConnID
	next   uint32
	series
}

// series is the short datagrams that have come since the last full one. It goes on across lanes, since the viewer soon leaves a parent on such a line.
type series struct {
	came, missing, holes int
	sinceHole            int
}

// mostlyHoles reports whether most of the datagrams that came were the ends of larger slices.
func (s series) mostlyHoles() bool {
	return s.holes >= leastHoles && s.missing >= manyMissing && 2*s.holes > s.came
}

// Take notes a datagram that a lane's keys have opened, and reports whether it completes the evidence against the line.
// Only a slice's last datagram is short, so such a line loses some datagrams of every slice. An outage makes a single hole.
func (w *Watch) Take(now time.Time, p *wire.Packet, size int) (tooSmall bool) {
	switch {
	case size >= wire.MaxDatagram:
		*w = Watch{fullAt: now}
	case p.Local != w.lane && p.Msg == nil:
		w.lane, w.next = p.Local, p.Num+1
	case p.Local == w.lane && p.Num < w.next: // it was only late
		w.came, w.missing = w.came+1, w.missing-1
	case p.Local == w.lane:
		skipped := int(p.Num - w.next)
		w.came, w.missing, w.holes, w.next = w.came+1, w.missing+skipped, w.holes+min(skipped, 1), p.Num+1
		w.sinceHole++
		if skipped > 0 {
			w.sinceHole = 0
		}
		judged := w.holes == holesJudged
		tooSmall = (w.mostlyHoles() || judged && 2*w.missing >= w.came) && now.Sub(w.fullAt) > provenFor
		if tooSmall || judged || w.holes == 0 || w.sinceHole == wholeRun {
			w.series = series{}
		}
	}
	return tooSmall
}
