package netmodel

import "time"

const (
	// rivalRoundTrip is the rival's round trip when the link's queue is empty.
	rivalRoundTrip = 40 * time.Millisecond
	rivalPacket    = 1500
)

// GivingWay is how long others get to make room for a rival before its share of the line counts.
const GivingWay = 10 * time.Second

// rival is somebody else in the household moving a large file. It behaves as TCP Reno
// does: it widens its window until the link drops a packet, and then halves it. Its packets take room
// on the link and go nowhere. It needs no timer, because the link plays its past whenever it is used.
type rival struct {
	window   float64 // packets
	flying   []fate
	halvedAt time.Duration // packets sent before this were lost in the same event
	lostOnce bool          // slow start is over
	bytes    int64
}

// fate is what the rival will learn of a packet, and when.
type fate struct {
	sent, known time.Duration
	lost        bool
}

// Compete starts a bulk transfer on the link, or ends it.
func (l *Link) Compete(now time.Duration, on bool) {
	if l.playRival(now); !on {
		l.rival = nil
	} else if l.rival == nil {
		l.rival = &rival{window: 2}
		l.rival.send(now, l)
	}
}

// TakeRivalBytes returns what the bulk transfer has got through since the last call.
func (l *Link) TakeRivalBytes(now time.Duration) (bytes int64) {
	if l.playRival(now); l.rival != nil {
		bytes, l.rival.bytes = l.rival.bytes, 0
	}
	return bytes
}

func (l *Link) playRival(until time.Duration) {
	for r := l.rival; r != nil && r.flying[0].known <= until; {
		f := r.flying[0]
		switch r.flying = r.flying[1:]; {
		case f.lost && f.sent >= r.halvedAt:
			r.window, r.halvedAt, r.lostOnce = max(r.window/2, 2), f.known, true
		case f.lost || f.sent < r.halvedAt:
		case r.lostOnce:
			r.window += 1 / r.window
		default:
			r.window++
		}
		r.send(f.known, l)
	}
}

func (r *rival) send(now time.Duration, l *Link) {
	for float64(len(r.flying)+1) <= r.window {
		ok := l.admit(now, rivalPacket, 1).Count == 1
		if ok {
			r.bytes += rivalPacket
		}
		r.flying = append(r.flying, fate{sent: now, known: now + l.backlog(now) + rivalRoundTrip, lost: !ok})
	}
}
