package ingest

// RTMP and SRT, with ffmpeg on loopback.

import (
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	srt "github.com/datarhei/gosrt"

	"umbra/internal/ingest/rtmp"
	"umbra/internal/stream/media/mediatest"
)

// send passes a finished stream to the address unchanged.
func send(t *testing.T, source []byte, output string) {
	t.Helper()
	mediatest.FFmpeg(t, source, "-re -i pipe:0 -c copy "+output)
}

// failing returns what an ffmpeg that must fail logged.
func failing(t *testing.T, args string) string {
	t.Helper()
	out, err := mediatest.Command(t, "-re "+args).CombinedOutput()
	if err == nil {
		t.Errorf("ffmpeg %s succeeded", args)
	}
	return string(out)
}

func TestRTMP(t *testing.T) {
	for name, tc := range map[string]struct{ encode, send string }{
		"good":                {good, ""},
		"B-frames":            {good + "-bf 3 -r 30000/1001", ""},
		"no sound":            {picture + x264 + keys, ""},
		"across 4 h 39 min":   {good, "-output_ts_offset 16775"},
		"after 4 h 39 min":    {good, "-output_ts_offset 17000"},
		"across 24 days":      {good, "-output_ts_offset 2147481"},
		"large after 4 hours": {good + "-s 640x360 -b:v 1500k", "-output_ts_offset 16775"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, source := newRig(t), encode(t, tc.encode+" -frames:v 120")
			send(t, source, tc.send+" -f flv "+r.RTMPURL(r.listenRTMP()))
			r.untilLeft(1)
			r.wantPictures(source)
			// A starved ffmpeg may stall and have a chunk cut short, so only these are counted.
			if shape := strings.ReplaceAll(r.shape(), "p", ""); shape != "BKKK" {
				t.Errorf("chunks are %s", r.shape())
			}
			if sounds := len(r.contents()[2].Audio) > 0; sounds != (name != "no sound") {
				t.Errorf("sound: %v", sounds)
			}
			r.wantNoWarning(codeRefused, codeKeyframes, codeSoundDropped)
		})
	}
}

// ffmpeg exits as soon as the end of the file is in its socket's buffer, which is seconds before the origin reads it.
func TestAFileThatIsSentAtOnceByRTMPKeepsItsEnd(t *testing.T) {
	t.Parallel()
	r, source := newRig(t), encode(t, good+"-t 10 -b:v 8M -minrate 8M -maxrate 8M -bufsize 2M -nal-hrd cbr")
	mediatest.FFmpeg(t, source, "-i pipe:0 -c copy -f flv "+r.RTMPURL(r.listenRTMP()))
	r.untilLeft(1)
	r.wantPictures(source)
}

func TestRTMPReconnectWithNewSettings(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	addr := r.listenRTMP()
	first, second := encode(t, good+"-t 2"), encode(t, good+"-s 320x180 -t 2")
	send(t, first, "-f flv "+r.RTMPURL(addr))
	r.untilLeft(1)
	r.wantWarning(codeOffline, "disconnected")
	// As from OBS with the whole address in Server.
	send(t, second, "-rtmp_app live/"+testKey+" -rtmp_tcurl "+r.RTMPURL(addr)+" -rtmp_playpath x -f flv rtmp://"+addr)
	r.untilLeft(2)
	r.wantPictures(first, second)
	if breaks := strings.Count(r.shape(), "B"); breaks != 2 {
		t.Errorf("chunks are %s", r.shape())
	}
	r.wantNoWarning(codeTakeover)
}

