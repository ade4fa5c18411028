//go:build linux

package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

const blockBytes = 1 << 20

func fileName(i int) string { return fmt.Sprintf("%05d.fits", i) }

// repeating reads a file over and over. Blocks are packed alone, so that gains nothing.
type repeating struct {
	data []byte
	at   int
}

func (r *repeating) Read(p []byte) (int, error) {
	n := copy(p, r.data[r.at:])
	r.at = (r.at + n) % len(r.data)
	return n, nil
}

// write makes the same files each time. They are dated back, or
// a station would wait for them to be quiet.
func (w workload) write(dir string) error {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	random, buf := rand.NewChaCha8([32]byte{}), make([]byte, blockBytes)
	var content io.Reader = random
	if w.like != "" {
		data, err := os.ReadFile(w.like)
		if err != nil || len(data) == 0 {
			return cmp.Or(err, fmt.Errorf("%s is empty", w.like))
		}
		content = &repeating{data: data}
	}
	for i := range w.files {
		f, err := os.Create(filepath.Join(dir, fileName(i)))
		if err != nil {
			return err
		}
		size := w.least + rand.New(random).Int64N(w.most-w.least+1)
		_, err = io.CopyBuffer(struct{ io.Writer }{f}, io.LimitReader(content, size), buf)
		if err := errors.Join(err, f.Close(), os.Chtimes(f.Name(), time.Time{}, time.Now().Add(-time.Hour))); err != nil {
			return err
		}
	}
	return nil
}

// compare fails unless got has the workload's files, bit for bit, and no others.
func (w workload) compare(want, got string) error {
	if names, err := os.ReadDir(got); err != nil || len(names) != w.files {
		return cmp.Or(err, fmt.Errorf("%s has %d files, not %d", got, len(names), w.files))
	}
	buf := make([]byte, 2*blockBytes)
	for i := range w.files {
		if err := compareFiles(filepath.Join(want, fileName(i)), filepath.Join(got, fileName(i)), buf); err != nil {
			return err
		}
	}
	return nil
}

func compareFiles(want, got string, buf []byte) error {
	var files [2]*os.File
	for i, name := range []string{want, got} {
		f, err := os.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		files[i] = f
	}
	for {
		var blocks [2][]byte
		for i, f := range files {
			block := buf[i*blockBytes:][:blockBytes]
			n, err := io.ReadFull(f, block)
			if err != nil && err != io.EOF && err != io.ErrUnexpectedEOF {
				return err
			}
			blocks[i] = block[:n]
		}
		if !bytes.Equal(blocks[0], blocks[1]) {
			return fmt.Errorf("%s differs from %s", got, want)
		}
		if len(blocks[0]) < blockBytes {
			return nil
		}
	}
}
