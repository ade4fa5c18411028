package ingest

import (
	"sync/atomic"
	"testing"

	srt "github.com/datarhei/gosrt"
)

func TestABarredEncoderIsRefusedAndNotBlamedForItsKey(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var released atomic.Bool
	r.bars = func() bool { return !released.Load() }
	failing(t, good+"-t 20 -f flv "+r.RTMPURL(r.listenRTMP()))
	r.wantWarning(codeWrongKey, "RTMP", "has the right key")

	addr, encrypted, plain := r.listenSRT(), srt.DefaultConfig(), srt.DefaultConfig()
	encrypted.Passphrase, plain.StreamId = testKey, testKey
	for _, taken := range []bool{false, true} {
		released.Store(taken)
		for _, config := range []srt.Config{encrypted, plain} {
			conn, err := srt.Dial("srt", addr, config)
			if err == nil {
				conn.Close()
			}
			if (err == nil) != taken {
				t.Errorf("released: %v, and an SRT encoder gets: %v", taken, err)
			}
		}
	}
}

func TestAKeyThatIsReplacedWhileAnEncoderWaitsIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.bars = func() bool {
		r.SetKey("anotherstreamkey")
		return false
	}
	failing(t, good+"-t 20 -f flv "+r.RTMPURL(r.listenRTMP()))
	r.wantWarning(codeWrongKey, "did not publish with the stream key")
}
