package play

// What a gateway's playlist does for the habits of one kind of player.

import (
	"slices"
	"time"
)

// ffmpeg and mpv quit after 100 reloads with nothing new, and reload after half the target duration. A cache answers at once,
// so only the playlist can slow them. With a target of this part of the outage so far, their reloads last for over ten hours.
const outagePart = 5

// outageTarget is the target duration for those players.
func (v *gatewayView) outageTarget() time.Duration {
	return (time.Since(v.added) / outagePart).Truncate(time.Second)
}

// beginsAfterOwnGap reports whether the playlist's run follows chunks that only this gateway has missed. Other gateways
// list that segment with no discontinuity, and most players need them all to agree. VLC would wait the gap out.
func (v *gatewayView) beginsAfterOwnGap() bool {
	files, _ := v.run()
	return slices.Index(v.files, files[0]) > 0 && !files[0].leaps
}
