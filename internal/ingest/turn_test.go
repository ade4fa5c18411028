package ingest

// Encoders that are ahead of real time: what they have delivered goes on, or is counted.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media/mediatest"
)

func TestFilesThatAreSentOneAfterAnotherAreEachPlayedOut(t *testing.T) {
	files := [][]byte{encode(t, good+"-t 10"), encode(t, good+"-vf negate -t 1"), encode(t, good+"-vf hflip -t 20")}
	for _, apart := range []time.Duration{time.Millisecond, 3 * time.Second} {
		var r *rig
		synctest.Test(t, func(t *testing.T) {
			r = newRig(t)
			var sending sync.WaitGroup
			for _, file := range files {
				sending.Go(func() { r.ReadTS(t.Context(), bytes.NewReader(file)) })
				time.Sleep(apart)
			}
			sending.Wait()
		})
		r.t = t
		r.wantPictures(files...)
		for i, m := range r.made() {
			if ahead := time.Duration(i)*time.Second - m.began.Sub(r.made()[0].began); ahead > maxAhead+time.Second/2 || ahead < 0 {
				t.Fatalf("%v apart: chunk %d is %v ahead of real time", apart, i, ahead)
			}
		}
		for i, c := range r.contents() {
			if len(c.Audio) > 80 {
				t.Errorf("%v apart: chunk %d has %d frames of sound", apart, i, len(c.Audio))
			}
		}
		if r.Lost() != 0 {
			t.Errorf("%v count as lost", r.Lost())
		}
	}
}

func TestALiveEncoderTakesOverFromOneThatIsAheadAndNeitherLosesAPicture(t *testing.T) {
	const video = "-f lavfi -i testsrc2=s=160x90:r=25 " + x264 + "-g 25 -sc_threshold 0 "
	file, live := encode(t, video+"-t 40"), encode(t, video+"-vf negate -t 8")
	var r *rig
	synctest.Test(t, func(t *testing.T) {
		r = newRig(t)
		go r.ReadTS(t.Context(), bytes.NewReader(file))
		time.Sleep(5 * time.Second)
		began := time.Now()
		pipePictures(r, live, func(stamp float64) float64 { return stamp })
		last := r.made()[len(r.made())-1]
		if late := last.began.Sub(began) - 7*time.Second; late > time.Second/10 || last.start.Doubt != 0 || r.Lost() != 0 {
			t.Errorf("the live encoder ends %v late with a doubt of %v, and %v count as lost", late, last.start.Doubt, r.Lost())
		}
	})
	r.t = t
	r.wantPictures(file, live)
}

func TestAnEncoderTakesOverFromARecordingAtOnce(t *testing.T) {
	file := encode(t, good+"-t 20")
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		time.AfterFunc(3*time.Second, func() { r.camera("b").film(t, 30, 30) })
		err := r.PlayRecording(t.Context(), bytes.NewReader(file))
		time.Sleep(2 * time.Second)
		if err != ErrReplaced || len(r.made()) > 7 || r.Lost() != 0 {
			t.Errorf("it ended with %v after %d chunks, and %v count as lost", err, len(r.made()), r.Lost())
		}
	})
}

func TestVideoThatStillWaitsWhenTheOriginHangsUpCountsAsLost(t *testing.T) {
	file := encode(t, good+"-t 20")
	for name, hangUp := range map[string]func(r *rig, stop func()){
		"the key is replaced": func(r *rig, _ func()) { r.SetKey("another key") },
		"the origin stops":    func(_ *rig, stop func()) { stop() },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			ctx, stop := context.WithCancel(t.Context())
			s := r.newSession(ctx, source{}, func() {})
			s.key = testKey
			time.AfterFunc(5*time.Second, func() { hangUp(r, stop) })
			s.readTS(bytes.NewReader(file))
			aired := time.Duration(len(programmeOf(r).video)) * frame.Duration()
			if (aired+r.Lost()-20*time.Second).Abs() > frame.Duration() || r.Unmeasured() != 0 {
				t.Errorf("%s: of 20 s, %v went on and %v count as lost, with %d losses of unknown length", name, aired, r.Lost(), r.Unmeasured())
			}
		})
	}
}

func TestAConnectionThatBreaksWithVideoStillToComeIsALossOfUnknownLength(t *testing.T) {
	reset := &net.OpError{Op: "read", Err: syscall.ECONNRESET}
	for _, tc := range []struct {
		seconds int // sent at once
		silence time.Duration
		end     error
		want    int
	}{{10, 0, reset, 1}, {10, 0, io.EOF, 0}, {1, 0, reset, 0}, {1, 5 * time.Second, reset, 1}, {1, 5 * time.Second, io.EOF, 0}} {
		file := encode(t, fmt.Sprint(good, "-t ", tc.seconds))
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			s := r.newSession(t.Context(), source{}, nil)
			s.reconnects = true
			silent, over := io.Pipe()
			time.AfterFunc(tc.silence, func() { over.Close() })
			s.readTS(io.MultiReader(bytes.NewReader(file), silent, iotest.ErrReader(tc.end)))
			if r.Unmeasured() != tc.want || r.Lost() != time.Duration(tc.want)*time.Second {
				t.Errorf("%+v: %d losses of unknown length, and %v in all", tc, r.Unmeasured(), r.Lost())
			}
		})
	}
}

func TestTwoFilesThatAreSentAtOnceByRTMPAreBothWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	files, address := [][]byte{encode(t, good+"-t 6"), encode(t, good+"-vf negate -t 3")}, r.RTMPURL(r.listenRTMP())
	for _, file := range files {
		mediatest.FFmpeg(t, file, "-i pipe:0 -c copy -f flv "+address)
	}
	r.untilLeft(2)
	r.wantPictures(files...)
	if r.Lost() != 0 {
		t.Errorf("%v count as lost", r.Lost())
	}
}

// The line between them holds nothing, and is cut as soon as the encoder has finished.
func TestNothingOfAFileWaitsOnTheEncodersSide(t *testing.T) {
	want := encodeProgramme(t, good+"-ac 1 -t 75") // longer than the queue that an encoder may bring
	sent := packRTMP(seeded(1), want)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		encoder, origin := net.Pipe()
		go io.Copy(io.Discard, encoder)
		go encoder.Write(sent)
		time.AfterFunc(time.Second, func() { encoder.Close() })
		var waiting unauthenticated
		waiting.add(origin)
		r.serveRTMPConn(t.Context(), origin, &waiting)
		if got := programmeOf(r); len(got.video) != len(want.video) {
			t.Errorf("%d of %d pictures went on", len(got.video), len(want.video))
		}
	})
}

func TestAnSRTLineThatGoesDeadIsALossOfUnknownLength(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	encoder := mediatest.Command(t, "-re "+good+"-f mpegts "+r.SRTURL(r.listenSRT()))
	if err := encoder.Start(); err != nil {
		t.Fatal(err)
	}
	r.until("a chunk", func() bool { return len(r.made()) > 0 })
	encoder.Process.Kill()
	encoder.Wait()
	r.untilLeft(1)
	if r.Unmeasured() != 1 {
		t.Errorf("%d losses of unknown length", r.Unmeasured())
	}
}
