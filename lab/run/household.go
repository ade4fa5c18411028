//go:build linux

package run

import (
	"time"

	"umbra/lab/check"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
)

// MaxUploadExceeded is the violation of a host that sent more than --max-upload.
const MaxUploadExceeded = "max-upload-exceeded"

const (
	// uploadSlack allows for a second's two ends being read a little late.
	uploadSlack = 1.02
	// leastPings is how many a relay needs for a p95 of its own: 20 seconds' worth.
	leastPings = 200
	// givingWay is how many seconds a relay gets to make room for a rival.
	givingWay = int(netmodel.GivingWay / time.Second)
)

// homes measures how good a guest each viewer is on its household's uplink.
type homes struct {
	byHost   map[int]*home
	peakMbps float64 // the most that one viewer offered its uplink in a second
}

type home struct {
	// pings is the delay added while it relayed, with no rival on the line.
	pings fabric.Lateness
	count int
	// rivalFor is the seconds that a rival has run. The sums start after givingWay.
	rivalFor              int
	rivalBytes, lineBytes float64
	exceeded              bool
}

func (c *conductor) takeHousehold(h *host, t fabric.Traffic, second int, measured bool) {
	if c.homes.byHost == nil {
		c.homes.byHost = map[int]*home{}
	}
	hm := c.homes.byHost[t.Host]
	if hm == nil {
		hm = new(home)
		c.homes.byHost[t.Host] = hm
	}
	mbps := float64(sent(t)+t.Dropped) / bytesPerMegabit / float64(h.seats)
	c.homes.peakMbps = max(c.homes.peakMbps, mbps)
	if c.MaxUploadMbps > 0 && mbps > c.MaxUploadMbps*uploadSlack && !hm.exceeded {
		hm.exceeded = true
		c.checker.Violate(MaxUploadExceeded, 0, check.Due(second), "host %d sent %.2f Mbps for a second, with a limit of %g", t.Host, mbps, c.MaxUploadMbps)
	}
	if h.line.Rival {
		if hm.rivalFor++; hm.rivalFor > givingWay {
			hm.rivalBytes += float64(t.RivalBytes)
			hm.lineBytes += h.line.UploadMbps * bytesPerMegabit
		}
		return
	}
	// What a rival left in the queue is not the relay's doing.
	if hm.rivalFor = max(min(hm.rivalFor, givingWay)-1, 0); hm.rivalFor == 0 && measured && t.Sent[fabric.Stream] >= c.halfASecond() {
		for _, delay := range t.Pings {
			hm.pings.Add(delay)
			hm.count++
		}
	}
}

type householdFigures struct {
	Relays int `json:"relays"`
	// The delay that relays added to pings: p95 over all, and the worst relay's.
	PingP95Ms      float64 `json:"ping_added_p95_ms"`
	WorstPingP95Ms float64 `json:"worst_relay_ping_added_p95_ms"`
	// RivalShare is the least share of its line that a competing upload got.
	RivalShare    *float64 `json:"least_rival_share,omitempty"`
	PeakMbps      float64  `json:"peak_upload_mbps"`
	MaxUploadMbps float64  `json:"max_upload_mbps,omitempty"`
}

func (h *homes) figures(maxUploadMbps float64) householdFigures {
	f := householdFigures{PeakMbps: h.peakMbps, MaxUploadMbps: maxUploadMbps}
	var all fabric.Lateness
	for _, hm := range h.byHost {
		all.Merge(&hm.pings)
		if hm.count >= leastPings {
			f.Relays++
			f.WorstPingP95Ms = max(f.WorstPingP95Ms, milliseconds(hm.pings.Quantile(0.95)))
		}
		if share := hm.rivalBytes / hm.lineBytes; hm.lineBytes > 0 && (f.RivalShare == nil || share < *f.RivalShare) {
			f.RivalShare = &share
		}
	}
	f.PingP95Ms = milliseconds(all.Quantile(0.95))
	return f
}

// halfASecond is that much of the stream, in bytes.
func (c *conductor) halfASecond() int64 { return int64(c.scenario.Stream.Mbps * bytesPerMegabit / 2) }
