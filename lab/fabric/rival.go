package fabric

import "time"

// rivalRoundTrip is the rival's round trip when the uplink's queue is empty.
const rivalRoundTrip = 40 * time.Millisecond

// rival is somebody else in the household uploading a large file. It behaves
// as TCP Reno does: it widens its window until the modem's queue overflows,
// then halves it. Its packets take room on the uplink and go nowhere.
type rival struct {
	window    float64         // packets
	acks      []time.Duration // when each packet in flight is acknowledged
	lostOnce  bool            // slow start is over
	recovered time.Duration   // losses before this belong to the last one
}

func (r *rival) advance(now time.Duration, p *port) {
	r.window = max(r.window, 2)
	for ; len(r.acks) > 0 && r.acks[0] <= now; r.acks = r.acks[1:] {
		if r.lostOnce {
			r.window += 1 / r.window
		} else {
			r.window++
		}
	}
	for float64(len(r.acks)) < r.window {
		done, ok := p.links.Up.Send(now, mtu)
		if !ok {
			if now >= r.recovered {
				r.window, r.lostOnce, r.recovered = r.window/2, true, now+p.links.Up.Backlog(now)+rivalRoundTrip
			}
			return
		}
		r.acks = append(r.acks, done+rivalRoundTrip)
		p.traffic.RivalBytes += mtu
	}
}
