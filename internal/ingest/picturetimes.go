package ingest

import (
	"cmp"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// pictureTimes gives times to the pictures that their container left without. MPEG-TS needs a
// timestamp only every 0.7 s, and has one at most for each PES packet.
type pictureTimes struct {
	dts, pts media.Ticks // of the last picture
	order    uint32      // its picture order count
	stamped  media.Ticks // the DTS of the last picture that had one
	since    media.Ticks // pictures since then, or zero if none has had one
	interval media.Ticks // the mean between the last two that had one
	idrDelay media.Ticks
	reorders bool
	// sendsDTS says that the encoder has given a picture two times. Until then, decoding stands in for it.
	sendsDTS bool
	decoding decodingTimes
}

func (t *pictureTimes) of(stamp elementary.Stamp, slice elementary.Slice) (dts, pts media.Ticks) {
	var fields media.Ticks
	ordered := !slice.IDR && slice.OrderBits > 0
	if ordered {
		fields = media.Ticks(orderSince(t.order, slice))
	}
	if t.sendsDTS = t.sendsDTS || stamp.DTS != stamp.PTS; stamp.Known && !t.sendsDTS {
		stamp.DTS = t.decoding.of(stamp.PTS, t.pts, fields < 0)
	}
	if dts, pts = stamp.DTS, stamp.PTS; stamp.Known {
		if step := (dts - t.stamped) / max(t.since, 1); t.since > 0 && step > 0 && step <= maxExposure {
			t.interval = step
		}
		t.stamped, t.since, t.reorders = dts, 1, t.reorders || pts != dts
	} else {
		interval := cmp.Or(t.interval, statedInterval(slice.SPS), usualInterval)
		dts = t.dts + interval
		if pts = dts + t.idrDelay; t.reorders && ordered {
			pts = t.pts + interval*fields/2
		}
		if t.since > 0 {
			t.since++
		}
	}
	if slice.IDR {
		t.idrDelay = pts - dts
	}
	t.dts, t.pts, t.order = dts, pts, slice.Order
	return dts, pts
}

// statedInterval is the time between pictures according to the SPS, or zero if it does not say.
func statedInterval(sps *elementary.SPS) media.Ticks {
	if fps := sps.FPS(); fps > 0 && fps <= maxStatedFPS {
		return min(media.Ticks(float64(media.Second)/fps+0.5), maxExposure)
	}
	return 0
}

// maxStatedFPS bounds the frame rates that are believed. Encoders with a variable rate state their clock's.
const maxStatedFPS = 240
