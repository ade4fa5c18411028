//go:build unix

package e2e

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"umbra/internal/app/recap"
	"umbra/lab/browser"
)

func TestTheOperatorSeesWhatPhonesGiveAndStopsThem(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t)
	p := openPhone(t, origin, browser.Phone{Connection: "wifi"}, "")
	child := openLeaf(t, origin)
	p.waitCarrying(child)
	console := openConsole(origin)
	for id, figure := range map[string]string{"phones-watching": "2", "phones-relaying": "1", "phones-fed": "1", "phones-sent": "MB"} {
		console.waitText(id, figure)
	}
	console.look("console-phones")

	console.tabTo("#phones-switch")
	console.press(kb.Enter)
	p.waitStopped("switched-off", "need no help from phones")
	console.waitText("phones-detail", "No phone or tablet may")
	r := origin.waitReport("what the phone gave", func(r recap.Report) bool { return r.FedByPhones > 0 && r.PhoneBytes > 0 })
	if sent := int64(p.node.relaying().Relaying.RelayedBytes); r.PhoneBytes > sent {
		t.Errorf("the report has %d bytes, and the phone sent %d", r.PhoneBytes, sent)
	}
	console.waitText("phones-switch", "Let phones")
	console.press(kb.Enter)
	p.waitCarrying(child)
	console.visit(origin.HTTP + "/report")
	console.waitText("phones-gave", "Phones and tablets passed on")
}

func (n *node) phonesAreOff() bool {
	n.t.Helper()
	var s struct {
		Programme struct {
			Off bool `json:"phones_off"`
		}
	}
	n.getJSON("/status", &s)
	return s.Programme.Off
}

func TestTheSwitchForPhonesOutlastsARestartAndATakeover(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	publishToBoth(t, first.RTMPURL, backup.RTMPURL)
	viewer := startViewer(t, first.Link)
	viewer.waitState("live")
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
	first.control("phones", `{}`, http.StatusBadRequest)
	first.control("phones", `{"relay":false}`, http.StatusNoContent)
	eventually(t, "the viewer to hear of it", viewer.phonesAreOff)

	first.kill()
	backup.waitActing(true)
	joiner := startViewer(t, first.Link)
	eventually(t, "the backup to tell a joiner of it", joiner.phonesAreOff)
	backup.kill()
	if !first.restart().phonesAreOff() {
		t.Error("the restart has let phones relay")
	}
}

func TestTheFlagForPhonesDecidesOnlyWhenItChanges(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--no-phone-relays")
	if !origin.phonesAreOff() {
		t.Error("the flag has no effect")
	}
	origin.control("phones", `{"relay":true}`, http.StatusNoContent)
	if origin = origin.restart(); origin.phonesAreOff() {
		t.Error("the old flag has overruled the console")
	}
	origin.control("phones", `{"relay":false}`, http.StatusNoContent)
	origin.kill()
	if origin.startAgain("--no-phone-relays=false").phonesAreOff() {
		t.Error("taking the flag away has no effect")
	}
}
