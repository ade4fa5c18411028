package pictures

import (
	"crypto/ed25519"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// metered counts the bytes that a process sends in each picture.
type metered struct {
	*outbox
	bytes [chunk.Pictures]int
}

func (m *metered) Send(p *wire.Packet) {
	m.bytes[p.Picture] += p.Size()
	m.outbox.Send(p)
}

func TestBothPicturesTogetherStayInsideTheUploadLimit(t *testing.T) {
	const limit = 3 * unit.Mbps
	h := newHome(t, fastLine)
	line, cfg := &metered{outbox: h.above}, h.origin.config
	cfg.MaxUpload = limit
	h.origin = NewOrigin(h.now, failover.BroadcasterConfig{OriginConfig: tree.OriginConfig{
		Config: cfg, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Rate: fullRate, SmallRate: smallRate, Began: h.now, Reserve: func(uint64) {},
	}}, line)
	watching := h.viewer.cfg
	watching.WholeSmall = h.below
	h.viewer = NewViewer(h.now, watching, eye{h.below, h, chunk.Full})
	var most int // in a second with both
	for second := range 30 {
		if second == 15 { // nothing arrives for 3 s, so both pictures have a backlog
			for range 300 {
				h.run(0.01)
				h.inFlight = nil
			}
		}
		line.bytes = [chunk.Pictures]int{}
		h.run(1)
		if line.bytes[chunk.Small] > smallRate.Bytes(time.Second/2) {
			most = max(most, line.bytes[chunk.Full]+line.bytes[chunk.Small])
		}
	}
	if rate := unit.RateOf(most, time.Second); rate > limit || rate < limit.Times(0.85) {
		t.Errorf("under a limit of %v, its busiest second took %v", limit, rate)
	}
}
