package ingest

// Encoders with uncommon habits in their headers, clocks and addresses.

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// wantLateJoin checks that a viewer whose first chunk is this one gets only the encoder's pictures,
// and at least so many.
func (r *rig) wantLateJoin(first int, all []string, atLeast int) {
	r.t.Helper()
	late := &rig{t: r.t, chunks: r.made()[first:]}
	// Whenever ffmpeg starts inside an open GOP, it logs that the earlier pictures are missing.
	got := mediatest.Hashes(string(mediatest.FFmpeg(r.t, late.export(), "-loglevel fatal -i pipe:0 "+mediatest.HashOutput)))
	if len(got) < atLeast || len(got) > len(all) || !slices.Equal(got, all[len(all)-len(got):]) {
		r.t.Errorf("from chunk %d of %s, %d pictures came, which are not the encoder's last %d", first, r.shape(), len(got), atLeast)
	}
}

func without(video []media.Frame, unwanted func(unit []byte) bool) {
	for i, f := range video {
		video[i].Data = media.JoinUnits(slices.DeleteFunc(unitsOf(f), unwanted))
	}
}

func TestEarlierParameterSetsStayValid(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-bf 0 -t 4")
	p, other := programmeOf(mustPipeIn(t, source)), encodeProgramme(t, good+"-bf 0 -x264-params sps-id=1 -t 2")
	copy(p.video[30:60], other.video[30:60])
	without(p.video[60:], elementary.IsParameterSet)
	r := takeTS(t, bytes.NewReader(packTS(seeded(1), p)))
	r.wantLateJoin(3, mediatest.Pictures(t, source), 30)
}

func TestLateJoinersNeedNoIDRFrame(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-x264-params open-gop=1:b-adapt=0 -bf 3 -t 8")
	all, marked := mediatest.Pictures(t, source), mustPipeIn(t, source)
	marked.wantLateJoin(2, all, 90)

	p := programmeOf(marked)
	without(p.video, elementary.HasRecoveryPoint)
	takeTS(t, bytes.NewReader(packTS(seeded(1), p))).wantLateJoin(2, all, 60)
}

func TestTracksMayMoveToOtherPIDs(t *testing.T) {
	t.Parallel()
	first := encode(t, good+"-t 2")
	second := encode(t, good+"-t 2 -mpegts_service_id 9 -mpegts_pmt_start_pid 0x500 -mpegts_start_pid 0x600")
	r := mustPipeIn(t, slices.Concat(first, second, second))
	r.wantPictures(first, second, second)
	r.wantNoWarning(codeRefused, codeBadFrame, codeSoundDropped)
}

func TestADataTrackIsNotSound(t *testing.T) {
	t.Parallel()
	p := encodeProgramme(t, picture+x264+keys+"-t 2")
	wantProgramme(t, takeTS(t, bytes.NewReader(packTSWith(seeded(1), p, tsHabits{stride: packetSize, extras: true}))), p)
	mustPipeIn(t, encode(t, good+"-c:a libopus -t 1")).wantWarning(codeSoundDropped, "Opus")
}

const aacFrame = 1920 // ticks, at 48 kHz

// talk sends pictures for this long, each followed by the sound of its time. stamp gives the time
// that the encoder puts on the nth AAC frame. It returns how many of those it sent.
func (c *camera) talk(length, interval media.Ticks, stamp func(n media.Ticks) media.Ticks) (sent media.Ticks) {
	c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
	for at := media.Ticks(0); at < length; at += interval {
		c.dts = at
		c.shoot(at%media.Second == 0, 0)
		for ; sent*aacFrame < at+interval; sent++ {
			c.sound(stampAt(stamp(sent)), []byte{byte(sent >> 8), byte(sent)})
			time.Sleep(media.Ticks(aacFrame).Duration())
		}
	}
	c.dts = length
	c.shoot(true, 0)
	c.in.finish(c.session, nil)
	return sent
}

// heard counts the encoder's AAC frames that reach a player.
func (r *rig) heard() (n media.Ticks) {
	var splicer media.Splicer
	for i, c := range r.contents() {
		for _, f := range splicer.Add(uint64(i), c).Audio {
			if len(f.Data) == 2 {
				n++
			}
		}
	}
	return n
}

func TestSoundIsHeardHoweverItIsStamped(t *testing.T) {
	for name, tc := range map[string]struct {
		stamp   func(n media.Ticks) media.Ticks
		mayLose media.Ticks
		warning string
	}{
		"in bursts of 4":   {stamp: func(n media.Ticks) media.Ticks { return n/4*4*aacFrame + n%4*90 }},
		"in bursts of 16":  {stamp: func(n media.Ticks) media.Ticks { return n / 16 * 16 * aacFrame }},
		"with a hole":      {stamp: func(n media.Ticks) media.Ticks { return (n + min(n/100, 1)*5) * aacFrame }},
		"5 s ahead":        {stamp: func(n media.Ticks) media.Ticks { return n*aacFrame + 5*media.Second }, warning: codeSoundClock},
		"a day behind":     {stamp: func(n media.Ticks) media.Ticks { return n*aacFrame - time24h }, mayLose: 1, warning: codeSoundClock},
		"on a clock 1% up": {stamp: func(n media.Ticks) media.Ticks { return n * aacFrame * 101 / 100 }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				sent := r.camera("a").talk(10*media.Second, frame, tc.stamp)
				if heard := r.heard(); heard < sent-tc.mayLose {
					t.Errorf("%d of %d AAC frames are heard", heard, sent)
				}
				if r.wantNoWarning(codeBadSound, codeSoundStopped); tc.warning != "" {
					r.wantWarning(tc.warning)
				}
			})
		})
	}
}

