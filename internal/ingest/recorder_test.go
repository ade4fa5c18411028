package ingest

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// mostHeld is how far ahead a recorderRig lets an encoder get.
const mostHeld = 10 * time.Second

// recorderRig is a rig whose Sink is a Recorder.
type recorderRig struct {
	*rig
	until time.Time // guarded by rig.mu
}

func newRecorderRig(t *testing.T) *recorderRig {
	r := &recorderRig{rig: newRig(t)}
	r.Ingest = New(Config{Sink: r, Key: testKey, Rate: r.rate, Health: r.health, Log: r.switcher.log})
	return r
}

func (r *recorderRig) HoldUntil(due time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.until = due
}

func (r *recorderRig) ahead() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Until(r.until)
}

func (r *recorderRig) Full() bool { return r.ahead() > mostHeld }

// written counts the pictures that a crash would not lose.
func (r *recorderRig) written() (pictures int) {
	r.input.mu.Lock()
	defer r.input.mu.Unlock()
	for _, c := range r.made() {
		pictures += int(media.PicturesOf(c.data).Count)
	}
	if r.open != nil {
		pictures += int(media.PicturesOf(r.open.data).Count)
	}
	return pictures
}

// connect returns an encoder's end of a pipe. hangUp returns when the session has ended.
func (r *recorderRig) connect() (_ io.Writer, hangUp func()) {
	from, to := io.Pipe()
	ended := make(chan error, 1)
	go func() { ended <- r.ReadTS(r.t.Context(), from) }()
	return to, func() {
		to.Close()
		<-ended
	}
}

// withLengths is MPEG-TS that states the length of each picture, at about 2 Mbps.
func withLengths(t *testing.T, pictures int) []byte {
	return mediatest.FFmpeg(t, nil, fmt.Sprintf(picture+"-frames:v %d -vf noise=alls=80:allf=t -c:v libx264 -threads 1 -preset ultrafast -qp 30 "+keys+"-omit_video_pes_length 0 -f mpegts -", pictures))
}

func TestARecorderGetsEachPictureThatHasComeWhole(t *testing.T) {
	for _, pictures := range []int{39, 40, 41, 42, 200} {
		stream := withLengths(t, pictures)
		synctest.Test(t, func(t *testing.T) {
			r := newRecorderRig(t)
			encoder, hangUp := r.connect()
			defer hangUp()
			encoder.Write(stream)
			synctest.Wait()
			time.Sleep(2 * roomPoll)
			if got := r.written(); got != pictures {
				t.Errorf("it has %d of %d pictures", got, pictures)
			}
		})
	}
}

func TestARecordersEarlyPicturesAreDatedAsIfTheyHadWaited(t *testing.T) {
	stream := withLengths(t, 8*30)
	starts := func(read func(*testing.T) *rig) (all []time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			began, r := time.Now(), read(t)
			r.ReadTS(t.Context(), bytes.NewReader(stream))
			for _, c := range r.made() {
				all = append(all, c.start.Made.Sub(began).Round(100*time.Millisecond))
			}
		})
		return all
	}
	want, got := starts(func(t *testing.T) *rig { return newRig(t) }), starts(func(t *testing.T) *rig { return newRecorderRig(t).rig })
	if len(got) != 8 || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the seconds are dated %v, and not %v", got, want)
	}
}

func TestAFullRecorderLeavesTheRestWithTheEncoderAndLosesNoneToTheNext(t *testing.T) {
	const long, short = 60, 5
	first, second := withLengths(t, long*30), withLengths(t, short*30)
	synctest.Test(t, func(t *testing.T) {
		r, began := newRecorderRig(t), time.Now()
		go r.ReadTS(t.Context(), bytes.NewReader(first))
		time.Sleep(time.Second)
		if ahead := r.ahead(); ahead < mostHeld || ahead > 4*mostHeld {
			t.Errorf("the encoder has got %v ahead", ahead)
		}
		r.ReadTS(t.Context(), bytes.NewReader(second))
		if got := r.written(); got != (long+short)*30 || r.Lost() != 0 {
			t.Errorf("it has %d pictures, and %v is lost", got, r.Lost())
		}
		if lasts := time.Since(began) + r.ahead(); lasts < (long+short)*time.Second-3*maxAhead {
			t.Errorf("both are played within %v", lasts)
		}
	})
}

func TestALiveEncoderDoesNotWaitBehindWhatARecorderHolds(t *testing.T) {
	const seconds, pieces = 6, 600
	file, live := withLengths(t, 15*30), withLengths(t, seconds*30)
	synctest.Test(t, func(t *testing.T) {
		r := newRecorderRig(t)
		r.ReadTS(t.Context(), bytes.NewReader(file))
		encoder, hangUp := r.connect()
		for i := range pieces {
			encoder.Write(live[i*len(live)/pieces : (i+1)*len(live)/pieces])
			time.Sleep(seconds * time.Second / pieces)
		}
		hangUp()
		chunks := r.made()
		if age := time.Since(chunks[len(chunks)-1].start.Made); r.ahead() > 0 || age < 0 || age > 2*time.Second || r.written() != (15+seconds)*30 {
			t.Errorf("it is held for %v, its last second is %v old, and there are %d pictures", r.ahead(), age, r.written())
		}
	})
}

// How long such a file is held stays level, as for a live encoder with a head start.
func TestAFileThatKeepsARecorderFullIsPlayedInRealTime(t *testing.T) {
	const seconds = 100
	file := withLengths(t, seconds*30)
	synctest.Test(t, func(t *testing.T) {
		r, began := newRecorderRig(t), time.Now()
		r.ReadTS(t.Context(), bytes.NewReader(file))
		if lasts := time.Since(began) + r.ahead(); r.written() != seconds*30 || lasts < seconds*time.Second-2*maxAhead {
			t.Errorf("%d pictures are played within %v", r.written(), lasts)
		}
	})
}
