// Package clockstream is a video that shows the time at which each frame was made, as black and white
// bars. Reading them off a player's screen gives the picture's lag with no word from umbra or from its page.
package clockstream

import (
	"bytes"
	"fmt"
	"io"
	"time"
)

// The frames' form.
const (
	Bits     = 24 // of milliseconds: it wraps every 4.7 hours
	BarWidth = 16
	Height   = 216
	FPS      = 30
)

// Input is ffmpeg's options for reading the frames from its standard input.
var Input = fmt.Sprintf("-loglevel error -probesize 32 -f rawvideo -pix_fmt gray -s %dx%d -r %d -i -", Bits*BarWidth, Height, FPS)

// Encoding is ffmpeg's options, after Input, for a stream with sound as the docs advise it.
const Encoding = "-f lavfi -i sine=r=48000 -c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -b:v 1800k -maxrate 1800k " +
	"-bufsize 900k -g 30 -sc_threshold 0 -c:a aac -b:a 96k"

// Write makes frames in real time until w fails.
func Write(w io.Writer) {
	for due := time.Now(); ; due = due.Add(time.Second / FPS) {
		time.Sleep(time.Until(due))
		var row []byte
		for bit := range Bits {
			row = append(row, bytes.Repeat([]byte{byte(due.UnixMilli()>>bit&1) * 255}, BarWidth)...)
		}
		if _, err := w.Write(bytes.Repeat(row, Height)); err != nil {
			return
		}
	}
}

// LagScript is a JavaScript expression for the age in milliseconds of the frame in a page's video. With no frame it is hours.
var LagScript = fmt.Sprintf(`(bits => {
	const video = document.querySelector("video"), wrap = 2 ** bits;
	if (video.readyState < video.HAVE_CURRENT_DATA) return wrap;
	const screen = new OffscreenCanvas(bits * 8, 8).getContext("2d");
	screen.drawImage(video, 0, 0, bits * 8, 8);
	const pixels = screen.getImageData(0, 4, bits * 8, 1).data;
	let made = 0;
	for (let bit = 0; bit < bits; bit++) if (pixels[(bit * 8 + 4) * 4] > 128) made += 2 ** bit;
	return (Date.now() - made) %% wrap;
})(%d)`, Bits)
