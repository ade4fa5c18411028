package promises

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// noteOriginsClaim records an "archived" line, with a look at the disks of each shelf's holders.
func (w *world) noteOriginsClaim(origin *life, c claim) {
	var want []byte
	w.write(func(now time.Duration) { c.at, c.by, want = now, origin, w.sent[c.SHA256].bytes })
	for i, shelf := range c.Shelves {
		part := want[min(i*shelfBytes, len(want)):min((i+1)*shelfBytes, len(want))]
		// The line may name each shelf's holders. Otherwise their disks tell who has which of several.
		named, exact := c.Holders, len(c.Shelves) == 1
		if i < len(c.ShelfHolders) {
			named, exact = c.ShelfHolders[i], true
		}
		var holders []*history
		for _, h := range w.named(named) {
			stored, _ := os.ReadFile(filepath.Join(w.shelvesOf(h), shelf))
			has := bytes.HasSuffix(stored, part) || bytes.Contains(stored, part)
			if has || exact {
				holders = append(holders, h)
			}
			if !has && exact {
				c.lacking = append(c.lacking, h.name)
			}
		}
		c.holders = append(c.holders, holders)
	}
	w.write(func(time.Duration) { w.claims = append(w.claims, c) })
}

// named finds the keepers that a line names.
func (w *world) named(holders []holder) (all []*history) {
	w.write(func(time.Duration) {
		for _, h := range holders {
			if i := slices.IndexFunc(w.lives, func(l *life) bool { return l.id == h.Peer }); i >= 0 {
				all = append(all, w.lives[i].history)
			}
		}
	})
	return all
}

type line struct{ Event, Item, SHA256, Error string }

// archive runs an archive command on the clients' host, and gives use each line as it comes.
// It returns what the command said that its answer is complete for.
func (w *world) archive(ctx context.Context, use func(line), args ...string) (said coverage, err error) {
	cmd := exec.CommandContext(ctx, program(false), slices.Concat([]string{"archive"}, args, []string{"--json", "--listen", w.clients + ":0"})...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return said, err
	}
	for lines, l := json.NewDecoder(stdout), (line{}); lines.Decode(&l) == nil; l = (line{}) {
		use(l)
	}
	if err = cmd.Wait(); err != nil {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(stderr.Bytes()))
	}
	for text := range bytes.Lines(stderr.Bytes()) {
		if !said.stated {
			said = w.readCoverage(text)
		}
	}
	return said, err
}

// authorise makes a station file.
func (w *world) authorise(telescope string) {
	must(w.t, w.authoriseIn(w.all[0].data, telescope))
}

func (w *world) authoriseIn(data, telescope string) error {
	said, err := exec.Command(program(false), "archive", "authorise", w.link, "--data", data, "--telescope", telescope, "--out", filepath.Join(w.dir, telescope)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}

// addBatch has a station add a folder with new files of these sizes.
func (w *world) addBatch(ctx context.Context, telescope, folder string, sizes ...int) error {
	dir := filepath.Join(w.dir, telescope+".files", folder)
	os.MkdirAll(dir, 0o777)
	for i, size := range sizes {
		path := filepath.Join(dir, fmt.Sprint(i))
		os.WriteFile(path, w.noteSent(sent{item: fmt.Sprintf("%s/%s/%d", telescope, folder, i), due: w.now()}, size), 0o666)
		os.Chtimes(path, w.began.Add(-time.Hour), w.began.Add(-time.Hour)) // a fresh file is left to settle
	}
	return w.addFolder(ctx, telescope, dir)
}

// addFolder has a station add a folder as it is. If the command succeeds, it must have called each file's present bytes archived.
func (w *world) addFolder(ctx context.Context, telescope, dir string, args ...string) error {
	asked, said := w.now(), map[string]bool{}
	_, err := w.archive(ctx, func(l line) {
		if l.Event == "archived" {
			at, copies := w.now(), w.copies()
			said[l.SHA256] = true
			w.write(func(time.Duration) {
				w.claims = append(w.claims, claim{Item: l.Item, SHA256: l.SHA256, at: at, asked: asked, copies: copies})
			})
		}
	}, append([]string{"add", "--station", filepath.Join(w.dir, telescope), dir}, args...)...)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if content, _ := os.ReadFile(filepath.Join(dir, entry.Name())); err == nil && !said[hash(content)] {
			w.surprised("add succeeded, and did not call the bytes of %s archived", filepath.Join(dir, entry.Name()))
		}
	}
	return err
}

