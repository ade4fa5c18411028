package e2e

import (
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
	restored = restored.startAgain()
	publish(t, fromAfar(t, restored.RTMPURL))
	restored.waitState("live")
}

func TestABackupTakesRemoteEncodersOnceItHasMetTheOther(t *testing.T) {
	t.Parallel()
	_, backup := startPair(t)
	eventually(t, "the hold to end", func() bool { return !backup.warns("secrets-held") })
}

func TestAProxyOnARestoredOriginsComputerLetsNoOldTokenIn(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	first.stop()
	restored := startOrigin(t, "--data", folderWithKeyOf(t, first))
	for _, header := range []string{"Forwarded", "X-Forwarded-For", "X-Real-IP", "Via"} {
		for token, want := range map[string]int{first.Token: http.StatusUnauthorized, restored.Token: http.StatusOK} {
			request, err := http.NewRequestWithContext(t.Context(), "GET", restored.HTTP+"/control/ingest", nil)
			must(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			request.Header.Set(header, "192.0.2.7")
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			response.Body.Close()
			if response.StatusCode != want {
				t.Errorf("with %s, a token got %d in place of %d", header, response.StatusCode, want)
			}
		}
	}
}

// replaceSecretsInACopy leaves the origin's own folder as a snapshot of its whole disk would.
func replaceSecretsInACopy(t *testing.T, origin *node) (later *node) {
	origin.stop()
	folder := t.TempDir()
	must(t, os.CopyFS(folder, os.DirFS(origin.data)))
	later = origin.startAgain("--data", folder)
	later.data = folder
	return replaceSecrets(t, later)
}

func TestASnapshotAsksItsKeepersBeforeItTakesAToken(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t), "--http", ":0")
	keepers := startKeepers(t, first, 3)
	first.waitForThreeKeepers()
	later := replaceSecretsInACopy(t, first)
	waitForSealedSecrets(t, keepers[0])
	later.kill()
	rolledBack := first.rebooted().startAgain()
	ready := time.Now()
	// The origin waits for 2 s at most, which the keepers can miss on a busy machine.
	if takesToken(t, fromAfar(t, rolledBack.HTTP), first.Token) && time.Since(ready) < time.Second {
		t.Error("the token that was replaced works again")
	}
	eventually(t, "the new token to work", func() bool { return takesToken(t, fromAfar(t, rolledBack.HTTP), newToken) })
}

func TestARollbackOnAComputerThatStaysOnBringsBackNoSecret(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--http", ":0")
	replaceSecretsInACopy(t, first).stop()
	rolledBack := first.startAgain()
	if takesToken(t, fromAfar(t, rolledBack.HTTP), first.Token) || !strings.HasSuffix(rolledBack.RTMPURL, newStreamKey) {
		t.Error("a secret that was replaced works again")
	}
	expectNewSecrets(t, rolledBack, first.data, first.Token)
}

// awaitHadPeers returns once the origin's disk says that it has had a peer.
func (n *node) awaitHadPeers() {
	eventually(n.t, "the origin to record its peer", func() bool {
		record, _ := os.ReadFile(filepath.Join(n.Data, "broadcast.json"))
		return strings.Contains(string(record), "had_peers")
	})
}

func TestASnapshotWhosePeersAreOffBringsBackNoSecretThatWasReplaced(t *testing.T) {
	t.Parallel()
	for name, startPeer := range map[string]func(*testing.T, string, ...string) *node{"a keeper": startKeeper, "a viewer": startViewer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := startOrigin(t, "--listen", ownPort(t))
			peer := startPeer(t, first.Link)
			first.awaitHadPeers()
			peer.kill()
			replaceSecretsInACopy(t, first).stop()
			snapshot := first.rebooted()
			for _, when := range []string{"at once", "after a restart"} {
				snapshot = snapshot.startAgain()
				startViewer(t, first.Link).waitState("source-idle") // a newcomer knows no more than the disk
				if snapshot.takesToken(first.Token) || !snapshot.takesToken(snapshot.Token) || !snapshot.warns("secrets-held") {
					t.Fatalf("%s, the token that was replaced works again, or the printed one does not", when)
				}
				eventually(t, "an encoder with the old key to be refused", publish(t, snapshot.RTMPURL).exited)
				snapshot.stop()
			}
		})
	}
}

func TestASnapshotTakesNoViewerOfALaterRunForItsOwn(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t))
	viewer := startViewer(t, first.Link)
	first.awaitHadPeers()
	later := replaceSecretsInACopy(t, first).keepSecrets()
	publish(t, later.RTMPURL)
	viewer.waitState("live")
	later.kill()
	if first.rebooted().startAgain().takesToken(first.Token) {
		t.Error("the token that was replaced works again")
	}
}

func TestARestartNeedsTheOperatorOnlyIfNoEarlierPeerAnswers(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	token := origin.Token
	if origin = origin.restart(); origin.Token != token || !origin.takesToken(token) {
		t.Fatal("an origin that has never had a peer holds its token")
	}
	keeper, viewer := startKeeper(t, origin.Link), startViewer(t, origin.Link)
	viewer.waitState("source-idle")
	eventually(t, "the keeper", func() bool { return origin.originArchive().Keepers == 1 })
	origin.awaitHadPeers()
	time.Sleep(2 * time.Second) // it records its peers once a second
	keeper.kill()
	origin.stop()
	origin = origin.rebooted().startAgain()
	eventually(t, "the viewer to answer for the token", func() bool { return origin.takesToken(token) })
	publish(t, origin.RTMPURL)
	viewer.waitState("live")

	viewer.kill()
	if origin = origin.restart(); !origin.warns("secrets-held") {
		t.Fatal("with no peer, it holds nothing")
	}
	for _, peer := range []*node{keeper, viewer} {
		peer = peer.startAgain()
		eventually(t, "a peer that has restarted to answer for the token", func() bool { return origin.takesToken(token) })
		peer.kill()
		origin.stop()
		origin = origin.startAgain()
	}
}

func TestTheOperatorKeepsEachTelescopesKeyByName(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--telescope", "east,ship")
	first.stop()
	folder := t.TempDir()
	must(t, os.CopyFS(folder, os.DirFS(first.data)))
	restored := first.startAgain("--data", folder)
	restored.control("keep-telescope", `{"name":"east"}`, http.StatusBadRequest)
	restored.keepSecrets()
	eventually(t, "a telescope to be refused", publish(t, restored.Telescopes[1].RTMPURL).exited)
	console := openConsole(restored)
	console.waitText("held-telescopes", "east")
	eval[bool](console, `document.querySelector("#held-telescopes button[value=east]").click() ?? true`)
	console.waitTextGone("held-telescopes", "east")

	restored.stop()
	restored = restored.startAgain()
	eventually(t, "the other telescope to be refused after a restart", publish(t, restored.Telescopes[1].RTMPURL).exited)
	publish(t, restored.Telescopes[0].RTMPURL)
	restored.waitState("live")
}

func TestASnapshotFromBeforeTheFirstPeerBringsBackNoSecretThatWasReplaced(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t))
	replaceSecretsInACopy(t, first).stop()
	snapshot := first.rebooted().startAgain()
	if snapshot.takesToken(first.Token) || !snapshot.takesToken(snapshot.Token) || !snapshot.warns("secrets-held") {
		t.Fatal("the token that was replaced works again, or the printed one does not")
	}
	if snapshot = snapshot.keepSecrets().restart(); !snapshot.takesToken(first.Token) {
		t.Error("the operator's word does not outlast a restart")
	}
}
