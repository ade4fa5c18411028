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

// owedFiles stay listed after an outage, until each of those players has reloaded.
type owedFiles struct {
	from  uint64
	until time.Time
}

// noteReturn comes just before a file is added.
func (v *gatewayView) noteReturn() {
	if wait := v.outageTarget() / 2; len(v.files) > 0 && wait > holdBack/2 {
		_, all := v.run()
		v.owed = owedFiles{all.window()[0].number, time.Now().Add(wait + holdBack)}
	}
}

func (o owedFiles) of(all liveList) liveList {
	return all[slices.IndexFunc(all, func(f *liveFile) bool { return f.number >= o.from }):]
}

// beginsAfterOwnGap reports whether the playlist's run follows chunks that only this gateway has missed. Other gateways
// list that segment with no discontinuity, and most players need them all to agree. VLC would wait the gap out.
func (v *gatewayView) beginsAfterOwnGap() bool {
	files, _ := v.run()
	return slices.Index(v.files, files[0]) > 0 && !files[0].leaps && !files[0].goesOn
}
