package recap

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/wait"
)

// retryFile is how long the disk is left alone after it has failed.
const retryFile = 10 * time.Second

// Keep reads the file, and then appends each new record until ctx ends. It hangs with the disk, and the book does not.
func (b *Book) Keep(ctx context.Context, dir *datadir.Dir) {
	for b.note(b.readFile(dir)) != nil {
		if !wait.For(ctx, retryFile) {
			return
		}
	}
	for pause, running := time.Second, true; running; {
		running, pause = wait.For(ctx, pause), time.Second
		err := b.note(b.appendNew(dir))
		if err != nil {
			pause = retryFile
		}
	}
}

func (b *Book) note(err error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read, b.fileErr = b.read || err == nil, err
	return err
}

// readFile skips a line that is torn or damaged. Its seconds are then unknown, unless the other origin has them.
func (b *Book) readFile(dir *datadir.Dir) error {
	file, err := os.Open(filepath.Join(dir.Path, datadir.EventFile))
	if errors.Is(err, fs.ErrNotExist) {
		return dir.Check()
	} else if err != nil {
		return err
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadSlice('\n')
		var r Record
		damage := datadir.DecodeLine(line, &r)
		if damage == nil {
			b.add(page{Record: r, stored: true})
		}
		if err == io.EOF {
			return nil
		} else if err != nil && err != bufio.ErrBufferFull {
			return err
		}
	}
}

func (b *Book) appendNew(dir *datadir.Dir) error {
	records := b.newest(maxRecords, func(p *page) bool { return !p.stored })
	if len(records) == 0 {
		return nil
	}
	slices.Reverse(records)
	err := datadir.AppendLines(dir, datadir.EventFile, records)
	if err == nil {
		b.mark(idsOf(records), func(p *page) { p.stored = true })
	}
	return err
}
