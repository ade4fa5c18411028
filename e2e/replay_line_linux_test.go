package e2e

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"umbra/lab/browser"
)

const reportVideo = `setInterval(() => {
	const v = document.querySelector("video");
	if (v.ended) (v.currentTime = 0), v.play();
	fetch("video", {method: "POST", body: JSON.stringify({At: v.currentTime, Width: v.videoWidth})});
}, 200)`

// The full picture has 2 Mbps, and the line first drops what is over 0.8 Mbps.
func TestTheReplayChangesPictureWithItsLineInEveryBrowser(t *testing.T) {
	for _, program := range []string{browser.Chromium, browser.Firefox} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			if need(t, "nft"); !ownNetwork(t) {
				return
			}
			// Firefox connects only if it has a default route. This one leads nowhere.
			shell(t, "ip link add near type veth peer name far && ip addr add 198.51.100.9/24 dev near && ip link set near up && ip link set far up && ip route add default dev near")
			keeper := publicHost(t, 1)
			shell(t, `nft 'add table ip line; add chain ip line out { type filter hook input priority 0; }
				add rule ip line out ip saddr %s th sport 7400 limit rate over 100 kbytes/second drop'`, keeper)
			link, _, _ := serveRecordingOf(t, "-s 704x396 -b:v 2M -minrate 2M -maxrate 2M -bufsize 500k -nal-hrd cbr", 120, 1, "--listen", keeper+":7400")

			type video struct{ At, Width float64 }
			var seen atomic.Pointer[video]
			seen.Store(new(video))
			host := http.NewServeMux()
			host.Handle("/", siteFor(t, link).WithScript(reportVideo))
			host.HandleFunc("/video", func(_ http.ResponseWriter, r *http.Request) {
				if v := new(video); json.NewDecoder(r.Body).Decode(v) == nil {
					seen.Store(v)
				}
			})
			openHeadless(t, program, serve(t, host)+"/?replay")
			eventually(t, "the replay to begin", func() bool { return seen.Load().At > 0 })
			eventually(t, "the small picture", func() bool { v := seen.Load(); return v.At > 3 && v.Width == 128 })
			shell(t, "nft delete table ip line")
			eventually(t, "the full picture", func() bool { return seen.Load().Width == 704 })
		})
	}
}
