package ingest

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
)

// callSRT connects with the key through a line that may change each packet.
func callSRT(t *testing.T, r *rig, change func(srtPacket)) (srt.Conn, error) {
	config := srt.DefaultConfig()
	config.StreamId, config.ConnectionTimeout, config.PeerIdleTimeout = testKey, 20*time.Second, time.Minute
	return srt.Dial("srt", srtLine(t, r.listenSRT(), func(packet srtPacket) (time.Duration, bool) {
		change(packet)
		return 0, false
	}), config)
}

func TestAnSRTCallerWorksOrIsRefusedInWords(t *testing.T) {
	t.Parallel()
	const handshakeAt, typeAt, mtuAt, extensionAt, versionAt, flagsAt = 16, 20, 28, 64, 68, 72
	film := encode(t, good+"-t 2")
	for name, tc := range map[string]struct {
		set  map[int]uint32
		told string
	}{
		"version 1.3.4":     {map[int]uint32{versionAt: 0x010304}, ""},
		"version 1.2":       {map[int]uint32{versionAt: 0x010200}, srtTooOld},
		"the old handshake": {map[int]uint32{handshakeAt: 4, typeAt: 2}, srtTooOld},
		"no late drop":      {map[int]uint32{flagsAt: 0x37}, "tlpktdrop"},
		"file mode":         {map[int]uint32{flagsAt: 0x7f}, "transtype=file"},
		"jumbo frames":      {map[int]uint32{mtuAt: 9000}, "mss"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			conn, err := callSRT(t, r, func(packet srtPacket) {
				if isRequest := len(packet) > flagsAt && packet[0] == 0x80 && packet[1] == 0 && packet[extensionAt+1] == 1; isRequest {
					for at, value := range tc.set {
						binary.BigEndian.PutUint32(packet[at:], value)
					}
				}
			})
			if tc.told != "" {
				r.wantWarning(codeConnection, "SRT caller was refused", tc.told)
				return
			} else if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.Write(film)
			r.until("a chunk", func() bool { return len(r.made()) > 0 })
		})
	}
}

// The library takes its time from the system, and sees a wrap in packets from the 30 s before it. So the pause is that long.
func TestSRTGoesOnAfterAPauseAcrossTheWrapOfItsClock(t *testing.T) {
	t.Parallel()
	const stampAt, wrapsAfter = 8, 32 * time.Second
	r, film := newRig(t), encode(t, good+"-t 2")
	var first uint32
	conn, err := callSRT(t, r, func(packet srtPacket) {
		stamp := binary.BigEndian.Uint32(packet[stampAt:])
		if first == 0 && packet.isData() {
			first = stamp
		}
		binary.BigEndian.PutUint32(packet[stampAt:], stamp-first-uint32(wrapsAfter.Microseconds()))
	})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write(film)
	r.until("the first seconds", func() bool { return len(r.made()) == 2 })
	time.Sleep(wrapsAfter)
	conn.Write(film)
	r.until("the seconds after the pause", func() bool { return len(r.made()) >= 4 || strings.Contains(r.logged(), "encoder left") })
	if len(r.made()) < 4 {
		t.Errorf("the connection has ended:\n%s", r.logged())
	}
}
