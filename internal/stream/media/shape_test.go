package media_test

import (
	"bytes"
	"testing"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// Chromium takes the shape of the pixels from the container, and not from the video's own headers.
func TestTheSettingsStateTheShapeOfWidePixels(t *testing.T) {
	for shape, want := range map[string]bool{"4/3": true, "1/1": false} {
		c, err := media.ParseFile(mediatest.FFmpeg(t, nil, "-f lavfi -i color=s=96x72:d=0.1,setsar="+shape+
			" -c:v libx264 -movflags empty_moov+default_base_moof+skip_trailer -video_track_timescale 90000 -f mp4 -"))
		if err != nil {
			t.Fatal(err)
		}
		init, err := c.Settings.Init()
		if err != nil || bytes.Contains(init, []byte("pasp\x00\x00\x00\x04\x00\x00\x00\x03")) != want || bytes.Contains(init, []byte("pasp")) != want {
			t.Errorf("with pixels of %s, the settings are %q: %v", shape, init, err)
		}
	}
}