func TestLongExposures(t *testing.T) {
	for _, exposure := range []media.Ticks{2 * media.Second, 5 * media.Second, 20 * media.Second} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			sent := r.camera("a").talk(5*exposure, exposure, func(n media.Ticks) media.Ticks { return n * aacFrame })
			if heard := r.heard(); heard != sent || strings.Contains(r.logged(), "stopped sending") {
				t.Errorf("%v: %d of %d AAC frames are heard\n%s", exposure.Duration(), heard, sent, r.logged())
			}
			r.wantShape("BKKKKK")
			if want := 5 * int(exposure/media.Second-1); len(r.keptAlive) < want {
				t.Errorf("%v: the Sink was kept alive %d times, want %d", exposure.Duration(), len(r.keptAlive), want)
			}
		})
	}
}

func TestASlowSilentCameraIsOfflineOnlyWhenItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.shoot(true, 4*media.Second) // its header says 30 frames a second, so this pause is a surprise
		before := strings.Count(r.logged(), "stopped sending")
		for range 5 {
			c.shoot(true, 4*media.Second)
		}
		during := strings.Count(r.logged(), "stopped sending")
		time.Sleep(5 * time.Second)
		if after := strings.Count(r.logged(), "stopped sending"); during != before || after != before+1 {
			t.Errorf("it was called offline %d, %d and %d times", before, during, after)
		}
	})
}

func TestACameraThatDiesWhileItsSoundGoesOnIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
		for i := range 10 {
			c.shoot(i == 0, frame)
		}
		for n := range media.Ticks(100) {
			c.sound(stampAt(c.dts+n*aacFrame), []byte{1})
			time.Sleep(media.Ticks(aacFrame).Duration())
		}
		r.wantWarning(codeFrameRate, "no new picture")
		c.in.finish(c.session, io.EOF)
	})
}

func TestAFileOfLongExposuresKeepsItsTimes(t *testing.T) {
	t.Parallel()
	source := encode(t, good+"-tune zerolatency -vf fps=1/5 -g 1 -t 25")
	r := mustPipeIn(t, source)
	r.wantPictures(source)
	r.wantNoWarning(codeClock, codeBadSound, codeSoundClock, codeSoundStopped)
	if p := programmeOf(r); len(p.sound) < 20*46 || p.video[4].DTS != 20*media.Second {
		t.Errorf("%d AAC frames came, and the last picture is at %v", len(p.sound), p.video[4].DTS.Duration())
	}
}

func TestTheKeyIsFoundInAnyAddress(t *testing.T) {
	r := newRig(t)
	for form, want := range map[string]bool{"#!::r=KEY,m=publish": true, "#!::u=KEY,bmd_name=cam": true, "#!::r=live/KEY": true,
		"publish:KEY": true, "%23!::r%3DKEY": true, "live?key=KEY": true, "KEY\r\n": true, "#!::r=KEYx": false, "xKEY": false, "": false} {
		if got := r.hasKey(strings.ReplaceAll(form, "KEY", testKey)); got != want {
			t.Errorf("%q: %v", form, got)
		}
	}
}

func TestAConnectionThatIsNotRTMPIsShown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	conn, err := net.Dial("tcp", r.listenRTMP())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
	r.until("the warning", func() bool { return strings.Contains(r.logged(), codeConnection) })
}

func FuzzReadRTMP(f *testing.F) {
	f.Add([]byte("\x06\x00\x00\x00\x00\x00\x08\x09\x01\x00\x00\x00\x96\x11avc1\x00\x00"))
	greeting := packRTMP(seeded(1), programme{video: []media.Frame{{Data: media.JoinUnits([][]byte{clipSettings().SPS, clipSettings().PPS, {0x65, 0x88, 0x84}})}}})
	f.Fuzz(func(t *testing.T, more []byte) {
		r := takeRTMP(t, slices.Concat(greeting, more))
		if r.contents(); strings.Contains(r.logged(), "malformed stream") {
			t.Error(r.logged())
		}
	})
}

// The packets' own counters cannot show a loss of 16, but SRT's can.
func TestALossThatOnlyTheReaderKnowsOfIsReported(t *testing.T) {
	t.Parallel()
	source := encode(t, picture+x264+keys+"-s 640x360 -t 1")
	r := takeTS(t, io.MultiReader(bytes.NewReader(source[:10*packetSize]), &lossOnce{}, bytes.NewReader(source[26*packetSize:])))
	r.wantWarning(codeBadFrame, "packets were lost")
	r.wantShape("") // the loss is in the only keyframe
}

type lossOnce struct{ told bool }

func (l *lossOnce) Read([]byte) (int, error) {
	if l.told {
		return 0, io.EOF
	}
	l.told = true
	return 0, errPacketsLost
}

func TestThePictureBeforeAPauseIsNotKeptWaiting(t *testing.T) {
	t.Parallel()
	source := encode(t, picture+x264+keys+"-omit_video_pes_length 0 -frames:v 10")
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		pr, pw := io.Pipe()
		defer pw.Close()
		go r.ReadTS(t.Context(), pr)
		pw.Write(source)
		time.Sleep(lastPictureWait + 2*stallAfter)
		if got := len(programmeOf(r).video); got != 10 {
			t.Errorf("%d of 10 pictures came", got)
		}
	})
}
