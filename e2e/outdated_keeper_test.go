//go:build unix

package e2e

import (
	"slices"
	"testing"
)

func TestPagesKeepTheirNewestFactsWhenOnlyAnOutdatedKeeperIsOn(t *testing.T) {
	t.Parallel()
	o := &observatory{t: t, origin: startOrigin(t), files: map[string][]byte{}}
	o.keepers = startKeepers(t, o.origin, 4)
	files := map[string][]byte{"flat.fits": []byte("flat"), "private.fits": []byte("private")}
	o.add("east", files)
	o.add("east", files, "--receipt", t.TempDir()+"/receipt")
	link := archiveCommand(t, 0, "link", o.origin.Link)[0].Link
	outdated, viewer := o.keepers[0], startViewer(t, link)
	own := openPage(t, outdated.ownPage())
	eventually(t, "the keeper's page to count each file once", func() bool { return own.text("items") == "2" })
	p := openPage(t, viewer.HTTP+"/browse")
	p.waitText("files", "private.fits")

	address := outdated.listenAddress()
	outdated.stop()
	o.atOrigin("withdraw", "east/lights/private.fits")
	p.waitTextGone("files", "private.fits")
	eventually(t, "the others to know of the withdrawal", func() bool {
		return !slices.ContainsFunc(o.keepers[1:], func(k *node) bool {
			var s struct{ Archive struct{ Items int } }
			k.getJSON("/status", &s)
			return s.Archive.Items != 1
		})
	})

	for _, n := range append(slices.Clone(o.keepers[1:]), o.origin) {
		n.kill()
	}
	outdated = outdated.startAgain("--listen", address, "--http", outdated.hostOf(outdated.HTTP))
	p.visit(viewer.HTTP + "/browse")
	eventually(t, "the outdated keeper's list", func() bool { return p.says("flat.fits") && !p.says(originConfirms) && !p.says("cannot be reached") })
	if p.says("private.fits") {
		t.Error("the withdrawn file has returned")
	}

	outdated.control("retire", `{}`, 204)
	own.waitText("holding-detail", "Too few other keepers")
}
