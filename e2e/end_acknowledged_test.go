package e2e

import (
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
	unsure := func() bool {
		var s struct {
			Programme struct {
				EndUnsure bool `json:"end_unsure"`
			}
		}
		viewer.getJSON("/status", &s)
		return s.Programme.EndUnsure
	}
	first.control("end", "", http.StatusNoContent)
	viewer.waitState("ended")
	backup.kill()
	eventually(t, "the viewer to hear of the doubt", unsure)
	openPage(t, viewer.HTTP).waitText("curtain-detail", "not sure")
	backup.startAgain()
	eventually(t, "the doubt to end", func() bool { return !unsure() })
}
