package ingest

// Pauses, outages, odd clocks and damage.

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/media"
)

func TestSoundIsInStepAfterThePictureHasStoppedForLong(t *testing.T) {
	for name, tc := range map[string]struct{ soundAhead, pictureJumps media.Ticks }{
		"one clock": {}, "two clocks": {soundAhead: time24h}, "the camera starts again": {pictureJumps: -time24h},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			c := r.camera("a")
			c.soundFormat(media.Audio{Rate: 48000, Channels: 1})
			var sent media.Ticks
			for i := range media.Ticks(40 * 30) {
				for ; sent*aacFrame < i*frame; sent++ {
					c.sound(stampAt(sent*aacFrame+tc.soundAhead), []byte{byte(sent >> 8), byte(sent)})
				}
				if c.dts = i * frame; i >= 32*30 {
					c.dts += tc.pictureJumps
				} else if i >= 4*30 {
					time.Sleep(frame.Duration())
					continue
				}
				c.shoot(i%30 == 0, frame)
			}
			r.finish(c.session, nil)
			all := r.contents()
			last := all[len(all)-1]
			f := last.Audio[0]
			made := (media.Ticks(f.Data[0])<<8 | media.Ticks(f.Data[1])) * aacFrame
			if late := 39*media.Second + f.DTS - last.Video[0].DTS - made; abs(late) > media.Second/2 {
				t.Errorf("%s: the sound is %v late", name, late.Duration())
			}
		})
	}
}

func TestALiveEncoderIsNotHeldBack(t *testing.T) {
	for name, offset := range map[string]func(i media.Ticks) media.Ticks{
		"its clock jumps after the first picture": func(i media.Ticks) media.Ticks { return min(i, 1) * 15 * media.Second },
		"every fifth stamp steps back":            func(i media.Ticks) media.Ticks { return -(i % 5 / 4) * 2 * frame },
	} {
		synctest.Test(t, func(t *testing.T) {
			c, began := newRig(t).camera("a"), time.Now()
			for i := range media.Ticks(60 * 30) {
				c.dts = i*frame + offset(i)
				c.shoot(i%30 == 0, 0)
				if held := time.Since(began) - (i * frame).Duration(); held > 10*time.Millisecond {
					t.Fatalf("%s: picture %d is held for %v", name, i, held)
				}
				time.Sleep(time.Until(began.Add(((i + 1) * frame).Duration())))
			}
		})
	}
}

func TestASilentFileOfExposuresThatItsHeaderDoesNotStateIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newRig(t).camera("a"), time.Now()
		for i := range media.Ticks(7) {
			c.dts = i * 10 * media.Second
			c.shoot(true, 0)
		}
		if took := time.Since(began); took < 47*time.Second {
			t.Errorf("a minute was taken in %v", took)
		}
	})
}

func TestAnOutageOfAllTelescopesChangesNothing(t *testing.T) {
	for _, outage := range []time.Duration{1100 * time.Millisecond, 3 * time.Second, 7 * time.Second} {
		for _, returns := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				a, b := r.telescope("a", 30), r.telescope("b", 30)
				time.Sleep(3 * time.Second)
				a.stalled.Store(true)
				time.Sleep(100 * time.Millisecond)
				b.stalled.Store(true)
				time.Sleep(outage)
				b.stalled.Store(false)
				time.Sleep(outage / 2)
				a.stalled.Store(!returns)
				time.Sleep(3 * time.Second)
				r.finishTelescopes(a, b)
				if got, want := r.running(), map[bool]string{true: "a", false: "ab"}[returns]; got != want {
					t.Errorf("after an outage of %v the stream showed %s, and not %s", outage, got, want)
				}
			})
		}
	}
}

