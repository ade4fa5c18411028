//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"umbra/internal/app/launch"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/socket"
	"umbra/lab/procs"
	"umbra/lab/standin"
)

// mediaMTXConfig has it listen on loopback alone, and use no STUN server.
const mediaMTXConfig = `logLevel: error
rtsp: false
hls: false
srt: false
rtmpAddress: %[1]v
webrtcAddress: %[2]v
webrtcLocalUDPAddress: %[2]v
webrtcIPsFromInterfaces: false
webrtcAdditionalHosts: [127.0.0.1]
webrtcICEServers2: []
paths: {show: {}}
`

// whepOffer asks for H.264, and leaves the server to be the DTLS client, as a relay is.
const whepOffer = `v=0
o=- 1 1 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE 0
m=video 9 UDP/TLS/RTP/SAVPF 96
c=IN IP4 0.0.0.0
a=mid:0
a=ice-ufrag:reader
a=ice-pwd:` + readerPassword + `
a=fingerprint:sha-256 %s
a=setup:passive
a=recvonly
a=rtcp-mux
a=rtpmap:96 H264/90000
a=fmtp:96 level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f
`

const readerPassword = "thereadersicepassword1"

var iceCredential = regexp.MustCompile(`a=ice-(ufrag|pwd):(\S+)`)

// readers are the stand-ins that read from MediaMTX. They count authentic bytes, and gaps in the packets' numbers.
type readers struct {
	hosts                  *hosts
	server                 netip.AddrPort
	connected, bytes, lost atomic.Int64
}

func measureMediaMTX(ctx context.Context) {
	onItsCores := setCoresAside(*cores)
	folder, err := os.MkdirTemp("", "relaybench")
	check(err)
	defer os.RemoveAll(folder)
	ingest, r := addressFor(0), &readers{hosts: newHosts(true), server: addressFor(0)}
	config := filepath.Join(folder, "mediamtx.yml")
	check(os.WriteFile(config, fmt.Appendf(nil, mediaMTXConfig, ingest, r.server), 0o600))
	server := onItsCores(exec.CommandContext(ctx, *mediamtx, config))
	source := exec.CommandContext(ctx, "ffmpeg", strings.Fields(fmt.Sprintf("-v error -re -f lavfi -i testsrc2=s=640x360:r=30,noise=alls=8:allf=t "+
		"-c:v libx264 -preset veryfast -profile:v baseline -g 30 -b:v %[1]d -maxrate %[1]d -bufsize %[1]d -f flv rtmp://%v/show", int(streamRate), ingest))...)
	for _, cmd := range []*exec.Cmd{server, source} {
		cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
		process, err := launch.Start(cmd)
		check(err)
		defer process.Kill()
		wait.For(ctx, settleFor)
	}
	_, alone := procs.Usage(server.Process.Pid)
	var joining sync.WaitGroup
	atRate(ctx, *children, *joins, func() { joining.Go(func() { r.join(ctx) }) })
	joining.Wait()
	wait.For(ctx, catchUpFor)

	threads := fmt.Sprintf("/proc/%d/task/*", server.Process.Pid)
	began, before, bytes := time.Now(), processorTime(threads), r.bytes.Load()
	wait.For(ctx, *length)
	fed := max(r.connected.Load(), 1)
	reportCost(processorTime(threads)-before, time.Since(began), int(r.connected.Load()))
	each := unit.RateOf(int((r.bytes.Load()-bytes)/fed), time.Since(began))
	_, resident := procs.Usage(server.Process.Pid)
	fmt.Printf("%d kB and %.2f Mbps for each reader; %d packets lost\n", (resident-alone)/1000/fed, each.InMbps(), r.lost.Load())
}

func (r *readers) join(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	request, err := r.signal(ctx)
	for err != nil && wait.For(ctx, time.Second) {
		request, err = r.signal(ctx)
	}
	if err != nil {
		return
	}
	from := r.hosts.next()
	path := share{socket: r.hosts.socketOf(from), path: socket.Path{Remote: r.server, Local: from}}
	conn := standin.New(path, func(payload []byte) { r.bytes.Add(int64(len(payload))) })
	expected := -1
	path.socket.conns.Store(from, func(packet []byte) {
		switch {
		case stun.IsMessage(packet):
			answerCheck(path, packet)
		case packet[0] >= 0x80 && packet[1]&0x7f == 96:
			number := binary.BigEndian.Uint16(packet[2:])
			if expected >= 0 {
				r.lost.Add(int64(int16(number - uint16(expected))))
			}
			expected = int(number) + 1
		}
		conn.Deliver(packet)
	})
	if conn.Connect(ctx, standin.RTP, request) == nil {
		r.connected.Add(1)
	}
}

// signal makes a WHEP session, and returns the ICE check that joins it.
func (r *readers) signal(ctx context.Context) ([]byte, error) {
	hash, err := standin.Fingerprint()
	check(err)
	offer := fmt.Sprintf(whepOffer, strings.ReplaceAll(fmt.Sprintf("% X", hash), " ", ":"))
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%v/show/whep", r.server), strings.NewReader(strings.ReplaceAll(offer, "\n", "\r\n")))
	check(err)
	post.Header.Set("Content-Type", "application/sdp")
	response, err := http.DefaultClient.Do(post)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		return nil, errors.New(response.Status)
	}
	answer, err := io.ReadAll(response.Body)
	ice := map[string]string{}
	for _, match := range iceCredential.FindAllStringSubmatch(string(answer), -1) {
		ice[match[1]] = match[2]
	}
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(ice["ufrag"]+":reader"),
		stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.RawAttribute{Type: stun.AttrICEControlling, Value: make([]byte, 8)},
		stun.RawAttribute{Type: stun.AttrPriority, Value: []byte{0x7e, 0, 0, 0}}, stun.NewShortTermIntegrity(ice["pwd"]), stun.Fingerprint).Raw, err
}

// answerCheck answers the server's own ICE checks.
func answerCheck(path share, packet []byte) {
	m, server := &stun.Message{Raw: packet}, path.path.Remote
	if m.Decode() == nil && m.Type == stun.BindingRequest {
		seen := &stun.XORMappedAddress{IP: server.Addr().AsSlice(), Port: int(server.Port())}
		path.socket.Write(path.path, stun.MustBuild(m, stun.BindingSuccess, seen, stun.NewShortTermIntegrity(readerPassword), stun.Fingerprint).Raw)
	}
}
