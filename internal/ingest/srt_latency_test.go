package ingest

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/media/mediatest"
)

type srtPacket []byte

func (p srtPacket) isData() bool   { return p[0] < 0x80 }
func (p srtPacket) isRepeat() bool { return p[4]&4 != 0 }
func (p srtPacket) number() uint32 { return binary.BigEndian.Uint32(p) }

// srtLine passes SRT on to addr. treat may change each of the caller's packets, and says what becomes of it.
func srtLine(t *testing.T, addr string, treat func(srtPacket) (delay time.Duration, lost bool)) string {
	near, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	far, err := net.Dial("udp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	go func() {
		buffer := make([]byte, 2000)
		for first := true; ; first = false {
			n, caller, err := near.ReadFrom(buffer)
			if err != nil {
				return
			} else if first {
				go func() {
					back := make([]byte, 2000)
					for n, err := far.Read(back); err == nil; n, err = far.Read(back) {
						near.WriteTo(back[:n], caller)
					}
				}()
			}
			packet := bytes.Clone(buffer[:n])
			delay, lost := treat(packet)
			switch {
			case lost:
			case delay > 0:
				time.AfterFunc(delay, func() { far.Write(packet) })
			default:
				far.Write(packet)
			}
		}
	}()
	return near.LocalAddr().String()
}

// An upload on the encoder's line can push the end of a keyframe out of the modem's queue. Here that happens to about every one.
func TestSRTRepairsKeyframesThatAreCutShortOnALongPath(t *testing.T) {
	t.Parallel()
	const roundTrip, seconds = 600 * time.Millisecond, 3
	r, source, sent := newRig(t), encode(t, good+"-t 7"), 0
	line := srtLine(t, r.listenSRT(), func(packet srtPacket) (time.Duration, bool) {
		if !packet.isData() || packet.isRepeat() {
			return roundTrip, false
		}
		sent++
		return roundTrip, sent%30 >= 27
	})
	send(t, source, "-f mpegts "+r.SRTURL(line)+"&connect_timeout=20000")
	r.untilLeft(1)
	var got []byte
	for _, c := range r.made()[:min(seconds, len(r.made()))] {
		got = append(got, c.data...)
	}
	if pictures := mediatest.Pictures(t, got); !slices.Equal(pictures, mediatest.Pictures(t, source)[:seconds*30]) {
		t.Errorf("the %d pictures of the first %d s differ from the encoder's", len(pictures), seconds)
	}
}
