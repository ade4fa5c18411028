//go:build unix

package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"umbra/internal/media/mediatest"
)

func TestBrowserPlaysAndSeeksAnExportWhoseSettingsChange(t *testing.T) {
	t.Parallel()
	file := mediatest.Export(t, mediatest.Changes(t)...)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/show.mp4" {
			http.ServeContent(w, r, "show.mp4", time.Time{}, bytes.NewReader(file))
			return
		}
		io.WriteString(w, `<!doctype html><video src="show.mp4" muted autoplay onresize="heights.push(videoHeight)"></video>
			<script>var heights = [], video = document.querySelector("video")</script>`)
	}))
	t.Cleanup(site.Close)
	p := openPage(t, site.URL)
	waitFor := func(condition string) {
		eventually(t, condition, func() bool {
			if problem := eval[string](p, `video.error?.message ?? ""`); problem != "" {
				t.Fatal(problem)
			}
			return eval[bool](p, "%s", condition)
		})
	}
	waitFor("video.ended && Math.round(video.duration) == 6")
	if heights := eval[string](p, "heights.join()"); !strings.HasSuffix(heights, "360,720,360") {
		t.Errorf("the picture's heights were %s", heights)
	}
	eval[float64](p, "video.currentTime = 3")
	waitFor("!video.seeking && video.videoHeight == 720")
}
