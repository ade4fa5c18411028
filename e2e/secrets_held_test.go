package e2e

import (
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"umbra/internal/base/lacking"
	"umbra/internal/net/ownaddr"
)

// fromAfar rewrites a URL so that this computer does not reach it through loopback.
func fromAfar(t *testing.T, address string) string {
	own, err := ownaddr.Best()
	if err != nil || len(own) == 0 || own[0].IsLoopback() {
		lacking.Skip(t, "this machine has no address but loopback: %v", err)
	}
	u, err := url.Parse(address)
	must(t, err)
	u.Host = net.JoinHostPort(own[0].String(), u.Port())
	return u.String()
}

func takesToken(t *testing.T, console, token string) bool {
	code, _ := post(t, console+"/control/announce", token, strings.NewReader("no JSON, so it changes nothing"))
	return code == http.StatusBadRequest
}

func (n *node) takesToken(token string) bool { return takesToken(n.t, n.HTTP, token) }

func TestAnOlderCopyOfTheKeyBringsBackNoSecretThatWasReplaced(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	folder, oldToken := folderWithKeyOf(t, first), first.Token
	replaceSecrets(t, first).stop()
	var restored *node
	start := func() { restored = startOrigin(t, "--data", folder, "--http", ":0", "--rtmp", ":0") }
	takes := func(token string) bool { return takesToken(t, fromAfar(t, restored.HTTP), token) }
	for range 2 { // the second start is on a folder that is no longer empty
		start()
		if takes(oldToken) || !takes(restored.Token) {
			t.Fatalf("the old token works: %v, and the one that was printed: %v", takes(oldToken), takes(restored.Token))
		}
		encoder := publish(t, fromAfar(t, restored.RTMPURL))
		eventually(t, "an encoder with the old key to be refused", encoder.exited)
		restored.stop()
	}

	start()
	_, port, _ := net.SplitHostPort(restored.hostOf(restored.HTTP))
	console := openPage(t, "http://127.0.0.1:"+port+"/#token="+restored.Token)
	eventually(t, "the console to ask", func() bool { return console.seen("keep-secrets") })
	eval[bool](console, `document.querySelector("#keep-secrets button").click() ?? true`)
	eventually(t, "the operator's word to count", func() bool { return takes(oldToken) })
	restored.stop()
	start()
	publish(t, fromAfar(t, restored.RTMPURL))
	restored.waitState("live")
}

func TestABackupTakesRemoteEncodersOnceItHasMetTheOther(t *testing.T) {
	t.Parallel()
	_, backup := startPair(t)
	eventually(t, "the hold to end", func() bool { return !backup.warns("secrets-held") })
}
