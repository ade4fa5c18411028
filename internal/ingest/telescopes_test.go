package ingest

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// telescope is an encoder that runs by itself. Each of its pictures ends with the first letter of its name.
type telescope struct {
	*session
	stalled atomic.Bool
}

func (r *rig) telescope(name string, gop int) *telescope {
	if err := r.AddTelescope(name); err != nil {
		r.t.Fatal(err)
	}
	in, _ := r.named(name)
	c := &telescope{session: in.newSession(r.t.Context(), source{"RTMP", name}, func() {})}
	go func() {
		for i := 0; c.ctx.Err() == nil; i++ {
			units := [][]byte{{0x41, 0x9a, name[0]}}
			if i%gop == 0 {
				units = [][]byte{clipSettings().SPS, clipSettings().PPS, {0x65, 0x88, 0x84, name[0]}}
			}
			if dts := media.Ticks(i) * frame; !c.stalled.Load() {
				c.picture(elementary.Stamp{DTS: dts, PTS: dts, Known: true}, units)
			}
			time.Sleep(frame.Duration())
		}
		in.finish(c.session, nil)
	}()
	time.Sleep(310 * time.Millisecond) // so that no two have their keyframes together
	return c
}

// running returns whose pictures went out, as one letter for each stretch. It checks that each can be decoded.
func (r *rig) running() (order string) {
	var last media.Content
	for i, c := range r.contents() {
		letter := func(f media.Frame) string { return string(f.Data[len(f.Data)-1:]) }
		if slices.ContainsFunc(c.Video, func(f media.Frame) bool { return letter(f) != letter(c.Video[0]) }) {
			r.t.Errorf("chunk %d mixes two telescopes", i)
		}
		if !strings.HasSuffix(order, letter(c.Video[0])) {
			if order += letter(c.Video[0]); !c.Break || c.Settings == nil || i > 0 && c.Stretch != last.Stretch+1 {
				r.t.Errorf("chunk %d is another telescope's, but is no marked keyframe", i)
			}
		}
		if i > 0 && c.Video[0].DTS <= last.Video[len(last.Video)-1].DTS {
			r.t.Errorf("time goes back at chunk %d", i)
		}
		last = c
	}
	return order
}

func (r *rig) finishTelescopes(all ...*telescope) {
	for _, c := range all {
		c.cancel()
	}
	time.Sleep(time.Second)
}

func TestSixTelescopesStayConnectedAndAreCutAtKeyframes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var all []*telescope
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			all = append(all, r.telescope(name, 30))
		}
		for _, name := range []string{"D", " b ", "f", "a"} {
			if err := r.Cut(name); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(1010 * time.Millisecond); !strings.EqualFold(r.OnAir(), strings.TrimSpace(name)) {
				t.Errorf("a second after the cut to %q, %q is on air", name, r.OnAir())
			}
			time.Sleep(2 * time.Second)
		}
		for _, scope := range r.Telescopes()[1:] {
			if !scope.Sending || scope.FPS != 30 {
				t.Errorf("%+v", scope)
			}
		}
		if r.Cut("") == nil || r.Cut("g") == nil {
			t.Error("it cut to an input with no picture")
		}
		if still, err := r.Preview("e"); err != nil || !bytes.HasSuffix(still, []byte{0x84, 'e'}) {
			t.Errorf("the preview: %v", err)
		}
		r.finishTelescopes(all...)
		if got := r.running(); got != "adbfa" {
			t.Errorf("the stream showed %s", got)
		}
		r.wantNoWarning(codeTakeover, codeFailedOver)
	})
}

func TestTheNextTelescopeTakesOverFromOneThatStalls(t *testing.T) {
	for _, gop := range []int{30, 60} {
		for late := time.Duration(0); late < 2*time.Second; late += 230 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				a, b, c := r.telescope("a", gop), r.telescope("b", gop), r.telescope("c", gop)
				b.stalled.Store(true)
				time.Sleep(3*time.Second + late)
				r.wantNoWarning(codeOffline) // b is only in reserve
				a.stalled.Store(true)
				if time.Sleep(1100 * time.Millisecond); r.OnAir() != "c" {
					t.Errorf("with a keyframe every %d pictures, %q is on air 1.1 s after the stall", gop, r.OnAir())
				}
				a.stalled.Store(false)
				time.Sleep(5 * time.Second)
				r.wantWarning(codeFailedOver, "from a, so c took over")
				if err := r.RemoveTelescope("c"); err != nil || r.OnAir() != "a" {
					t.Errorf("after c was removed, %q is on air: %v", r.OnAir(), err)
				}
				time.Sleep(2 * time.Second)
				r.finishTelescopes(a, b, c)
				if got := r.running(); got != "aca" {
					t.Errorf("the stream showed %s", got)
				}
			})
		}
	}
}

