// Command packbench says how much of each folder's files `umbra archive add` would store, and how fast one core packs and
// unpacks them. The time of packing includes the proof. Every file is compared with what comes back.
//
//	go run ./tools/packbench FOLDER...
package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"umbra/internal/archive/frame"
	"umbra/internal/archive/pack"
	"umbra/internal/archive/store"
)

type tally struct {
	files, size, stored int
	packing, unpacking  time.Duration
}

func main() {
	fmt.Printf("%-24s %6s %11s %11s %6s %10s %12s\n", "", "files", "bytes", "stored", "%", "pack MB/s", "unpack MB/s")
	for _, folder := range os.Args[1:] {
		var t tally
		if err := t.addFolder(folder); err != nil {
			fmt.Fprintln(os.Stderr, "packbench:", err)
			os.Exit(1)
		}
		size := float64(t.size)
		fmt.Printf("%-24s %6d %11d %11d %6.1f %10.0f %12.0f\n", filepath.Base(folder), t.files, t.size, t.stored,
			100*float64(t.stored)/size, size/1e6/t.packing.Seconds(), size/1e6/t.unpacking.Seconds())
	}
}

func (t *tally) addFolder(folder string) error {
	return filepath.WalkDir(folder, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		t.files++
		size := int64(len(data))
		images := frame.Images(bytes.NewReader(data), size)
		for from := int64(0); from < size; from += store.MaxBytes {
			if !t.addPart(data, from, min(from+store.MaxBytes, size), images) {
				return fmt.Errorf("%s did not come back", path)
			}
		}
		return nil
	})
}

func (t *tally) addPart(data []byte, from, to int64, images []pack.Span) (cameBack bool) {
	began := time.Now()
	var stored []byte
	var index pack.Index
	blocks := pack.Cut(from, to, images)
	for _, b := range blocks {
		original := data[b.At:][:b.Size]
		packed := pack.Pack(original, b.Layout, pack.IndexBytes(len(blocks)))
		index.Add(len(original), len(packed), pack.Checksum(original))
		stored = append(stored, packed...)
	}
	stored = append(stored, index.Bytes()...)
	packed := time.Now()
	back, err := pack.Unpack(stored, to-from)
	t.packing, t.unpacking = t.packing+packed.Sub(began), t.unpacking+time.Since(packed)
	t.size, t.stored = t.size+int(to-from), t.stored+len(stored)
	return err == nil && bytes.Equal(back, data[from:to])
}
