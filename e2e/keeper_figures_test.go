//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/net/invite"
)

// restartWithTraffic has a keeper find a saved count of its traffic.
func (n *node) restartWithTraffic(record string) *node {
	n.stop()
	must(n.t, os.WriteFile(filepath.Join(n.data, "traffic.json"), []byte(`{"version":1,"record":`+record+`}`), 0o600))
	return n.restart()
}

func TestAKeeperAtItsCapSaysWhatItHoldsAndThatItHasNotRetired(t *testing.T) {
	t.Parallel()
	origin, keepers := oneFrame(t, "corona")
	startKeeper(t, origin.Link)
	keepers[0].control("monthly-cap", `{"size":"1GB"}`, 204)
	// The next month's count is over the cap too, since this month may end during the test.
	today := time.Now().UTC()
	month, next := today.Format("2006-01"), today.AddDate(0, 1, 1-today.Day()).Format("2006-01")
	keeper := keepers[0].restartWithTraffic(fmt.Sprintf(`{"month":%q,"bytes":2000000000,"left":[{"month":%q,"bytes":2000000000}]}`, month, next))
	keeper.control("retire", `{}`, 204)
	p := openPage(t, keeper.ownPage())
	p.waitText("shelves", "1")
	p.waitText("holding-detail", "has not retired yet")
	p.refuseText("holding", " 0 B")
	p.enter("cap-size", "")
	p.waitText("state", "Retired")
}

func TestTheOwnerCanResetATrafficCountThatMayBeWrong(t *testing.T) {
	t.Parallel()
	keeper := startKeeper(t, startOrigin(t).Link).restartWithTraffic(`{"month":"2096-01","bytes":7000000000}`)
	p := openPage(t, keeper.ownPage())
	p.waitText("traffic", "7 GB")
	eventually(t, "the page to doubt the count", func() bool { return p.seen("traffic-uncertain") })
	eval[bool](p, `document.querySelector("#reset-traffic button").click() ?? true`)
	eventually(t, "the doubt to end", func() bool { return !p.seen("traffic-uncertain") })
	p.refuseText("traffic", "GB")
}

func TestARestartWithTheOriginOffMendsAKeepersSmallRecords(t *testing.T) {
	t.Parallel()
	origin, keepers := oneFrame(t, "corona")
	origin.stop()
	keeper := keepers[0]
	keeper.stop()
	link, err := invite.Parse(origin.Link)
	must(t, err)
	names, _ := filepath.Glob(filepath.Join(keeper.data, "keepers-*.json"))
	for _, name := range append(names, filepath.Join(keeper.data, "keepers-"+link.ID()+".json"), filepath.Join(keeper.data, "traffic.json")) {
		must(t, os.WriteFile(name, []byte(`{"version":1,"rec`), 0o600))
	}
	archiveCommand(t, 1, "verify", "--data", keeper.data)
	keeper.restart()
	eventually(t, "the folder to be sound", func() bool { return umbra(t, "archive", "verify", "--data", keeper.data).Run() == nil })
}

func TestAPageReadsNumbersAsItsLanguageWritesThem(t *testing.T) {
	t.Parallel()
	keeper := startKeeper(t, startOrigin(t).Link)
	p := openPage(t, keeper.ownPage())
	eventually(t, "the settings to show", func() bool { return p.seen("keep-size") })
	for language, sizes := range map[string]map[string]int64{
		"es": {"1.200 MB": 1200e6, "0,125": 125e6, "0.250": 250e6, "1.100,5 MB": 1100.5e6, "1 300 MB": 1300e6, "0,5 GB": 500e6},
		"en": {"1,400 MB": 1400e6, "1.125": 1125e6, "1,050.5 MB": 1050.5e6, "0,75": 750e6, "\u0660\u066b\u0663": 300e6},
	} {
		p.visit(keeper.HTTP + "/?lang=" + language)
		eventually(t, "the settings to show", func() bool { return p.seen("keep-size") })
		for typed, want := range sizes {
			p.enter("keep-size", typed)
			eventually(t, fmt.Sprintf("%q to be %d bytes in %s", typed, want, language), func() bool { return keeper.keeping().Keeper.Quota == want })
		}
	}
	// A field that umbra has filled in must mean the same when it is sent back.
	keeper.control("monthly-cap", `{"size":"1125MB"}`, 204)
	p.visit(keeper.HTTP + "/?lang=es")
	p.waitText("cap-size", "1,125")
	p.enter("cap-size", "1.000")
	p.waitText("traffic", "1 TB")
	p.enter("cap-size", "1.0.0")
	p.waitText("cap-result", "1.0.0")
}
