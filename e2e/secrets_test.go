package e2e

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const newToken, newStreamKey = "anothertoken", "anotherstreamkey"

// replaceSecrets restarts an origin with newToken and newStreamKey.
func replaceSecrets(t *testing.T, origin *node) *node {
	origin.stop()
	text := `{"version":1,"record":{"token":"` + newToken + `","stream_key":"` + newStreamKey + `"}}`
	must(t, os.WriteFile(filepath.Join(origin.data, "secrets.json"), []byte(text), 0o600))
	return origin.startAgain()
}

// rebooted has a node's next start find no note of its earlier runs, as after a restart of the computer.
func (n *node) rebooted() *node {
	n.cmd.Env = append(slices.Clip(n.cmd.Env), "TMPDIR="+n.t.TempDir())
	return n
}

// expectNewSecrets waits until an origin that started with the old ones has gone over to them, and has them in its folder.
func expectNewSecrets(t *testing.T, origin *node, folder, oldToken string) {
	answer := func(token string) int {
		code, _ := post(t, origin.HTTP+"/control/announce", token, strings.NewReader(`{"text":""}`))
		return code
	}
	eventually(t, "the new token to work", func() bool { return answer(newToken) == http.StatusNoContent })
	if code := answer(oldToken); code != http.StatusUnauthorized {
		t.Errorf("the old token gets %d", code)
	}
	eventually(t, "both files to have the new secrets", func() bool {
		return !slices.ContainsFunc([]string{"origin.key", "secrets.json"}, func(name string) bool {
			text := textOf(t, filepath.Join(folder, name))
			return !strings.Contains(text, newToken) || !strings.Contains(text, newStreamKey)
		})
	})
}

func TestABackupFollowsSecretsThatWereReplacedAtTheOther(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	publish(t, backup.RTMPURL)
	hasStream := func() bool {
		var s struct{ Encoder struct{ Connected bool } }
		backup.getJSON("/status", &s)
		return s.Encoder.Connected
	}
	eventually(t, "the encoder to connect", hasStream)
	replaceSecrets(t, first)
	expectNewSecrets(t, backup, backup.folder(), backup.Token)
	eventually(t, "the encoder with the old key to be cut off", func() bool { return !hasStream() })
	publish(t, backup.RTMPURL[:strings.LastIndex(backup.RTMPURL, "/")+1]+newStreamKey)
	eventually(t, "one with the new key to connect", hasStream)
}

func TestARestoredOriginLearnsTheNewSecretsFromTheKeepers(t *testing.T) {
	t.Parallel()
	for count, off := range map[int]int{2: 0, 3: 0, 4: 3} {
		t.Run(fmt.Sprint(count, " keepers, ", off, " off"), func(t *testing.T) {
			t.Parallel()
			restoreBesideKeepers(t, count, off)
		})
	}
}

func waitForSealedSecrets(t *testing.T, keeper *node) {
	record := []byte("setting/" + base64.RawURLEncoding.EncodeToString([]byte("secret")))
	eventually(t, "a keeper to have both sealed secrets", func() bool {
		logs, _ := filepath.Glob(filepath.Join(keeper.data, "archive/catalogue/*.log"))
		return slices.ContainsFunc(logs, func(log string) bool { text, _ := os.ReadFile(log); return bytes.Count(text, record) >= 2 })
	})
}

func restoreBesideKeepers(t *testing.T, count, off int) {
	origin := startOrigin(t, "--listen", ownPort(t))
	restored, oldToken := folderWithKeyOf(t, origin), origin.Token
	keepers := startKeepers(t, origin, count)
	eventually(t, "the keepers", func() bool {
		var s struct {
			Archive struct {
				Origin struct{ Takers struct{ Hosts int } }
			}
		}
		origin.getJSON("/status", &s)
		return s.Archive.Origin.Takers.Hosts == count
	})
	origin = replaceSecrets(t, origin)
	waitForSealedSecrets(t, keepers[0])
	for _, keeper := range keepers[count-off:] {
		keeper.kill()
	}
	origin.kill()
	origin = origin.rebooted().startAgain("--data", restored)
	if off >= 3 { // those may know of a later replacement still, so the operator must answer for them
		eventually(t, "the keeper's secrets to be in use", func() bool { return origin.warns("secret-replaced-elsewhere") })
		origin.keepSecrets()
	}
	expectNewSecrets(t, origin, restored, oldToken)
}

