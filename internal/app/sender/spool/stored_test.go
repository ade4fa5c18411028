package spool

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/ingest"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

func TestTapesOfTheFirstVersionOpenWhole(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, os.DirFS("testdata/version-1"))
	if err != nil {
		t.Fatal(err)
	}
	s := openWith(t, disk.Dir(dir), Boot{}, "60a2a6db24328cf4")
	note := s.tapes[1].note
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

func TestTapesOfTheFifthReleaseOpenWhole(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	if err := os.CopyFS(string(dir), os.DirFS("testdata/release-5")); err != nil {
		t.Fatal(err)
	}
	met, err := readNote(dir, 0xe45164315bf3d73b)
	if err != nil {
		t.Fatal(err)
	}
	s := openWith(t, dir, Boot{}, met.Given)
	s.Claim(*met.Owner)
	var got string
	chunks := map[sent.ID][]byte{}
	for _, owed := range s.Owed(0, 10) {
		_, chunks[owed.ID] = s.Read(owed.ID)
		content, err := media.Parse(chunks[owed.ID])
		got += fmt.Sprintln(secondFile(owed.ID), len(content.Video), content.Settings != nil, err)
	}
	const want = `tapes/239f308d8efca454/0000000001 10 true <nil>
tapes/239f308d8efca454/0000000002 10 false <nil>
tapes/e45164315bf3d73b/0000000001 10 true <nil>
tapes/e45164315bf3d73b/0000000002 10 false <nil>
tapes/e45164315bf3d73b/0000000003 10 true <nil>
`
	settleAll(s, sent.Unwanted)
	if lost := s.Close().Lost; got != want || lost.Seconds > 0 {
		t.Errorf("it has lost %v, and holds:\n%s", lost, got)
	}
	for id, chunk := range chunks {
		if file, err := readSecond(dir, leftOutFile(id)); !file.plays || !bytes.Equal(file.chunk, chunk) {
			t.Errorf("%s is not whole (%v)", leftOutFile(id), err)
		}
	}
}

func TestAnUnwantedSecondWithNoKeyframeHasTheDecodersSettings(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	s := open(t, dir)
	var settings []byte
	for number := range uint32(2) {
		file, err := readSecond(disk.Dir("testdata/release-5"), secondFile(sent.ID{Tape: 0x239f308d8efca454, Number: 1 + number}))
		if number == 0 && err == nil {
			settings, _, err = media.InitOf(file.chunk)
		}
		if err != nil {
			t.Fatal(err)
		}
		s.BeginChunk(ingest.Start{Made: time.Now(), Keyframe: number == 0})
		s.Write(file.chunk)
		s.EndChunk()
	}
	settleAll(s, sent.Unwanted)
	s.Close()
	file, _ := disk.ReadFile(dir, leftOutFile(sent.ID{Tape: s.Tape(), Number: 2}), maxFileBytes)
	var boxes []string
	for rest := file; len(rest) > 0; rest = rest[binary.BigEndian.Uint32(rest):] {
		if box := string(rest[4:boxHead]); box != skippedBox {
			boxes = append(boxes, box)
		}
	}
	if !strings.HasPrefix(fmt.Sprint(boxes), "[ftyp moov moof mdat") || !bytes.Contains(file, settings) {
		t.Errorf("a player finds the boxes %v", boxes)
	}
}
