//go:build linux

package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/datadir"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/base/disk"
	"umbra/internal/base/wait"
	"umbra/internal/net/identity"
)

// Six telescopes take frames for two hours from showStart.
const telescopes, showLength = 6, 2 * time.Hour

var showStart = time.Date(2027, 8, 2, 9, 0, 0, 0, time.UTC)

// settling is how long keepers take to be sure that no news is on its way, and a little more.
const settling = 50 * time.Second

// tries is how often each query is timed.
const tries = 3

// queries times pages and lists of a generated catalogue, with the origin off.
func (t *trial) queries() error {
	link, keeper, err := t.keepersOfCatalogue()
	if err != nil {
		return err
	}
	if err := t.time("ls, while the origin may still be on", t.command("archive", "ls", link, "--name", "0012345")); err != nil {
		return err
	}
	wait.For(t.ctx, settling)
	moment := showStart.Add(showLength / 2).Format(time.RFC3339)
	var viewer daemon.Ready
	for i := range tries {
		if viewer, _, err = t.node(fmt.Sprint("viewer-", i), "watch", link); err != nil {
			return err
		}
		if err := t.timePage("a viewer's very first page", viewer, "", 1); err != nil {
			return err
		}
	}
	for _, page := range []struct{ name, query string }{
		{"first", ""}, {"last", fmt.Sprint("offset=", t.files-50)}, {"20 s", "telescope=scope1&within=10s&at=" + moment}, {"pattern", "name=corona_*9%3F.f*"},
	} {
		err := cmp.Or(t.timePage("a keeper's page, "+page.name, keeper, page.query, tries), t.timePage("a viewer's page, "+page.name, viewer, page.query, tries))
		if err != nil {
			return err
		}
	}
	for _, list := range [][]string{
		{"20 s", "--telescope", "scope1", "--at", moment, "--within", "10s"}, {"part of a name", "--name", "0012345"}, {"one name", "scope1/" + frameName(100)},
	} {
		for range tries {
			if err := t.time("ls, "+list[0], t.command(append([]string{"archive", "ls", link}, list[1:]...)...)); err != nil {
				return err
			}
		}
	}
	return t.time("ls, everything", t.command("archive", "ls", link))
}

// keepersOfCatalogue starts keepers, gives them the catalogue while they are stopped, and returns their link and one of them.
func (t *trial) keepersOfCatalogue() (link string, keeper daemon.Ready, err error) {
	origin, stopAll, err := t.startArchive(placement.Quorum)
	if err != nil {
		return "", keeper, err
	}
	link = archiveOf(origin).Link
	stopAll[0]()
	folder := func(i int) string { return filepath.Join(t.dir, keeperName(i), "archive") }
	if err := t.writeCatalogue(t.frames); err != nil {
		return "", keeper, err
	}
	// A child starts with its parent's peak of memory, so that is reset.
	debug.FreeOSMemory()
	if err := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0); err != nil {
		return "", keeper, err
	}
	var keepers []daemon.Ready
	for i := range placement.Quorum {
		stopAll[1+i]()
		if err := os.CopyFS(folder(i), os.DirFS(t.frames)); err != nil {
			return "", keeper, err
		}
		if keeper, _, err = t.node(keeperName(i), "keep", link); err != nil {
			return "", keeper, err
		}
		keepers = append(keepers, keeper)
	}
	for _, k := range keepers {
		if err := await(t.ctx, "the keepers to read the catalogue", func() bool { s := archiveOf(k); return s.Items >= int64(t.files) && s.CaughtUp }); err != nil {
			return "", keeper, err
		}
	}
	return link, keeper, nil
}

func frameName(frame int) string {
	return fmt.Sprintf("Lights/run%03d/Corona_%07d.fits", frame/2000, frame)
}

// writeCatalogue signs one entry for each file, which is the costliest way to list them.
func (t *trial) writeCatalogue(dir string) error {
	key, err := datadir.ReadKey(filepath.Join(t.dir, "origin"), datadir.OriginKey)
	if err = cmp.Or(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	private := key.Private()
	c, err := catalogue.Open(disk.Dir(dir), identity.KeyOf(private), func() int64 { return math.MaxInt64 })
	var batch []catalogue.Signed
	for i := 0; i < t.files && err == nil; i++ {
		hash, taken := sha256.Sum256(fmt.Append(nil, i)), showStart.Add(showLength/time.Duration(t.files)*time.Duration(i))
		batch = append(batch, catalogue.Sign(private, catalogue.Position{Run: catalogue.MaxRuns, Index: uint32(i)}, &catalogue.Entry{
			Telescope: fmt.Sprint("scope", i%telescopes), Added: int64(i), Shelves: []catalogue.Shelf{{ID: hash, Size: 3e6}},
			Files: []catalogue.File{{Name: frameName(i / telescopes), Size: 3e6, Time: taken.UnixNano(), Hash: hash}},
		}))
		if len(batch) == 10_000 || i == t.files-1 {
			_, err = c.Append(batch)
			batch = nil
		}
	}
	return cmp.Or(err, t.ctx.Err())
}

// timePage prints the longest time that a page of 50 files took.
func (t *trial) timePage(step string, from daemon.Ready, query string, count int) error {
	var longest time.Duration
	for range count {
		began := time.Now()
		response, err := http.Get(from.HTTP + "/archive/items?limit=50&" + query)
		if err != nil {
			return err
		}
		var page struct{ Items []struct{} }
		err = json.NewDecoder(response.Body).Decode(&page)
		if response.Body.Close(); err != nil || len(page.Items) == 0 {
			return fmt.Errorf("%s: no files: %s", step, response.Status)
		}
		longest = max(longest, time.Since(began))
	}
	fmt.Printf("%-44s %8.2f\n", t.name+": "+step, longest.Seconds())
	return nil
}
