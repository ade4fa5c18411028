//go:build unix

package e2e

import (
	"io"
	"math/bits"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/demo/clip"
	"umbra/internal/base/wait"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// captionUnit returns an H.264 unit that shows a caption at once, as OBS sends it: CEA-608 in ATSC user data.
func captionUnit(text string) []byte {
	const load, eraseLoaded, bottomRow, swap = "\x14\x20", "\x14\x2e", "\x14\x70", "\x14\x2f"
	codes := []byte(load + eraseLoaded + bottomRow + text + strings.Repeat(" ", len(text)%2) + swap)
	data := append([]byte("\xb5\x00\x31GA94\x03"), 0x40|byte(len(codes)/2), 0xff)
	for i, code := range codes {
		if i%2 == 0 {
			data = append(data, 0xfc)
		}
		data = append(data, code|byte(1-bits.OnesCount8(code)%2)<<7) // odd parity
	}
	return slices.Concat([]byte{6, 4, byte(len(data) + 1)}, data, []byte{0xff, 0x80})
}

// feedCaptions posts the demo's clip, with one caption that stays and is repeated every 3 s.
func feedCaptions(t *testing.T, origin *node, text string) {
	seconds, err := clip.Seconds()
	must(t, err)
	var records []string
	for i, c := range seconds {
		if i%3 == 0 {
			c.Video[4].Data = append(media.JoinUnits([][]byte{captionUnit(text)}), c.Video[4].Data...)
		}
		data := mediatest.Chunk(t, c)
		records = append(records, strings.SplitAfterN(chunkRecord(len(data)), "\n", 2)[0]+string(data))
	}
	body, w := io.Pipe()
	request, _ := http.NewRequestWithContext(t.Context(), "POST", origin.HTTP+"/source", body)
	request.Header.Set("Authorization", "Bearer "+origin.Token)
	go http.DefaultClient.Do(request)
	go func() {
		defer w.Close()
		for i := 0; i < len(records) && wait.For(t.Context(), time.Second); i++ {
			io.WriteString(w, records[i])
		}
	}()
}

func TestBothPagesShowCaptionsAnnouncementsAndSpanish(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--title", "Live") // the operator's words are not translated
	viewer, site := startViewer(t, origin.Link), serveSite(t, origin.Link)
	const spanish = `Object.defineProperty(navigator, "languages", {value: ["gl", "es-MX", "en"]})`
	pages := []*page{openPrepared(t, viewer.HTTP, spanish), openPrepared(t, site.HTTP, spanish)}
	caption := "Glasses <off> & look"
	feedCaptions(t, origin, caption)
	origin.control("announce", `{"text":"Paused","seconds":600}`, 204)
	for _, p := range pages {
		p.waitText("state", "En directo")
		p.waitText("title", "Live")
		p.waitText("announcement", "Paused")
		p.waitText("carrying", "Aún no das señal")
		p.waitText("translated", "modelo de lenguaje")
		p.waitText("captions", "Subtítulos")
		p.press("c")
		eventually(t, "the caption", func() bool {
			return caption == eval[string](p, `[...document.querySelector("video").textTracks].filter(track => track.mode === "showing")
				.flatMap(track => [...track.activeCues]).map(cue => cue.getCueAsHTML().textContent).join()`)
		})
		p.look("viewer-spanish")
		p.press("m")
		if eval[bool](p, `document.querySelector("video").muted || document.documentElement.lang !== "es"`) {
			t.Error("M did not turn the sound on, or the page does not say that it is in Spanish")
		}
	}
}
