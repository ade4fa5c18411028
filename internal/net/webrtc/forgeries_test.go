package webrtc

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// whole returns a handshake message in one piece.
func whole(kind message.Type, number uint16, body []byte) []byte {
	h := message.Header{Type: kind, MessageSequence: number, Length: uint32(len(body)), FragmentLength: uint32(len(body))}
	return append(sure(h.Marshal()), body...)
}

// browsersFlight returns the least that answers a ClientHello. first is the number of its first message.
func browsersFlight(first uint16) []byte {
	hello := &message.MessageServerHello{CipherSuiteID: new(uint16(cipherSuite)), CompressionMethod: &protocol.CompressionMethod{}}
	key := sure(ecdh.P256().GenerateKey(rand.Reader)).PublicKey().Bytes()
	return slices.Concat(
		whole(message.TypeServerHello, first, sure(hello.Marshal())),
		whole(message.TypeServerKeyExchange, first+1, append([]byte{3, 0, 23, byte(len(key))}, key...)),
		whole(message.TypeServerHelloDone, first+2, nil),
	)
}

// answered returns a handshake that has sent its last flight, and never repeats that by itself.
func answered(t *testing.T, m mode) *handshake {
	s, _, _ := offline(t)
	h := newLink(s, time.Now(), from(1, 1000, nil).Path, request{mode: m}).handshake.Load()
	h.timer = time.NewTimer(time.Hour)
	h.flights.begin(m.usesRTP())
	h.flights.heard.add(browsersFlight(0))
	h.answer()
	if !h.link.keyed.Load() {
		t.Fatal("the flight was refused")
	}
	return h
}

// refuses checks that a datagram neither proves a link nor reaches the lanes.
func refuses(t *testing.T, l *link, data []byte) {
	passed := l.receive(from(1, 1000, data), nil)
	if len(passed) > 0 || l.proven.Load() {
		t.Fatalf("in mode %c, %x was taken for the browser's", l.mode, data)
	}
}

var modesWithKeys = []mode{rtpOnly, rtpDown, channelOnly, reliable}

func TestALinksOwnDatagramsDoNotProveIt(t *testing.T) {
	for _, m := range modesWithKeys {
		h := answered(t, m)
		refuses(t, h.link, h.send())
		total, _ := h.link.wrapping(20)
		packet := make([]byte, total)
		h.link.seal(packet, 20)
		refuses(t, h.link, packet)
	}
}

func TestARepeatedFinishedUsesNoNonceAgain(t *testing.T) {
	h := answered(t, channelOnly)
	sent := slices.Concat(h.send(), h.send(), h.link.channel.record(dataRecord, sealed(20)), h.send())
	nonces := map[string]bool{}
	for _, record := range sure(recordlayer.UnpackDatagram(sent)) {
		if epoch := record[4]; epoch == 1 {
			nonces[string(record[recordHeaderSize:recordPrefix])] = true
		}
	}
	if len(nonces) != 4 {
		t.Errorf("four sealed records have %d nonces", len(nonces))
	}
}

func FuzzForgery(f *testing.F) {
	f.Add(append([]byte{plainHeader}, make([]byte, 40)...))
	for _, kind := range []byte{alertRecord, handshakeRecord, dataRecord} {
		f.Add(append(appendRecordHeader(nil, kind, firstRecord, 40), make([]byte, 40)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		for _, m := range modesWithKeys {
			refuses(t, answered(t, m).link, data)
		}
	})
}

// The second record is for a browser whose first has asked for a cookie.
func FuzzFragments(f *testing.F) {
	f.Add(browsersFlight(0), []byte{})
	f.Add(whole(message.TypeHelloVerifyRequest, 0, append([]byte{0xfe, 0xfd}, bytes.Repeat([]byte{255}, 256)...)), browsersFlight(1))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var program flights
		program.begin(true)
		for _, record := range [][]byte{first, second} {
			program.heard.add(record)
			for _, m := range program.heard.messages {
				if len(m.raw) > message.HeaderLength+maxMessageBytes {
					t.Fatalf("%d bytes are kept for one message", len(m.raw))
				}
			}
			if program.heard.flight() == nil {
				continue
			}
			keys, err := program.answer()
			if keys != nil || err != nil {
				return
			}
		}
	})
}
