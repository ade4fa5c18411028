package webrtc

import (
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

	"github.com/pion/sctp"

	"umbra/internal/base/unit"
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

// streamRate returns how fast a keeper's channel gets 16 chunks to a browser, in virtual time.
func streamRate(t *testing.T, roundTrip time.Duration, loss float64) (rate unit.Rate) {
	const size = 16 * 250_000
	synctest.Test(t, func(t *testing.T) {
		keeper, keepersLine := net.Pipe()
		browser, browsersLine := net.Pipe()
		l := &link{cancel: func() { keeper.Close() }, server: &Server{Config: Config{Stream: func(c io.ReadWriteCloser, _ netip.AddrPort) {
			c.Read(make([]byte, 1)) // the request
			c.Write(make([]byte, size))
		}}}}
		var running sync.WaitGroup
		running.Go(func() { carry(browsersLine, keepersLine, roundTrip/2, loss) })
		running.Go(func() { carry(keepersLine, browsersLine, roundTrip/2, 0) })
		running.Go(func() { l.serveStream(keeper) })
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
			n, err = stream.Read(message)
		}
		must(t, err)
		rate = unit.RateOf(size, time.Since(began))
	})
	return rate
}

// The replay uses three keepers at once.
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
