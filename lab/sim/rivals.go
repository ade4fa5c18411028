package sim

import (
	"time"

	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// rivalry measures the share of its line that a competing upload gets, once others have had time to give way.
type rivalry struct {
	on               bool
	from             time.Duration // when the counting begins
	bytes, lineBytes float64
}

func (s *simulation) Compete(id check.HostID, download, on bool) {
	s.onHost(id, func(h *host) {
		if download {
			h.line.Down.Compete(h.now, on)
			return
		}
		if h.rivalry == nil {
			h.rivalry = new(rivalry)
		}
		if r := h.rivalry; on != r.on {
			h.countRival()
			r.on, r.from = on, h.now+netmodel.GivingWay
			h.line.Up.Compete(h.now, on)
			h.after(r.from, h.countRival)
		}
	})
}

func (h *host) countRival() {
	r, bytes := h.rivalry, h.line.Up.TakeRivalBytes(h.now)
	if r.on && h.now > r.from {
		r.bytes += float64(bytes)
		r.lineBytes += (h.now - r.from).Seconds() * h.line.Up.Mbps() * 1e6 / 8
		r.from = h.now
	}
}

// householdFigures are those of the lab's that the simulator has too.
type householdFigures struct {
	// RivalShare is the least share of its line that a competing upload got.
	RivalShare *float64 `json:"least_rival_share,omitempty"`
}

// add takes a host's figures at the end of the run.
func (f *householdFigures) add(h *host) {
	if h.rivalry == nil {
		return
	}
	h.countRival()
	if share := h.rivalry.bytes / h.rivalry.lineBytes; h.rivalry.lineBytes > 0 && (f.RivalShare == nil || share < *f.RivalShare) {
		f.RivalShare = &share
	}
}
