package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/play/record"
	"umbra/internal/stream/media/mediatest"
)

func TestAnExportAtWhichBrowsersStopFailsUnlessThatIsAccepted(t *testing.T) {
	t.Parallel()
	var source bytes.Buffer
	for _, rate := range []string{"-ar 48000", "-ar 16000"} {
		data := mediatest.Encoded(t, rate)
		record.WriteSourceLine(&source, len(data))
		source.Write(data)
	}
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	request, _ := http.NewRequestWithContext(t.Context(), "POST", origin.HTTP+"/source", &source)
	request.Header.Set("Authorization", "Bearer "+origin.Token)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	response.Body.Close()
	eventually(t, "both seconds to be archived", func() bool {
		listed, _ := umbra(t, "archive", "ls", origin.Link, "--stream").Output()
		return bytes.Count(listed, []byte("stream/")) == 2
	})
	archiveCommand(t, 1, "export", origin.Link, "--out", filepath.Join(t.TempDir(), "show.mp4"))
	archiveCommand(t, 0, "export", origin.Link, "--out", filepath.Join(t.TempDir(), "show.mp4"), "--accept-doubt")
}

func TestWithTheOriginOffGetGivesAFolderButCannotSayThatItIsWhole(t *testing.T) {
	o, out := newObservatory(t), t.TempDir()
	link := archiveCommand(t, 0, "link", o.origin.Link)[0].Link
	o.origin.kill()
	o.refused("may have more or newer items", "get", link, "east", "west", "--out", out)
	o.expectFiles(os.DirFS(out), o.files)
}
