package ingest

// SRT repairs a lost packet only within its latency, and each try takes a round trip. With one latency for all, any packet that
// other traffic pushed off a long path would cost frames. So each caller's follows its round trip (journal/station-yield.md).
// The library has no setting for that. TestSRTRepairsKeyframesThatAreCutShortOnALongPath guards this across upgrades.

import (
	"fmt"
	"strings"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"umbra/internal/base/bounded"
)

const (
	// leastSRTLatency is for a caller that is near. The library follows the encoder's clock, but corrects for it
	// only every 10 to 20 s. SRT's usual 120 ms leaves too little for what builds up in between.
	leastSRTLatency = 250 * time.Millisecond
	// repairTrips is how many round trips are added to that.
	repairTrips = 5
	// mostSRTLatency leaves viewers live.
	mostSRTLatency = 3 * time.Second

	handshakeTopic = "handshake:recv:cif"
	// keptGreetings is more handshake packets than come within one round trip.
	keptGreetings = 64
)

// latencyFor returns how long a lost packet is waited for, unless the encoder asks for more.
func latencyFor(roundTrip time.Duration) time.Duration {
	return min(leastSRTLatency+repairTrips*roundTrip, mostSRTLatency)
}

// greetings is a Logger that notes when handshake packets come. The library logs those within Accept2, so it needs no lock.
type greetings struct {
	srt.Logger
	recent []greeting // oldest first
}

type greeting struct {
	at   time.Time
	text string
}

func (g *greetings) Print(topic string, socket uint32, skip int, text func() string) {
	if topic == handshakeTopic && socket == 0 {
		g.recent = bounded.Push(g.recent, greeting{time.Now(), text()}, keptGreetings)
	}
	g.Logger.Print(topic, socket, skip, text)
}

// roundTrip returns the time since a caller's first packet, to whose answer its request replies.
func (g *greetings) roundTrip(req srt.ConnRequest) time.Duration {
	caller := fmt.Sprintf("srtSocketId: %#08x\n", req.PeerSocketId())
	for _, first := range g.recent {
		if strings.Contains(first.text, caller) {
			return time.Since(first.at)
		}
	}
	return 0
}

// askedLatency returns the latency that the encoder wants. The library agrees to it if it is the longer one.
func askedLatency(req srt.ConnRequest) time.Duration {
	if asked := privateField[*packet.CIFHandshake](req, "handshake"); asked != nil && (*asked).SRTHS != nil {
		return time.Duration((*asked).SRTHS.SendTSBPDDelay) * time.Millisecond
	}
	return 0
}

// setLatency changes the request's own copy of the listener's settings.
// The library drops what it holds when it gives a silent caller up, so it must wait that much longer.
func setLatency(req srt.ConnRequest, latency time.Duration) {
	if config := privateField[srt.Config](req, "config"); config != nil {
		config.ReceiverLatency, config.PeerIdleTimeout = latency, config.PeerIdleTimeout+latency-leastSRTLatency
	}
}
