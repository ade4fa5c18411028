package slicer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

// The source's chunks are the letters from a on, one a second, and the first origin gives a the place 101.
func TestATakeoverGoesOnAtTheNextChunk(t *testing.T) {
	for name, c := range map[string]struct {
		signed, buffered, next string
		lost                   bool
		want                   string // a place after each letter; chunks for the archive alone are in brackets
	}{
		"in step":                {"abc", "abcde", "f", false, "d104 e105 f106"},
		"the first origin died":  {"abc", "abcde", "f", true, "(a101) (b102) (c103) d104 e105 f106"},
		"the backup's feed lags": {"abcde", "abc", "defg", false, "f106 g107"},
		"a late takeover":        {"a", "abcdefgh", "i", false, "(b102) (c103) (d104) e105 f106 g107 h108 i109"},
		"another source":         {"ABC", "abcde", "f", false, "(c?) d? e? f?"},
		"a chunk that differs":   {"abC", "abcde", "f", false, "(c?) d? e? f?"},
	} {
		buffer, now := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
		last := chunk.Moment{}
		for i, letter := range []byte(c.signed) {
			last = chunk.Moment{Seq: chunk.Number(7, uint32(101+i)), Time: now.Add(time.Duration(i) * time.Second)}
			buffer.Compare(Signed{last, uint64(letter)})
		}
		for _, letter := range []byte(c.buffered) {
			buffer.Begin(now, Start{Keyframe: true, Made: now})
			buffer.Write([]byte{letter})
			buffer.End()
			now = now.Add(time.Second)
		}
		var got []string
		note := func(format string) func(*chunk.Chunk) {
			return func(c *chunk.Chunk) {
				place := fmt.Sprint(chunk.PlaceOf(c.Seq))
				if len(place) > 3 {
					place = "?"
				}
				if got = append(got, fmt.Sprintf(format, c.Bytes(), place)); chunk.EpochOf(c.Seq) <= 7 || chunk.EpochOf(c.Seq)%2 != 0 {
					t.Errorf("%s: the backup took epoch %d", name, chunk.EpochOf(c.Seq))
				}
			}
		}
		s := New(now, Config{
			Signer: signer, Rate: rate, SliceSize: sliceSize, Began: began, Restarted: true, Backup: true, Reserve: func(uint64) {},
			Succeeds: buffer.Succeed(now, 7, last.Seq+1, last.Time, c.lost),
			OnSlice:  func(*chunk.Slice) {}, OnChunk: note("%s%s"), OnUnshown: note("(%s%s)"),
		})
		s.Resume(now)
		for _, letter := range []byte(c.next) {
			if s.Wants(buffer.Begin(now, Start{Keyframe: true, Made: now})) {
				s.BeginChunk(now, true)
				s.Write(now, []byte{letter})
				s.EndChunk(now)
			}
			buffer.Write([]byte{letter})
			buffer.End()
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestATakeoverArchivesNoChunkThatIsStillOpen(t *testing.T) {
	buffer, now := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	buffer.Compare(Signed{chunk.Moment{Seq: chunk.Number(7, 101), Time: now}, 'a'})
	buffer.Begin(now, Start{Keyframe: true, Made: now})
	buffer.Write([]byte("a, whole"))
	buffer.End()
	now = now.Add(time.Second)
	// The first origin signs the next chunk and dies, while this one has only the start of it.
	buffer.Compare(Signed{chunk.Moment{Seq: chunk.Number(7, 102), Time: now}, 'b'})
	buffer.Begin(now, Start{Keyframe: true, Made: now})
	buffer.Write([]byte("b, w"))

	var got []string
	note := func(c *chunk.Chunk) { got = append(got, fmt.Sprintf("%d: %s", chunk.PlaceOf(c.Seq), c.Bytes())) }
	s := New(now, Config{
		Signer: signer, Rate: rate, SliceSize: sliceSize, Began: began, Restarted: true, Backup: true, Reserve: func(uint64) {},
		Succeeds: buffer.Succeed(now, 7, chunk.Number(7, 103), now, true),
		OnSlice:  func(*chunk.Slice) {}, OnChunk: note, OnUnshown: note,
	})
	s.Resume(now)
	s.Write(now, []byte("hole"))
	s.EndChunk(now)
	s.BeginChunk(now, true)
	s.Write(now, []byte("c, whole"))
	s.EndChunk(now)
	if want := "101: a, whole; 102: b, whole; 103: c, whole"; strings.Join(got, "; ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// The first origin dies before the source begins, and nobody confirms that for 12 s.
func TestALateTakeoverArchivesWhatNoOriginHasSigned(t *testing.T) {
	for signedItself, want := range map[int]string{0: "(a)(b)(c)(d)(e)(f)(g)(h)ijkl", 3: "(d)(e)(f)(g)(h)ijkl"} {
		buffer, died := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
		now := died
		for i, letter := range []byte("abcdefghijkl") {
			buffer.Begin(now, Start{Keyframe: true, Made: now}).settled = i < signedItself
			buffer.Write([]byte{letter})
			buffer.End()
			now = now.Add(time.Second)
		}
		var got string
		note := func(format string) func(*chunk.Chunk) {
			return func(c *chunk.Chunk) { got += fmt.Sprintf(format, c.Bytes()) }
		}
		New(now, Config{
			Signer: signer, Rate: rate, SliceSize: sliceSize, Began: began, Restarted: true, Backup: true, Reserve: func(uint64) {},
			Succeeds: buffer.Succeed(now, 7, 0, died.Add(-time.Second), true),
			OnSlice:  func(*chunk.Slice) {}, OnChunk: note("%s"), OnUnshown: note("(%s)"),
		}).Resume(now)
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// The encoder's line to both origins was down for 20 s, and its queue reaches this one first, within 2 s.
func TestATakeoverShowsOnlyTheEndOfAQueue(t *testing.T) {
	buffer, dropped := Buffer{Awaited: true, Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	now := dropped.Add(20 * time.Second)
	for i := range 22 {
		buffer.Begin(now, Start{Keyframe: true, Made: min(now, dropped.Add(time.Duration(i)*time.Second)), After: time.Second})
		buffer.Write([]byte{byte(i)})
		buffer.End()
		now = now.Add(90 * time.Millisecond)
	}
	plan := buffer.Succeed(now, 7, chunk.Number(7, 101), dropped.Add(-time.Second), false)
	if age := now.Sub(plan.shown[0].Made); age > BudgetBurst || len(plan.unshown)+len(plan.shown) != 22 {
		t.Errorf("viewers get %d chunks, from %v ago, and the archive %d more", len(plan.shown), age, len(plan.unshown))
	}
}

func TestAVeryLateTakeoverArchivesAllThatCame(t *testing.T) {
	const seconds = 45
	buffer, died := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	now := died
	for i := range seconds {
		buffer.Begin(now, Start{Keyframe: true, Made: now})
		buffer.Write([]byte{byte(i)})
		buffer.End()
		now = now.Add(time.Second)
	}
	var lacks error
	if plan := buffer.Succeed(now, 7, 0, died.Add(-time.Second), true); len(plan.unshown)+len(plan.shown) < seconds {
		lacks = fmt.Errorf("it signs %d of %d seconds", len(plan.unshown)+len(plan.shown), seconds)
	}
	knownbug.Open(t, "If no peer confirms the first origin's death for over 30 s, the backup archives only the last 30 s of that time, and does not count the rest.", lacks)
}
