package archive_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestAViewerChecksALargeArchivesListBeforeAMirrorSyncsWithIt(t *testing.T) {
	s := newSwarm(t, 3)
	files := map[string][]byte{}
	for i := range 4001 { // one more than a viewer checks for its own page
		files[fmt.Sprint(i)] = []byte{byte(i)}
	}
	s.add(files)
	s.await("the closing", func() bool { return s.closeArchive() == nil })
	s.origin.stop()
	viewer := s.addViewer("viewer")
	onKeepersWord := func() bool {
		reply := s.request(viewer, "/archive/items?limit=1")
		return reply.Code == http.StatusOK && strings.Contains(reply.Body.String(), `"unproven":true`)
	}
	s.await("the viewer's own page", onKeepersWord)
	s.awaitRcloneList(viewer, "4000")
	if onKeepersWord() {
		t.Error("rclone has been given a list that rests on two keepers' word")
	}
}
