package play

// The numbers that the origin signs are the same on every gateway, but they leap at a restart, a takeover or a gap. Most players then go on.
// One that holds to RFC 8216, 6.2.2, stands still. So a gateway has a second playlist of the same segments, which it numbers itself.

import (
	"net/http"
	"strings"

	"umbra/internal/stream/playout"
)

// unbrokenEnding follows the picture's name in that playlist's.
const unbrokenEnding = "-unbroken.m3u8"

func needsUnbroken(userAgent string) bool { return strings.Contains(userAgent, "GStreamer") }

// redirectToUnbroken gives such a player the other address. A cache that ignores the player's name thus never mixes the two playlists.
func (g *Gateway) redirectToUnbroken(w http.ResponseWriter) {
	w.Header().Set("Location", g.name+unbrokenEnding)
	w.Header().Set("Cache-Control", noCaching)
	w.WriteHeader(http.StatusFound)
}

// unbrokenAfter returns the file as that playlist has it after last, which may be nil. The numbers begin at the signed ones, and never
// pass those, so they also rise when the gateway restarts.
func (f *gatewayFile) unbrokenAfter(last *gatewayFile) *liveFile {
	own := &liveFile{number: f.number, breaks: f.breaks, keyframe: f.keyframe, time: f.time, length: f.length}
	if last != nil {
		before := last.unbroken
		own.number, own.breaks, own.start = before.number+1, before.breaks, before.start+before.length
		if f.leaps || !f.goesOn {
			own.breaks++
		}
	}
	return own
}

func (g *Gateway) unbrokenPlaylist(v *gatewayView) []byte {
	var all liveList
	for _, f := range v.files {
		all = append(all, f.unbroken)
	}
	listed := all.window()
	list := listed.playlist(false, func(i int) (uri, initURI string) {
		f := v.files[len(all)-len(listed)+i]
		return g.name + "/" + f.name, g.name + "/" + f.initName
	})
	list.ended, list.blocking = v.state == playout.Ended, false
	return list.text()
}
