package ingest

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"umbra/internal/stream/media/mediatest"
)

// An input that is read all at once stands for an encoder's backlog after a stall.
func TestTheDocumentedCommandsForTwoOriginsPassOnABacklog(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/backup.md")
	commands := regexp.MustCompile("```sh\n([^`]* -f tee [^`]*)```").FindAllSubmatch(page, -1)
	if err != nil || len(commands) != 2 {
		t.Fatalf("the page has %d commands: %v", len(commands), err)
	}
	source := mediatest.FFmpeg(t, nil, good+"-t 5 -f flv -")
	for _, found := range commands {
		first, spare := newRig(t), newRig(t)
		command := strings.NewReplacer("FIRST:1935", first.listenRTMP(), "SPARE:1935", spare.listenRTMP(), "KEY", testKey,
			"-listen 1 -i rtmp://127.0.0.1:1936/live/obs", "-i pipe:0").Replace(string(found[1]))
		if !strings.HasPrefix(command, "ffmpeg") { // it is only a command's end, and the pictures are to be compared
			command = "ffmpeg -i pipe:0 -c copy -tag:v 7 -tag:a 10 " + command
		}
		ffmpeg := exec.CommandContext(t.Context(), "sh", "-c", command)
		ffmpeg.Stdin = bytes.NewReader(source)
		if log, err := ffmpeg.CombinedOutput(); err != nil || bytes.Contains(log, []byte("queue full")) {
			t.Fatalf("%s: %v\n%s", command, err, log)
		}
		for _, r := range []*rig{first, spare} {
			r.untilLeft(1)
			r.wantPictures(source)
		}
	}
}