func TestRTMPRefusalsLeaveTheEncoderOnAir(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	addr := r.listenRTMP()
	onAir := mediatest.Command(t, "-re "+good+"-c:a mp3 -ar 44100 -f flv "+r.RTMPURL(addr))
	if err := onAir.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { onAir.Wait() })
	r.until("a chunk", func() bool { return len(r.made()) > 0 })
	r.wantWarning(codeSoundDropped, "MP3", "-c:a aac")

	if log := failing(t, good+"-t 20 -f flv rtmp://"+addr+"/live/"+testKey[1:]); !strings.Contains(log, "authentication failed") {
		t.Errorf("with a wrong key ffmpeg logged: %s", log)
	}
	r.wantWarning(codeWrongKey, "Stream Key")
	failing(t, "-i "+r.RTMPURL(addr)+" -f null -") // RTMP gives no picture out
	if log := failing(t, picture+"-t 20 -f flv "+r.RTMPURL(addr)); !strings.Contains(log, "-c:v libx264") {
		t.Errorf("with its defaults ffmpeg logged: %s", log)
	}
	r.wantWarning(codeRefused, "Sorenson", "-c:v libx264")
	if log := failing(t, good+"-pix_fmt yuv444p -t 20 -f flv "+r.RTMPURL(addr)); !strings.Contains(log, "-pix_fmt yuv420p") {
		t.Errorf("with 4:4:4 ffmpeg logged: %s", log)
	}

	before := len(r.made())
	r.until("another chunk", func() bool { return len(r.made()) > before })
	if strings.Count(r.shape(), "B") != 1 {
		t.Errorf("chunks are %s", r.shape())
	}
}

func publisher(t *testing.T, address string) *gortmplib.Client {
	t.Helper()
	u, _ := url.Parse(address)
	client := &gortmplib.Client{URL: u, Publish: true}
	if err := client.Initialize(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestEnhancedRTMPIsRefusedByName(t *testing.T) {
	for name, tag := range map[string]string{"HEVC": "\x90hvc1", "AV1": "\x90av01"} {
		err := newRig(t).newSession(t.Context(), source{}, nil).readRTMP(func() (rtmp.Message, error) {
			return rtmp.Message{Kind: rtmp.Video, Body: []byte(tag)}, nil
		})
		if err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestIdleConnectionsDoNotLockTheEncoderOut(t *testing.T) {
	r := newRig(t)
	addr := r.listenRTMP()
	var idle []net.Conn
	for range 3 * maxUnauthenticated {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		idle = append(idle, conn)
	}
	publisher(t, r.RTMPURL(addr))
	idle[0].SetDeadline(time.Now().Add(greetingTime / 2))
	if _, err := idle[0].Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest idle connection got %v", err)
	}
}

func TestSRT(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	addr := r.listenSRT()
	for _, query := range []string{"", "?passphrase=not-the-right-key", "?streamid=" + testKey[1:]} {
		failing(t, good+"-t 5 -f mpegts srt://"+addr+query)
	}
	r.wantWarning(codeWrongKey)
	r.wantShape("")

	source := encode(t, good+"-t 4")
	want := mediatest.Pictures(t, source)[:60]
	for i, address := range []string{r.SRTURL(addr), "srt://" + addr + "?streamid=" + testKey} {
		before := len(r.made())
		// The latency allows for a busy machine. ffmpeg may hang up before it has sent its last packets.
		send(t, source, "-f mpegts "+address+"&latency=1000000")
		r.untilLeft(i + 1)
		chunks := r.made()[before:]
		if got := mediatest.Pictures(t, slices.Concat(chunks[0].data, chunks[1].data)); !slices.Equal(got, want) {
			t.Errorf("%s: %d pictures differ from the encoder's", address, len(got))
		}
	}
}

// The caller hangs up once all has been acknowledged, which is long before it is due for delivery.
func TestSRTKeepsTheLastFrames(t *testing.T) {
	t.Parallel()
	r, source := newRig(t), encode(t, good+"-t 1")
	config := srt.DefaultConfig()
	config.Passphrase, config.Latency = testKey, 500*time.Millisecond
	conn, err := srt.Dial("srt", r.listenSRT(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Write(source); err != nil {
		t.Fatal(err)
	}
	r.until("the acknowledgements", func() bool {
		var stats srt.Statistics
		conn.Stats(&stats)
		sent := stats.Accumulated.PktSentUnique
		return sent*uint64(config.PayloadSize) >= uint64(len(source)) && stats.Instantaneous.PktSendBuf == 0
	})
	conn.Close()
	r.untilLeft(1)
	r.wantPictures(source)
}
