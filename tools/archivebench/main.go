//go:build linux

// Command archivebench times `umbra archive add`, `get` and `ls` beside rsync, on
// loopback: an origin and three keepers against one rsync daemon. Every file
// that comes back is compared with what went in.
//
//	go build ./cmd/umbra && go run ./tools/archivebench -umbra ./umbra
//
// With -entries it times queries of a generated catalogue instead.
//
// With -keepers it adds the small files to so many, loses a tenth of them, waits for the repair, and fetches with the origin off.
// These commands do that with as many shelves as 3 TB have:
//
//	go build -tags smallshelves ./cmd/umbra && go run ./tools/archivebench -umbra ./umbra -keepers 100 -files 47000
//
// It needs five times the large file's size in free disk.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

// The small files are as large as a camera's sidecar files.
const leastSmall, mostSmall = 1_000, 8_000

func main() {
	umbra := flag.String("umbra", "umbra", "the `PROGRAM` to time")
	scratch := flag.String("dir", os.TempDir(), "the `DIR` to work below")
	megabytes := flag.Int64("mb", 10_000, "the size of the large file; 0 leaves it out")
	files := flag.Int("files", 20_000, "how many small files; 0 leaves them out")
	like := flag.String("like", "", "fill the files with copies of this `FILE`, such as a frame, in place of random bytes")
	rsync := flag.Bool("rsync", true, "time rsync too")
	entries := flag.Int("entries", 0, "time only queries, of a catalogue of so many files")
	keepers := flag.Int("keepers", 0, "time only a repair, among so many keepers")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Printf("%-44s %8s %8s %8s %11s %9s\n", "", "wall s", "CPU s", "peak MB", "servers CPU", "peak MB")
	loads := []workload{
		{fmt.Sprint(*megabytes, " MB"), int(min(*megabytes, 1)), *megabytes * 1e6, *megabytes * 1e6, 0, *like},
		{fmt.Sprint(*files, " files"), *files, leastSmall, mostSmall, *keepers, *like},
	}
	if *keepers > 0 {
		loads = loads[1:]
	}
	if *entries > 0 {
		loads = []workload{{name: fmt.Sprint(*entries, " entries"), files: *entries}}
	}
	for _, load := range loads {
		if load.files <= 0 {
			continue
		}
		if err := load.run(ctx, *scratch, *umbra, *rsync); err != nil {
			fmt.Fprintln(os.Stderr, "archivebench:", err)
			os.Exit(1)
		}
	}
}

// workload is a folder of files with sizes from least to most. Without sizes, the files are only listed in a catalogue.
type workload struct {
	name        string
	files       int
	least, most int64
	keepers     int    // for a repair
	like        string // the file that they repeat, or none for random bytes
}

func (w workload) run(ctx context.Context, scratch, umbra string, rsync bool) (err error) {
	dir, err := os.MkdirTemp(scratch, "archivebench-")
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	frames := filepath.Join(dir, "frames")
	if w.most == 0 {
		return (&trial{workload: w, frames: frames}).in(ctx, filepath.Join(dir, "umbra"), umbra, (*trial).queries)
	}
	if err := w.write(frames); err != nil {
		return err
	}
	if w.keepers > 0 {
		return (&trial{workload: w, frames: frames}).in(ctx, filepath.Join(dir, "umbra"), umbra, (*trial).repair)
	}
	if err := (&trial{workload: w, frames: frames}).in(ctx, filepath.Join(dir, "umbra"), umbra, (*trial).umbra); err != nil || !rsync {
		return err
	}
	return (&trial{workload: w, frames: frames}).in(ctx, filepath.Join(dir, "rsync"), "rsync", (*trial).rsync)
}

// await polls for up to a minute.
func await(ctx context.Context, what string, done func() bool) error {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("gave up waiting for %s", what)
		}
	}
	return nil
}
