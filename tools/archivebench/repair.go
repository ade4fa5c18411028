//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/placement"
	"umbra/internal/base/wait"
)

// stallPatience is how long the keepers may make no copy. They wait for a lost one for a quarter of the time that it was there.
const stallPatience = 20 * time.Minute

func (t *trial) repair() error {
	origin, stops, err := t.startArchive(t.keepers)
	if err != nil {
		return err
	}
	var others []string // each of ten stations takes the names that end in one digit
	for digit := range 10 {
		others = append(others, fmt.Sprintf("*[^%d].fits", digit))
	}
	if err := t.add(origin, others...); err != nil {
		return err
	}
	if err := t.measure("all copies made", t.awaitCopies); err != nil {
		return err
	}
	shelves := len(t.copies())
	for i := range t.keepers / 10 {
		stops[1+i]()
		if err := os.RemoveAll(filepath.Join(t.dir, keeperName(i))); err != nil {
			return err
		}
	}
	left := t.copies()
	fmt.Printf("%d keepers are lost. Of %d shelves, %d have no copy left, and the others lack %d.\n", t.keepers/10, shelves, shelves-len(left), lacking(left))
	if err := t.measure("repair", t.awaitCopies); err != nil {
		return err
	}
	link := archiveOf(origin).Link
	stops[0]()
	if err := t.time("ls, origin off", t.command("archive", "ls", link)); err != nil {
		return err
	}
	return t.get("get, origin off", link)
}

// copies counts each shelf's files on the keepers' disks, so it takes no program's word.
func (t *trial) copies() map[string]int {
	copies := map[string]int{}
	for i := range t.keepers {
		files, _ := os.ReadDir(filepath.Join(t.dir, keeperName(i), archive.Folder, "shelves")) // a lost keeper has none
		for _, f := range files {
			copies[f.Name()]++
		}
	}
	return copies
}

func lacking(copies map[string]int) (total int) {
	for _, count := range copies {
		total += max(0, placement.FileCopies-count)
	}
	return total
}

// awaitCopies returns once every shelf has as many copies as repair aims for.
func (t *trial) awaitCopies() (none usage, err error) {
	least, since := lacking(t.copies()), time.Now()
	for least > 0 && wait.For(t.ctx, 5*time.Second) {
		now := lacking(t.copies())
		if now < least {
			least, since = now, time.Now()
			fmt.Fprintf(os.Stderr, "%s: %d copies to make\n", since.Format(time.TimeOnly), least)
		}
		if time.Since(since) > stallPatience {
			return none, fmt.Errorf("%d copies were never made", least)
		}
	}
	return none, t.ctx.Err()
}