// runStation adds small batches of files, one after another, until ctx ends.
func (w *world) runStation(ctx context.Context, telescope string) {
	w.authorise(telescope)
	random := drawsFor("station " + telescope)
	w.workers.Go(func() {
		for batch := 0; ctx.Err() == nil; batch++ {
			pause := time.After(time.Second)
			err := w.addBatch(ctx, telescope, fmt.Sprint("batch", batch), 100+random.IntN(50_000), 1_100_000+random.IntN(500_000))
			if err != nil && ctx.Err() == nil {
				w.t.Logf("at %.1f s, add gave up: %v", w.now().Seconds(), err)
			}
			<-pause
		}
	})
}

// archived lists the items claimed so far, oldest first.
func (w *world) archived() (items []string) {
	w.write(func(time.Duration) {
		for _, c := range w.claims {
			if !slices.Contains(items, c.Item) {
				items = append(items, c.Item)
			}
		}
	})
	return items
}

// runFetcher keeps fetching the newest item and a few others, until ctx ends.
func (w *world) runFetcher(ctx context.Context) {
	link, random := w.archiveLink(), drawsFor("fetcher")
	w.workers.Go(func() {
		for ctx.Err() == nil {
			pause := time.After(time.Second)
			if all := w.archived(); len(all) > 0 {
				items := []string{all[len(all)-1], all[random.IntN(len(all))], all[random.IntN(len(all))]}
				w.fetch(ctx, link, items, items...)
			}
			<-pause
		}
	})
}

// archiveLink names every keeper.
func (w *world) archiveLink() string {
	var keepers []string
	for _, p := range w.all {
		if p.keeps {
			keepers = append(keepers, p.listen)
		}
	}
	return w.link + "/keepers/" + strings.Join(keepers, ",")
}

// fetch runs get into an empty folder, and records each file that came and each
// expected item that did not. It gives up when get is silent for too long.
func (w *world) fetch(ctx context.Context, link string, expected []string, args ...string) {
	w.fetchWithin(ctx, patience, link, expected, args...)
}

func (w *world) fetchWithin(ctx context.Context, silence time.Duration, link string, expected []string, args ...string) {
	dir, _ := os.MkdirTemp(w.dir, "fetched")
	defer os.RemoveAll(dir)
	bounded, cancel := context.WithCancel(ctx)
	defer cancel()
	hung := time.AfterFunc(silence, cancel)
	defer hung.Stop()
	began, failures := w.now(), map[string]string{}
	said, err := w.archive(bounded, func(l line) {
		failures[l.Item] = cmp.Or(l.Error, failures[l.Item])
		hung.Reset(silence)
	}, append([]string{"get", link, "--out", dir}, args...)...)
	if ctx.Err() != nil {
		return
	}
	if bounded.Err() != nil {
		w.logStatuses()
	}
	during := span{began, w.now()}
	var fetches []fetch
	unordered := func(item string) bool { return err != nil && strings.Contains(failures[item], "added last is unknown") }
	fs.WalkDir(os.DirFS(dir), ".", func(item string, _ fs.DirEntry, _ error) error {
		failure, named := failures[item]
		if content, err := os.ReadFile(filepath.Join(dir, item)); err == nil && (named && failure == "" || slices.Contains(expected, item)) {
			fetches = append(fetches, fetch{span: during, item: item, coverage: said, sha256: hash(content), unordered: unordered(item)})
		}
		return nil
	})
	for _, item := range expected {
		if !slices.ContainsFunc(fetches, func(f fetch) bool { return f.item == item }) {
			fetches = append(fetches, fetch{span: during, item: item, coverage: said, unknown: strings.Contains(failures[item], "no such item"), failure: fmt.Sprintf("%q; get %v ended with: %v", failures[item], args, err)})
		}
	}
	w.write(func(time.Duration) { w.fetches = append(w.fetches, fetches...) })
}

// logStatuses keeps each peer's own account of itself, to explain a fetch that hangs.
func (w *world) logStatuses() {
	var peers []*peer
	w.write(func(time.Duration) { peers = w.all })
	for _, p := range peers {
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		_, status, err := page(ctx, p, "/status", nil)
		if cancel(); err == nil {
			w.t.Logf("%5.1f s: %s: %s", w.now().Seconds(), p.name, bytes.Join(bytes.Fields(status), nil))
		}
	}
}
