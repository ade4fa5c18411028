package ingest

import (
	"bytes"
	"errors"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func TestBFramesWithoutOffsetsAreShownInTheirOrder(t *testing.T) {
	t.Parallel()
	for _, habit := range []string{"-bf 1 -b_strategy 0", "-bf 3 -b_strategy 0", "-bf 7 -b_strategy 0 -b-pyramid none", "-bf 3 -b_strategy 0 -x264-params open-gop=1", "-bf 3", "-bf 0"} {
		proper := encode(t, "-f lavfi -i testsrc2=s=160x90:r=30:d=3 -c:v libx264 -threads 1 -g 30 "+habit)
		want := programmeOf(takeTS(t, bytes.NewReader(proper))).video
		for _, offset := range []string{"DTS", "DTS+9000"} {
			stripped := mediatest.FFmpeg(t, proper, "-i - -c copy -bsf:v setts=dts=DTS:pts="+offset+" -f mpegts -")
			r := takeTS(t, bytes.NewReader(stripped))
			got := programmeOf(r).video
			if len(got) != len(want) {
				t.Fatalf("%s, %s: %d of %d pictures came", habit, offset, len(got), len(want))
			}
			shownAt := func(frames []media.Frame, i int) media.Ticks {
				return frames[i].DTS + frames[i].Delay - frames[0].Delay
			}
			for i := range got {
				if off := shownAt(got, i) - shownAt(want, i); off != 0 || i > 0 && got[i].DTS <= got[i-1].DTS {
					t.Fatalf("%s, %s: picture %d is shown %v from its time", habit, offset, i, off.Duration())
				}
			}
		}
	}
}

func TestOnlyAPictureThatLeavesRoomForBFramesIsHeld(t *testing.T) {
	for step, wantHeld := range map[uint32]int{1: 0, 2: 0, 4: 1} {
		var order showingOrder
		held := 0
		for i := range uint32(100) {
			slice := elementary.Slice{IDR: i%30 == 0, Order: i % 30 * step % 64, OrderBits: 6}
			order.add(codedPicture{stamp: stampAt(media.Ticks(i) * frame), slice: slice})
			held += len(order.group)
		}
		if held != wantHeld {
			t.Errorf("with counts that are %d apart, %d pictures were held", step, held)
		}
	}
}

func TestBFramesWhoseOrderCannotBeReadAreRefused(t *testing.T) {
	var order showingOrder
	sps := &elementary.SPS{SPS: h264.SPS{PicOrderCntType: 1}}
	order.add(codedPicture{stamp: stampAt(0), slice: elementary.Slice{SPS: sps, IDR: true}})
	order.add(codedPicture{stamp: stampAt(frame), slice: elementary.Slice{SPS: sps}})
	_, err := order.add(codedPicture{stamp: stampAt(2 * frame), slice: elementary.Slice{SPS: sps, Bipredicted: true}})
	if _, refused := errors.AsType[*Refusal](err); !refused {
		t.Errorf("it ends with %v", err)
	}
}
