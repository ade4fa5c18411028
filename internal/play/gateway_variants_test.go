package play

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func TestAGatewayOffersTheSmallPictureAsASecondVariant(t *testing.T) {
	var chunks [chunk.Pictures][][]byte
	for seq := range uint64(8) {
		for picture := range chunk.Pictures {
			chunks[picture] = append(chunks[picture], second(t, seq, picture == chunk.Small || seq%2 == 0, func(c *media.Content) {
				c.Break, c.Stretch, c.Sequence = seq%4 == 0, uint32(700+seq/4), uint32(9000+seq)
			}))
		}
	}
	signer := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	synctest.Test(t, func(t *testing.T) {
		hubs := [chunk.Pictures]*Hub{New(), New()}
		hasSmall := false
		v := NewVariants(hubs[chunk.Full], hubs[chunk.Small], func() bool { return hasSmall })
		play := func(picture chunk.Picture, rate unit.Rate) {
			go v.Gateways[picture].Run(t.Context())
			for seq, data := range chunks[picture] {
				c := chunkOf(uint64(seq), data)
				c.Proof = signer.Slice(chunk.SliceHeader{Rate: rate}, nil, nil).Proof()
				hubs[picture].Chunk(c)
			}
			synctest.Wait()
		}
		const full = `#EXT-X-STREAM-INF:BANDWIDTH=2500000,AVERAGE-BANDWIDTH=2000000,CODECS="avc1.\w{6},mp4a.40.2",RESOLUTION=\d+x\d+\nlive.m3u8\n`
		const small = `#EXT-X-STREAM-INF:BANDWIDTH=375000,AVERAGE-BANDWIDTH=300000,.*\nlive-small.m3u8\n`
		wantMaster := func(code int, pattern string) {
			t.Helper()
			w := askGateway(v, "GET", "/live-both.m3u8")
			if w.Code != code || !regexp.MustCompile(pattern).Match(w.Body.Bytes()) || w.Header().Get("Access-Control-Allow-Origin") != "*" ||
				(w.Header().Get("Cache-Control") == noCaching) == (code == http.StatusOK) {
				t.Errorf("got %d, %v:\n%s", w.Code, w.Header(), w.Body)
			}
		}
		play(chunk.Full, 2*unit.Mbps)
		wantMaster(http.StatusOK, full+"$")
		hasSmall = true
		wantMaster(http.StatusServiceUnavailable, "the small picture")
		play(chunk.Small, 300*unit.Kbps)
		wantMaster(http.StatusOK, full+small+"$")
		hasSmall = false
		if code := askGateway(v, "GET", "/live-small.m3u8").Code; code != http.StatusServiceUnavailable {
			t.Errorf("with the small picture switched off, its playlist gets %d", code)
		}
		hasSmall = true

		text := askGateway(v, "GET", "/live-small.m3u8").Body.String()
		if marked := regexp.MustCompile(moveUpTitle+`\n.*[246]\.m4s`).FindAllString(text, -1); len(marked) != 3 || strings.Count(text, moveUpTitle) != 3 {
			t.Errorf("the full picture's keyframes are not the ones marked in:\n%s", text)
		}
		_, first, listed, _, _ := parsePlaylist(strings.ReplaceAll(text, moveUpTitle, ""))
		inFull := listedBy(v)
		for i, s := range listed {
			for _, path := range []string{s.uri, s.initURI, strings.Replace(s.uri, "/", "/next/", 1)} {
				if w := askGateway(v, "GET", "/"+path); w.Code != http.StatusOK || !strings.HasPrefix(path, "live-small/") {
					t.Errorf("%s: %d", path, w.Code)
				}
			}
			s.uri, s.initURI = strings.Replace(s.uri, "-small", "", 1), strings.Replace(s.initURI, "-small", "", 1)
			if s != inFull[first+i] {
				t.Errorf("segment %d is %+v in the small picture, and %+v in the full one", first+i, s, inFull[first+i])
			}
		}
		for seq, want := range map[int]int{4: 1, 5: 2} {
			up := askGateway(v, "GET", "/"+strings.Replace(inFull[9000+seq].uri, "/", "/up/", 1)).Body.String()
			if got := strings.Count(up, "moof"); got != want {
				t.Errorf("a page that moves up at chunk %d gets %d segments", seq, got)
			}
		}
		if len(listed) < playlistLength {
			t.Errorf("the small picture lists %d segments", len(listed))
		}
	})
}

// The small picture changes its size with no break when ffmpeg fails at the origin. VLC throws away the pictures before that.
func TestAGatewayGivesOnlyVLCSpacersBeforeAChangeOfSize(t *testing.T) {
	const pictures = 20
	g := NewGateway(New())
	var v gatewayView
	for i, size := range []string{"160x90", "320x180"} {
		c, err := media.Parse(mediatest.Encoded(t, "-g 20 -bf 0 -s "+size))
		if err != nil {
			t.Fatal(err)
		}
		g.add(t.Context(), &v, chunkOf(uint64(1+i), mediatest.Chunk(t, media.Content{Settings: c.Settings, Video: c.Video[i*pictures:][:pictures]})))
	}
	g.current.Store(&v)
	for player, spaced := range map[string]bool{"VLC/3.0": true, "libmpv": false} {
		w, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/live/"+v.files[1].name, nil)
		request.Header.Set("User-Agent", player)
		g.ServeHTTP(w, request)
		got, err := media.Parse(append(media.Head(nil, false), w.Body.Bytes()...))
		if err != nil || len(got.Video) > 2*pictures != spaced || w.Header().Get("Cache-Control") == noCaching != spaced {
			t.Errorf("%s gets %d pictures, with %v (%v)", player, len(got.Video), w.Header(), err)
		}
	}
}