// To the restored origin, a stale secrets.json beside the key's first copy looks like a fresh edit.
func TestAStaleSecretsFileBringsNoTokenBackToABackupThatMissedIt(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	restored, stale := folderWithKeyOf(t, first), []byte(`{"version":1,"record":{"token":"theleakedtoken","stream_key":"theleakedstreamkey"}}`)
	backup.stop()
	first.stop()
	must(t, os.WriteFile(filepath.Join(first.data, "secrets.json"), stale, 0o600))
	first = replaceSecrets(t, first.startAgain())
	backup = backup.startAgain()
	expectNewSecrets(t, backup, backup.folder(), "theleakedtoken")
	first.control("programme", `{"title":"Met"}`, http.StatusNoContent)
	first.stop()
	must(t, os.WriteFile(filepath.Join(restored, "secrets.json"), stale, 0o600))
	expectNewSecrets(t, first.rebooted().startAgain("--data", restored), restored, "theleakedtoken")
	expectNewSecrets(t, backup, backup.folder(), "theleakedtoken")
}

// The third release kept secrets only in secrets.json, so to this one they all look like edits.
func TestAnUpgradeKeepsTheSecretsThatWereWrittenLast(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	asReleased := func(origin *node, token, streamKey string, age time.Duration) {
		origin.stop()
		path := filepath.Join(origin.folder(), "secrets.json")
		must(t, os.WriteFile(path, []byte(`{"version":1,"record":{"token":"`+token+`","stream_key":"`+streamKey+`"}}`), 0o600))
		must(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		withoutChecksum(t, filepath.Join(origin.folder(), "origin.key"))
	}
	asReleased(backup, "theleakedtoken", "theleakedstreamkey", 48*time.Hour)
	asReleased(first, newToken, newStreamKey, 24*time.Hour)
	first = first.startAgain()
	backup = backup.startAgain()
	expectNewSecrets(t, backup, backup.folder(), "theleakedtoken")
	expectNewSecrets(t, first, first.folder(), "theleakedtoken")
}

func TestABackupFollowsAStreamKeyThatWasOnceTheTokenToo(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.stop()
	first.stop()
	same := `{"version":1,"record":{"token":"` + newStreamKey + `","stream_key":"` + newStreamKey + `"}}`
	must(t, os.WriteFile(filepath.Join(first.data, "secrets.json"), []byte(same), 0o600))
	replaceSecrets(t, first.startAgain())
	backup = backup.startAgain()
	expectNewSecrets(t, backup, backup.folder(), newStreamKey)
}

func TestAnEditOfTheSecretsOutlastsNewsFromTheOtherOrigin(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	edit := func(origin *node, old, new string) string {
		path := filepath.Join(origin.folder(), "secrets.json")
		eventually(t, "the file", func() bool { text, _ := os.ReadFile(path); return bytes.Contains(text, []byte(old)) })
		must(t, os.WriteFile(path, []byte(strings.Replace(textOf(t, path), old, new, 1)), 0o600))
		return path
	}
	path := edit(backup, backup.RTMPURL[strings.LastIndex(backup.RTMPURL, "/")+1:], newStreamKey)
	edit(first, first.Token, newToken)
	first.stop()
	first = first.startAgain()
	eventually(t, "the running backup to write the new token", func() bool { return strings.Contains(textOf(t, path), newToken) })
	backup.stop()
	if restarted := backup.startAgain(); !strings.HasSuffix(restarted.RTMPURL, "/"+newStreamKey) {
		t.Fatalf("after the edit and a restart, the encoder's address is %s", restarted.RTMPURL)
	}
	expectNewSecrets(t, first, first.folder(), backup.Token)
}