// TCP tries again after 0.2, 0.6, 1.4, 3.0 and 6.2 s, so one connection can be back long before another.
func TestTheChosenTelescopeIsOnAirAfterAnOutageOfAll(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		otherStops, otherReturns, returns time.Duration
		want                              string
	}{
		{100 * ms, 3000 * ms, 6200 * ms, "a"},
		{700 * ms, 3000 * ms, 4500 * ms, "a"},
		{100 * ms, 3000 * ms, 12600 * ms, "aba"},
	} {
		for phase := range time.Duration(10) { // of the keyframes
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				a, b := r.telescope("a", 30), r.telescope("b", 30)
				time.Sleep(3*time.Second + phase*100*ms)
				a.stalled.Store(true)
				time.AfterFunc(tc.otherStops, func() { b.stalled.Store(true) })
				time.AfterFunc(tc.otherReturns, func() { b.stalled.Store(false) })
				time.AfterFunc(tc.returns, func() { a.stalled.Store(false) })
				time.Sleep(tc.returns + 3*time.Second)
				r.finishTelescopes(a, b)
				if got := r.running(); got != tc.want || (got != "a") != (r.Lost() >= tc.otherReturns) {
					t.Errorf("%+v: the stream showed %s, and %v count as lost", tc, got, r.Lost())
				}
			})
		}
	}
}

// After a pause of the process, its timers run before its sockets are read.
func TestAPauseOfTheOriginIsNotTheEncodersFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		c := r.camera("a")
		c.film(t, 40, 30)
		r.stall.Stop()
		time.Sleep(1500 * time.Millisecond)
		r.stalled(c.session)
		time.Sleep(50 * time.Millisecond)
		for range 20 {
			c.shoot(false, 0)
			c.dts += frame
		}
		r.wantShape("BK")
		r.wantNoWarning(codeOffline)
	})
}

func TestAFlippedBitInAHeaderCostsOnlyItsSecond(t *testing.T) {
	t.Parallel()
	source := encode(t, picture+x264+keys+"-bf 0 -t 4")
	var headers []int
	for at := range source {
		if bytes.HasPrefix(source[at:], []byte{0, 0, 1, 0x67}) {
			headers = append(headers, at+4)
		}
	}
	for _, header := range headers[:2] {
		for bit := range 8 * 32 {
			damaged := slices.Clone(source)
			damaged[header+bit/8] ^= 1 << (bit % 8)
			r, err := pipeIn(t, damaged)
			pictures := 0
			for _, m := range r.made() {
				c, _ := media.Parse(m.data)
				pictures += len(c.Video)
			}
			if err != nil || pictures < 90 {
				t.Fatalf("with bit %d of the header at %d flipped, %d of 120 pictures came: %v", bit, header, pictures, err)
			}
			// A damaged start code hides one picture, as if the camera had dropped it.
			if header != headers[0] && pictures != 119 && (pictures < 120) != (r.Lost() > 0) {
				t.Errorf("with bit %d of a later header flipped, %d of 120 pictures came, and %v counts as lost", bit, pictures, r.Lost())
			}
		}
	}
}

// holedReader gives a stream with a part left out, and says so, as SRT does.
type holedReader struct{ before, after *bytes.Reader }

func (h *holedReader) Read(p []byte) (int, error) {
	if h.before == nil {
		return h.after.Read(p)
	} else if h.before.Len() == 0 {
		h.before = nil
		return 0, errPacketsLost
	}
	return h.before.Read(p)
}

func TestVideoThatWasLostOnTheWayIsCounted(t *testing.T) {
	const packet = 188
	stream := encode(t, good+"-t 10")
	packets := len(stream) / packet
	for _, hole := range []int{0, packets / 50, packets / 4, packets / 2} {
		var r *rig
		synctest.Test(t, func(t *testing.T) {
			from := packets / 4 * packet
			r = newRig(t)
			var source io.Reader = &holedReader{bytes.NewReader(stream[:from]), bytes.NewReader(stream[from+hole*packet:])}
			if hole == 0 {
				source = bytes.NewReader(stream)
			}
			r.ReadTS(t.Context(), source)
		})
		r.t = t
		missing := 300
		for _, c := range r.contents() {
			missing -= len(c.Video)
		}
		if want := (media.Ticks(missing) * frame).Duration(); (r.Lost()-want).Abs() > time.Millisecond || (hole > 0) != (missing > 0) {
			t.Errorf("with %d packets lost, %v is counted, and %v is missing", hole, r.Lost(), want)
		}
	}
}
