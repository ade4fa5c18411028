package small

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// blackSecond needs no ffmpeg to make.
func blackSecond(index int) media.Content {
	settings, keyframe := black(media.Audio{})
	keyframe.DTS, keyframe.Length = media.Ticks(index)*media.Second, media.Second
	return media.Content{Settings: &settings, Video: []media.Frame{keyframe}}
}

func TestNoNewChunkWaitsForAnFFmpegThatHasFallenBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var methods strings.Builder
		var waits []time.Duration
		m := New(Config{Rate: testRate, Patience: 1500 * time.Millisecond, Made: func(c Chunk) {
			methods.WriteString(string(c.Method[:1]))
			if wait := time.Since(began) - time.Duration(c.Header.Seq-firstSeq)*time.Second; wait > time.Second {
				waits = append(waits, wait)
			}
		}})
		// It hangs from the third second on, only just keeps up at the first retry, fails at the second, and then works.
		m.encoder.encode = func(ctx context.Context, s second) (media.Content, error) {
			takes := 300 * time.Millisecond
			switch index := s.start() / media.Second; {
			case index >= 2 && index < 10:
				takes = time.Hour
			case index >= 10 && index < 20:
				takes = time.Second
			case index >= 20 && index < 30:
				return media.Content{}, errors.New("it crashed")
			}
			select {
			case <-time.After(takes):
			case <-ctx.Done():
			}
			return s.Content, ctx.Err()
		}
		ctx, stop := context.WithCancel(t.Context())
		var contents []media.Content
		for i := range 40 {
			contents = append(contents, blackSecond(i))
		}
		go func() {
			for _, full := range signed(t, contents) {
				m.Add(full)
				time.Sleep(time.Second)
			}
			stop()
		}()
		m.Run(ctx)
		if want := "ee" + strings.Repeat("t", 35) + "eee"; methods.String() != want || !slices.Equal(waits, []time.Duration{m.cfg.Patience, m.cfg.Patience}) {
			t.Errorf("it made %s, and waited %v; want %s", &methods, waits, want)
		}
	})
}

func TestABrokenFFmpegCostsNoChunk(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the stand-ins for ffmpeg are shell scripts")
	}
	for script, c := range map[string]struct {
		patience time.Duration
		why      string
	}{
		"echo Unknown encoder libx264 >&2; exit 1": {time.Minute, "Unknown encoder libx264"},
		"echo not a film":                          {time.Minute, "cannot be read"},
		"exec sleep 600":                           {50 * time.Millisecond, "too slow"},
	} {
		program := filepath.Join(t.TempDir(), "ffmpeg")
		err := os.WriteFile(program, []byte("#!/bin/sh\n"+script+"\n"), 0o700)
		if err != nil {
			t.Fatal(err)
		}
		made := make(chan Chunk, 1)
		m := running(t, Config{Rate: testRate, FFmpeg: program, Patience: c.patience, Made: func(c Chunk) { made <- c }})
		m.Add(signed(t, []media.Content{blackSecond(0)})[0])
		got := <-made
		if got.Header.Seq != firstSeq || got.Method != Thinned || !strings.Contains(got.Why.Error(), c.why) {
			t.Errorf("with %q, chunk %d is %s because %v", script, got.Header.Seq, got.Method, got.Why)
		}
	}
}

func TestAddNeverWaits(t *testing.T) {
	m := running(t, Config{Rate: testRate, FFmpeg: noFFmpeg, Patience: time.Minute, Made: func(Chunk) { <-t.Context().Done() }})
	full, taken := signed(t, []media.Content{blackSecond(0)})[0], 0
	for range 10 * maxWaiting {
		added := m.Add(full)
		if added {
			taken++
		}
	}
	if taken < maxWaiting || taken > 2*maxWaiting+2 {
		t.Errorf("it took %d chunks while none was delivered", taken)
	}
}

// collecting starts a Maker, and returns what it makes.
func collecting(t *testing.T, program string) (*Maker, <-chan Chunk) {
	made := make(chan Chunk, maxWaiting)
	return running(t, Config{Rate: testRate, FFmpeg: program, Patience: time.Minute, Made: func(c Chunk) { made <- c }}), made
}

func TestABackupEncodesItsFirstChunkThoughThatHasNoKeyframe(t *testing.T) {
	full := signed(t, show(t, 2, 30, ""))
	m, made := collecting(t, "ffmpeg")
	m.Follow(full[0])
	m.Add(full[1])
	got := <-made
	if got.Header.Seq != full[1].Seq || got.Method != Encoded {
		t.Errorf("the first chunk is %d, and %s because %v", got.Header.Seq, got.Method, got.Why)
	}
}

func TestABackupLearnsThatFFmpegFailsWhileItStandsBy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, made := collecting(t, noFFmpeg)
		m.Follow(signed(t, []media.Content{blackSecond(0)})[0])
		synctest.Wait()
		if m.Failure() == nil || len(made) != 0 {
			t.Errorf("it made %d chunks, and its failure is %v", len(made), m.Failure())
		}
	})
}

func TestASuppliedChunkGoesWithItsOwnFullOne(t *testing.T) {
	m, made := collecting(t, noFFmpeg)
	for _, name := range []string{"never signed", "first", "third"} {
		m.Supply(sha256.Sum256([]byte(name)), []byte("small "+name))
	}
	for i, c := range []struct{ full, want string }{{"first", "small first"}, {"second", ""}, {"third", "small third"}} {
		m.Add(&chunk.Chunk{Header: chunk.Header{Seq: uint64(i)}, Parts: [][]byte{[]byte(c.full)}})
		got := <-made
		if got.Header.Seq != uint64(i) || string(got.Bytes) != c.want || (got.Method == None) != (c.want == "") {
			t.Errorf("for the %s chunk it made %+v", c.full, got)
		}
	}
}

func TestAPictureOfNoLengthIsThinned(t *testing.T) {
	instant := blackSecond(0)
	instant.Video[0].Length = 0
	m, made := collecting(t, noFFmpeg)
	m.Add(signed(t, []media.Content{instant})[0])
	wantMethods(t, []Chunk{<-made}, Thinned)
}
