package ingest

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
)

func TestAnSRTPortInUseIsRefused(t *testing.T) {
	addr := newRig(t).listenSRT()
	_, port, _ := net.SplitHostPort(addr)
	for _, again := range []string{addr, ":" + port} {
		if second, err := newRig(t).ListenSRT(again); err == nil {
			second.ln.Close()
			t.Errorf("%s was bound while %s is in use", again, addr)
		}
	}
}

func TestSRTListensOnAName(t *testing.T) {
	r := newRig(t)
	l, err := r.ListenSRT("localhost:0")
	if err != nil {
		t.Fatal(err)
	}
	r.serve(l.Serve)
	if !l.Addr().(*net.UDPAddr).IP.IsLoopback() {
		t.Errorf("it listens on %v", l.Addr())
	}
}

type failedSocket struct{ srt.Listener }

func (failedSocket) Accept2() (srt.ConnRequest, error) { return nil, errors.New("message too long") }

func TestAFailedSRTSocketIsOpenedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	l, err := r.ListenSRT("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l.ln = failedSocket{l.ln}
	r.serve(l.Serve)
	config := srt.DefaultConfig()
	config.Passphrase = testKey
	r.until("a caller to be taken", func() bool {
		conn, err := srt.Dial("srt", l.Addr().String(), config)
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
	r.wantWarning(codeConnection, "message too long")
}

func TestSRTLosesNothingWhileTheSinkIsHeld(t *testing.T) {
	t.Parallel()
	r, source := newRig(t), encode(t, good+"-t 2")
	config := srt.DefaultConfig()
	config.Passphrase, config.Latency = testKey, time.Second
	conn, err := srt.Dial("srt", r.listenSRT(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// Each TS packet travels alone, and null packets make up more than the library keeps.
	null := append([]byte{syncByte, 0x1f, 0xff, 0x10}, make([]byte, packetSize-4)...)
	half := len(source) / packetSize / 2 * packetSize
	stream := slices.Concat(source[:half], bytes.Repeat(null, 1200), source[half:])
	r.switcher.mu.Lock()
	for packet := range slices.Chunk(stream, packetSize) {
		conn.Write(packet)
		time.Sleep(time.Millisecond)
	}
	time.Sleep(2 * config.Latency)
	r.switcher.mu.Unlock()
	conn.Close()
	r.untilLeft(1)
	r.wantPictures(source)
	r.wantNoWarning(codeBadFrame)
}

func TestAnSRTEncoderThatConnectsWithAQueueDoesNotStayLate(t *testing.T) {
	t.Parallel()
	const queued = 50 // seconds, of which holding it to real time would take all but two
	r, source := newRig(t), encode(t, "-f lavfi -i color=s=32x32:r=5 "+x264+"-g 5 -t "+strconv.Itoa(queued)+" -output_ts_offset 100")
	config := srt.DefaultConfig()
	config.Passphrase, config.Latency = testKey, time.Second
	conn, err := srt.Dial("srt", r.listenSRT(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	began := time.Now()
	conn.Write(source)
	r.until("the queue", func() bool { return len(r.made()) >= queued-2 })
	if took := time.Since(began); took > queued*time.Second*3/4 {
		t.Errorf("it took %v", took)
	}
}

// sendWithLatency sends a stream at once, and returns when the listener has all of it.
func sendWithLatency(r *rig, l *SRTListener, stream []byte, latency time.Duration) srt.Conn {
	config := srt.DefaultConfig()
	config.Passphrase, config.Latency = testKey, latency
	conn, err := srt.Dial("srt", l.Addr().String(), config)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	var sent uint64
	for packets := range slices.Chunk(stream, 7*packetSize) {
		conn.Write(packets)
		sent++
	}
	r.until("the packets", func() bool {
		call, found := l.drainer.calls.Load(conn.PeerSocketId())
		return found && call.(*srtCall).received() >= sent
	})
	return conn
}

func TestPicturesAreDatedBeforeTheLatencyThatAnSRTEncoderAsksFor(t *testing.T) {
	t.Parallel()
	const latency = 6 * time.Second
	r, source := newRig(t), encode(t, good+"-t 1")
	l, err := r.ListenSRT("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r.serve(l.Serve)
	sendWithLatency(r, l, source, latency).Close()
	r.untilLeft(1)
	r.wantPictures(source)
	if first := r.made()[0]; first.began.Sub(first.start.Made) < latency-leastSRTLatency {
		t.Errorf("it is dated %v before it was let go", first.began.Sub(first.start.Made))
	}
}

func TestARecorderThatIsStoppedTakesWhatSRTStillHolds(t *testing.T) {
	t.Parallel()
	r, source := newRecorderRig(t).rig, encode(t, good+"-t 1")
	l, err := r.ListenSRT("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	r.serve(func(context.Context) error { return l.Serve(ctx) })
	sendWithLatency(r, l, source, 3*time.Second)
	stop()
	r.untilLeft(1)
	r.wantPictures(source)
}
