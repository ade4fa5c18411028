package ingest

import (
	"encoding/binary"
	"testing"

	"umbra/lab/knownbug"
)

// libsrt sets the flag for periodic loss reports only from version 1.3.3 on.
func TestAnSRTCallerOfVersion132IsTaken(t *testing.T) {
	t.Parallel()
	const extensionAt, versionAt, flagsAt = 64, 68, 72
	r := newRig(t)
	conn, err := callSRT(t, r, func(packet srtPacket) {
		if isRequest := len(packet) > flagsAt && packet[0] == 0x80 && packet[1] == 0 && packet[extensionAt+1] == 1; isRequest {
			binary.BigEndian.PutUint32(packet[versionAt:], 0x010302)
			binary.BigEndian.PutUint32(packet[flagsAt:], 0x2f)
		}
	})
	if err == nil {
		conn.Close()
	}
	knownbug.Open(t, "An encoder with SRT 1.3.0 to 1.3.2 is refused, and the console blames its options.", err)
}