func TestATelescopesKeyIsItsOwnAndTheSameOnEveryOrigin(t *testing.T) {
	first, second := newRig(t), newRig(t)
	for i := range MaxTelescopes {
		first.AddTelescope(string(rune('a' + i)))
	}
	second.AddTelescope(" B ")
	address := func(r *rig, name string) string { rtmp, _ := r.Addresses(name, "host", ""); return rtmp }
	if b := address(first, "b"); b == "" || b != address(second, "b") || b == address(first, "a") || strings.Contains(b, testKey) {
		t.Errorf("b sends to %q, and to %q on the backup", b, address(second, "b"))
	}
	if first.AddTelescope("one too many") == nil || second.AddTelescope("two\nlines") == nil || second.AddTelescope(" ") == nil {
		t.Error("a bad telescope was added")
	}
}

func TestACutToATelescopeWithABacklogWaitsUntilItHasCaughtUp(t *testing.T) {
	for _, past := range []string{"hung up", "stalled", "is new"} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newRig(t), time.Now()
			c := r.camera("main")
			if past != "is new" {
				c.film(t, 30, 30)
			}
			if past != "stalled" {
				r.finish(c.session, nil)
				c = r.camera("main")
			}
			b := r.telescope("b", 30)
			time.Sleep(time.Until(began.Add(15 * time.Second)))
			r.Prefer("")
			c.dts, c.reconnects, c.hasLine = 3*media.Second, true, true
			c.rush(t, 16, frame.Duration()/4)
			c.film(t, 90, 30)
			if r.OnAir() != "" || !r.sending.Load() {
				t.Errorf("an encoder that %s: %q is on air", past, r.OnAir())
			}
			r.finishTelescopes(b)
			contents := r.contents()
			cut := slices.IndexFunc(contents[3:], func(c media.Content) bool { return c.Break })
			if at := r.made()[3+cut].began.Sub(began); cut < 0 || at < 18500*time.Millisecond {
				t.Errorf("an encoder that %s: the cut came after %v, and the backlog lasted until 19 s", past, at)
			}
		})
	}
}

func TestTelescopesTakeTheOrderThatTheyAreGiven(t *testing.T) {
	r := newRig(t)
	r.AddTelescope("West")
	r.AddTelescope("east")
	r.OrderTelescopes([]string{"east", "west"})
	if list := r.Telescopes(); list[0].Name != "" || list[1].Name != "east" || list[2].Name != "West" {
		t.Errorf("they are %+v", list)
	}
}

// The operator cuts to another telescope, which fails before the first has had its next keyframe.
func TestATelescopeThatSoonReturnsRepeatsNoPicture(t *testing.T) {
	for wait := 3 * time.Second; wait < 7*time.Second; wait += 430 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			a, b := r.telescope("a", 120), r.telescope("b", 15)
			time.Sleep(wait)
			if err := r.Cut("b"); err != nil {
				t.Fatal(err)
			}
			time.Sleep(600 * time.Millisecond)
			b.stalled.Store(true)
			time.Sleep(5 * time.Second)
			r.finishTelescopes(a, b)
			if got := r.running(); got != "aba" {
				t.Fatalf("after %v, the stream showed %s", wait, got)
			}
			var reached time.Time
			for i, c := range r.contents() {
				if made := r.made()[i].start.Made; bytes.HasSuffix(c.Video[0].Data, []byte("a")) {
					if made.Before(reached) {
						t.Errorf("after %v, it goes back by %v", wait, reached.Sub(made))
					}
					reached = made.Add((c.Video[len(c.Video)-1].DTS - c.Video[0].DTS).Duration())
				}
			}
		})
	}
}
