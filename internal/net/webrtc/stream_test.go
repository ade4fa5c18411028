package webrtc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/logging"
	"github.com/pion/sctp"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/lab/knownbug"
)

// carry passes packets one way after a delay, and loses a share of them, until either end is closed.
func carry(to, from net.Conn, delay time.Duration, loss float64) {
	type packet struct {
		data []byte
		due  time.Time
	}
	flying := make(chan packet, 1<<14)
	go func() {
		defer close(flying)
		buf, chance := make([]byte, 2048), rand.New(rand.NewPCG(1, 1))
		for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
			if chance.Float64() >= loss {
				flying <- packet{slices.Clone(buf[:n]), time.Now().Add(delay)}
			}
		}
	}()
	for p := range flying {
		time.Sleep(time.Until(p.due))
		to.Write(p.data) // a closed end loses it
	}
}

// line is a link's port. It carries bare SCTP packets to and from a browser's end.
type line struct {
	datagram.Port
	net.Conn
	mu     sync.Mutex
	keys   *records // the browser's
	queued [][]byte
}

func (l *line) NewOutbox() datagram.Outbox { return l }

func (l *line) Queue(_ datagram.Path, size int) []byte {
	l.queued = append(l.queued, make([]byte, size))
	return l.queued[len(l.queued)-1]
}

func (l *line) Flush() {
	for _, record := range l.queued {
		l.Write(datagram.Path{}, record)
	}
	l.queued = nil
}

func (l *line) Write(_ datagram.Path, record []byte) {
	l.mu.Lock()
	packet := l.keys.open(record)
	l.mu.Unlock()
	l.Conn.Write(packet) // a closed end loses it
}

// serveStream runs a reliable link over conn, until that is closed.
func serveStream(conn net.Conn, serve func(io.ReadWriteCloser, netip.AddrPort)) {
	key := gcm(make([]byte, 16))
	port := &line{Conn: conn, keys: &records{out: key, in: key}}
	l := newLink(&Server{Config: Config{Port: port, Stream: serve}}, time.Now(), datagram.Path{}, request{mode: reliable})
	l.channel = newChannel(&records{out: key, in: key})
	l.establish()
	defer l.server.running.Wait()
	defer l.cancel()
	for buffer := make([]byte, 2048); ; {
		size, err := conn.Read(buffer[recordPrefix:])
		if err != nil {
			return
		}
		record := buffer[:recordPrefix+size+recordTagSize]
		port.mu.Lock()
		port.keys.seal(dataRecord, record)
		port.mu.Unlock()
		l.receive(datagram.Datagram{Data: record}, nil)
	}
}

// streamRate returns how fast a keeper's channel gets 16 chunks to a browser, in virtual time.
func streamRate(t *testing.T, roundTrip time.Duration, loss float64) unit.Rate {
	return streamRateWith(t, roundTrip, loss, 0)
}

// streamRateWith also loses a share of what the browser sends.
func streamRateWith(t *testing.T, roundTrip time.Duration, loss, lossBack float64) (rate unit.Rate) {
	const size = 16 * 250_000
	sent := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(sent)
	synctest.Test(t, func(t *testing.T) {
		keeper, keepersLine := net.Pipe()
		browser, browsersLine := net.Pipe()
		serve := func(c io.ReadWriteCloser, _ netip.AddrPort) {
			c.Read(make([]byte, 1)) // the request
			c.Write(sent)
			c.Read(make([]byte, 1)) // the end
		}
		var running sync.WaitGroup
		running.Go(func() { carry(browsersLine, keepersLine, roundTrip/2, loss) })
		running.Go(func() { carry(keepersLine, browsersLine, roundTrip/2, lossBack) })
		running.Go(func() { serveStream(keeper, serve) })
		defer running.Wait()
		defer keeper.Close()
		defer browser.Close()

		association, err := sctp.ClientWithOptions(sctp.WithNetConn(browser), sctp.WithLoggerFactory(silent), sctp.WithEnableInterleaving(false))
		must(t, err)
		stream, err := association.OpenStream(0, sctp.PayloadTypeWebRTCBinary)
		must(t, err)
		time.Sleep(2 * roundTrip)
		began, message := time.Now(), make([]byte, streamMessage)
		_, err = stream.Write([]byte{'\n'})
		for got, n := 0, 0; err == nil && got < size; got += n {
			if n, err = stream.Read(message); !bytes.HasPrefix(sent[got:], message[:n]) {
				t.Fatalf("the message at %d is not what was sent", got)
			}
		}
		must(t, err)
		rate = unit.RateOf(size, time.Since(began))
	})
	return rate
}

func TestAStreamDeliversEveryByteInOrderThroughHeavyLoss(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		for _, loss := range []float64{0, 0.01, 0.03, 0.3} {
			t.Logf("%v with a loss of %v each way: %.2f Mbps", roundTrip, loss, streamRateWith(t, roundTrip, loss, loss).InMbps())
		}
	}
}

func TestMadeUpAcknowledgementsLeaveASenderSound(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	s, now := newSender(1<<32-100), time.Unix(1e9, 0)
	for range 20000 {
		if now = now.Add(time.Duration(chance.IntN(100)) * time.Millisecond); s.hasRoom() {
			s.add(make([]byte, 1+chance.IntN(streamMessage)))
		}
		if next := s.send(now, func(*part, uint32, bool) {}); next <= 0 {
			t.Fatalf("it is to be called again in %v", next)
		}
		sack := binary.BigEndian.AppendUint32(nil, s.first+uint32(chance.IntN(12)*chance.IntN(2))-2)
		sack = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(sack, chance.Uint32()>>chance.IntN(32)), uint32(chance.IntN(5))<<16)
		for range chance.IntN(8) {
			sack = binary.BigEndian.AppendUint16(sack, uint16(chance.IntN(2000)>>chance.IntN(8)))
		}
		s.onSack(now, sack)
		var counts [arrived + 1]int
		for _, p := range s.parts {
			counts[p.state]++
		}
		if counts[unsent] != s.unsent || counts[flying] != s.flying || counts[lost] != s.lost || len(s.parts) > mostParts+2*trainParts {
			t.Fatalf("it has %v, and counts %d, %d and %d", counts, s.unsent, s.flying, s.lost)
		}
	}
}

// On a slow path, the replay uses three keepers at once.
const replayRate = 2 * unit.Mbps

func TestThreeKeepersCarryTheReplayOverALossyPath(t *testing.T) {
	for _, loss := range []float64{0, 0.03} {
		if rate := 3 * streamRate(t, 200*time.Millisecond, loss); rate < replayRate {
			t.Errorf("with a loss of %v they carry %.2f Mbps", loss, rate.InMbps())
		}
	}
}

func TestThreeKeepersCarryTheReplayOverALongAndLossyPath(t *testing.T) {
	var seen error
	if rate := 3 * streamRate(t, 400*time.Millisecond, 0.03); rate < replayRate {
		seen = fmt.Errorf("they carry %.2f Mbps", rate.InMbps())
	}
	knownbug.Open(t, "In the page that needs no install, the replay can stall if the keepers are far away and the line loses 3% of its packets.", seen)
}

// silent keeps pion from logging.
var silent = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
