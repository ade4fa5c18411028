package spool

import (
	"fmt"
	"os"
	"testing"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/stream/media"
)

func TestTapesOfTheFirstVersionOpenWhole(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, os.DirFS("testdata/version-1"))
	if err != nil {
		t.Fatal(err)
	}
	s := open(t, disk.Dir(dir))
	note := s.tapes[0].note
	got := fmt.Sprintln(note.Owner, note.Given)
	for _, owed := range s.Owed(0, 10) {
		_, chunk := s.Read(owed.ID)
		content, err := media.Parse(chunk)
		made := time.Unix(0, int64(owed.Made.Add(s.Ahead(owed.ID, time.Hour))))
		got += fmt.Sprintln(owed.Number, made.UTC().Format(time.RFC3339Nano), len(content.Video), err)
	}
	const want = `&{afj2g4qhehqoz4hafqtdtekffi2pedu725wbewgewi25ds6raavd5gbv east} 60a2a6db24328cf4
1 2027-01-08T21:52:43.159291597Z 10 <nil>
2 2027-01-08T21:52:44.151454924Z 10 <nil>
3 2027-01-08T21:52:45.151455064Z 5 <nil>
`
	if got != want || s.Status().Lost.Seconds > 0 {
		t.Errorf("it has lost %v, and holds:\n%s", s.Status().Lost, got)
	}
}
