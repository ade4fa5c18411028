package e2e

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const lacksTrusted = "archive-no-trusted-keeper"

// absentKeeper is the key of a keeper that never comes.
var absentKeeper = strings.Repeat("ab", 32)

// trustingPair returns two origins and three keepers. The first origin's last flag names a trusted keeper, which is none of those.
func trustingPair(t *testing.T) (first, backup *node, keepers []*node) {
	first, backup = startPair(t)
	keepers = startKeepers(t, first, 3)
	first.stop()
	first = first.startAgain("--trusted-keeper", absentKeeper)
	eventually(t, "both origins to miss that keeper", func() bool { return first.warns(lacksTrusted) && backup.warns(lacksTrusted) })
	return first, backup, keepers
}

// withoutTrustFlag has a node's next start lack the flag that trustingPair gave it.
func (n *node) withoutTrustFlag() *node {
	n.cmd.Args = slices.Clone(n.cmd.Args[:len(n.cmd.Args)-2])
	return n
}

func TestAReplacedFirstOriginEndsNoTrust(t *testing.T) {
	t.Parallel()
	first, backup, _ := trustingPair(t)
	feed(t, backup, 'a')
	startViewer(t, first.Link)
	first.kill()
	replacement := replaceFirst(t, first.withoutTrustFlag(), backup)
	eventually(t, "the replacement to miss the keeper too", func() bool { return replacement.warns(lacksTrusted) })
	if !backup.warns(lacksTrusted) {
		t.Error("the backup has forgotten it")
	}
}

func TestTrustOutlastsTheDamageOrLossOfABackupsFiles(t *testing.T) {
	t.Parallel()
	first, backup, keepers := trustingPair(t)
	record := "setting/" + base64.RawURLEncoding.EncodeToString([]byte("trusted-keepers"))
	eventually(t, "the keepers to have the decision", func() bool {
		return !slices.ContainsFunc(keepers, func(k *node) bool { return !keeperHas(k, record) })
	})
	first.kill()
	backup.stop()
	must(t, os.WriteFile(filepath.Join(backup.Data, "archive/trusted-keepers"), make([]byte, 50), 0o600))
	for _, folder := range []string{backup.Data, folderWithKeyOf(t, first)} {
		again := backup.startAgain("--data", folder)
		eventually(t, "the backup to miss the keeper", func() bool { return again.warns(lacksTrusted) })
		again.stop()
	}
}

func TestTrustEndsOnceNeitherOriginNamesAKeeper(t *testing.T) {
	t.Parallel()
	first, backup, _ := trustingPair(t)
	first.stop()
	first = first.withoutTrustFlag().startAgain()
	first.waitForThreeKeepers()
	eventually(t, "both origins to do without it", func() bool { return !first.warns(lacksTrusted) && !backup.warns(lacksTrusted) })
}

// keeperHas reports whether a keeper's catalogue has a text.
func keeperHas(keeper *node, text string) bool {
	logs, _ := filepath.Glob(filepath.Join(keeper.data, "archive/catalogue/*.log"))
	return slices.ContainsFunc(logs, func(log string) bool { data, _ := os.ReadFile(log); return strings.Contains(string(data), text) })
}
