package datadir

import (
	"errors"
	"os"
	"path/filepath"

	"umbra/internal/base/disk"
)

// EventFile has the figures of an origin's whole event. It only grows, by one record a line.
const EventFile = "event.jsonl"

// HistoryFile has the samples of an origin's charts.
const HistoryFile = "history.jsonl"

// AppendLines adds records to a file, each on a line with a version and a checksum of its own.
// It returns once they would survive a power cut. After an error some of them may be there.
func AppendLines[Record any](d *Dir, name string, records []Record) error {
	if err := d.Check(); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(d.Path, name), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var text []byte
	if info.Size() > 0 && !endsLine(file, info.Size()) { // an earlier write was cut short
		text = append(text, '\n')
	}
	for _, record := range records {
		line, err := encode(record)
		if err != nil {
			return err
		}
		text = append(text, line...)
	}
	_, err = file.Write(text)
	err = errors.Join(err, file.Sync())
	if err != nil || info.Size() > 0 {
		return err
	}
	return disk.Dir(d.Path).SyncDir(".")
}

func endsLine(file *os.File, size int64) bool {
	var last [1]byte
	_, err := file.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
}

// DecodeLine reads one line that AppendLines wrote.
func DecodeLine(line []byte, record any) error { return decode(line, record) }
