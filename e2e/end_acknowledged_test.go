package e2e

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

func TestAnEndIsConfirmedOnlyOnceTheOtherOriginHasIt(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	first.control("end", "", http.StatusNoContent)
	first.stop()
	if answer := backup.control("reopen", "", http.StatusInsufficientStorage); !strings.Contains(answer, "any other computer") {
		t.Errorf("it says %q", answer)
	}
	first = first.startAgain()
	eventually(t, "the reopening to arrive all the same", func() bool { return !first.warns("ended") && first.pair().Present })
	backup.control("reopen", "", http.StatusNoContent)
}

func TestAKeeperDoesNotConfirmAnEndForTheOtherOrigin(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	startKeepers(t, first, 3)
	first.waitForThreeKeepers()
	backup.kill()
	first.refuses("end", "", http.StatusInsufficientStorage, "at the other origin, which has not confirmed it")
	if first.waitState("ended"); first.warns("end-only-here") {
		t.Error("it says that no other computer has the end")
	}
}

func TestAViewerThatHearsNobodyDoubtsTheEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	origin.control("end", "", http.StatusNoContent)
	viewer.waitState("ended")
	eventually(t, "the viewer to be sure", func() bool { return !viewer.doubtsEnd() })
	origin.kill()
	eventually(t, "the viewer to doubt the end", viewer.doubtsEnd)
	openPage(t, viewer.HTTP).waitText("curtain-detail", "not sure")

	played, err := http.Get(viewer.HTTP + "/played")
	must(t, err)
	defer played.Body.Close()
	if first, err := bufio.NewReader(played.Body).ReadString('\n'); err != nil || !strings.Contains(first, `"end_unsure":true`) {
		t.Errorf("/played begins with %q (%v)", first, err)
	}
}

func (n *node) doubtsEnd() bool {
	var s struct {
		Programme struct {
			EndUnsure bool `json:"end_unsure"`
		}
	}
	n.getJSON("/status", &s)
	return s.Programme.EndUnsure
}

func TestAnEndIsConfirmedOnceOneKeeperHasIt(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	keepers := startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	keepers[0].kill()
	keepers[1].kill()
	origin.control("end", "", http.StatusNoContent)
	keepers[2].kill()
	origin.control("reopen", "", http.StatusInsufficientStorage)
	openConsole(origin).waitText("warnings", "not saved on any other computer yet")
	keepers[0].startAgain()
	eventually(t, "the warning to end", func() bool { return !origin.warns("end-only-here") })
}

func TestViewersAreToldThatAnEndIsUnsureWhileTheOtherOriginIsSilent(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	feed(t, first, 'a')
	viewer := startViewer(t, first.Link)
	viewer.waitState("live")
	unsure := viewer.doubtsEnd
	first.control("end", "", http.StatusNoContent)
	viewer.waitState("ended")
	backup.kill()
	eventually(t, "the viewer to hear of the doubt", unsure)
	openPage(t, viewer.HTTP).waitText("curtain-detail", "not sure")
	backup.startAgain()
	eventually(t, "the doubt to end", func() bool { return !unsure() })
}
