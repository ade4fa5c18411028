// Package mediatest gives tests real media, and ffmpeg as an independent judge of it.
package mediatest

import (
	"bytes"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"umbra/internal/base/lacking"
	"umbra/internal/stream/media"
)

// Command prepares ffmpeg with args, split at spaces. Without ffmpeg it skips the test, except in CI.
func Command(t testing.TB, args string) *exec.Cmd {
	t.Helper()
	path, err := exec.LookPath("ffmpeg")
	if err != nil {
		lacking.Skip(t, "ffmpeg is not installed; scripts/test installs it")
	}
	return exec.CommandContext(t.Context(), path, strings.Fields("-hide_banner -nostdin -loglevel error "+args)...)
}

// FFmpeg runs ffmpeg on input, and returns its output. Any error that it logs fails the test.
func FFmpeg(t testing.TB, input []byte, args string) []byte {
	t.Helper()
	cmd := Command(t, args)
	var log bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &log
	out, err := cmd.Output()
	if err != nil || len(earlySRTPacket.ReplaceAll(log.Bytes(), nil)) > 0 {
		t.Fatalf("ffmpeg %s: %v\n%s", args, err, &log)
	}
	return out
}

// earlySRTPacket is what ffmpeg's SRT library logs if an acknowledgement overtakes the end of the handshake. It asks again, and loses nothing.
var earlySRTPacket = regexp.MustCompile(`.*(CONFUSED: expected UMSG_HANDSHAKE|PACKET NOT HANDSHAKE).*\n`)

// HashOutput is the output options that make ffmpeg print a hash of each decoded picture, neither
// scaled, dropped nor repeated.
const HashOutput = "-map 0:v -noautoscale -vsync passthrough -enc_time_base 1:90000 -f framemd5 -"

// Pictures decodes a stream in any container, and returns a hash of each picture.
func Pictures(t testing.TB, stream []byte) []string {
	t.Helper()
	return Hashes(string(FFmpeg(t, stream, "-i pipe:0 "+HashOutput)))
}

// Hashes picks the hashes out of the whole lines that HashOutput printed.
func Hashes(output string) []string {
	var hashes []string
	for line := range strings.Lines(output) {
		if i := strings.LastIndex(line, ", "); line[0] != '#' && i >= 0 && strings.HasSuffix(line, "\n") {
			hashes = append(hashes, strings.TrimSpace(line[i+1:]))
		}
	}
	return hashes
}

// Chunk returns the bytes of a chunk with this content.
func Chunk(t testing.TB, c media.Content) []byte {
	t.Helper()
	data, err := c.Bytes()
	if err != nil {
		t.Fatal(err)
	}
	return data
}
