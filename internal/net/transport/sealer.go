package transport

import (
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// sealer is the sender that does its work at once, into one outbox. It is not safe for concurrent use.
type sealer struct {
	out        Outbox
	handshaker *handshaker
	turn       time.Time // when the node dated the packets; zero if the driver does not say

	// Reused, so that a datagram makes no garbage.
	sending wire.Packet
	encoded []byte
	nonce   nonce
}

func newSealer(out Outbox, h *handshaker) sealer {
	return sealer{out: out, handshaker: h, encoded: make([]byte, 0, wire.WideDatagram)}
}

func (s *sealer) send(k *keys, path datagram.Path, p *wire.Packet) {
	held := s.held() // once, because a train is known by its one date
	for i := range p.Datagrams() {
		s.sending = p.Cut(i, 1)
		s.encoded = s.sending.Append(s.encoded[:0])
		s.sendEncoded(k, path, s.encoded, s.sending.Num, held)
	}
}

func (s *sealer) accept(lane *session, path datagram.Path, p *wire.Packet) {
	if lane.answer.Load() == nil {
		lane.answer.CompareAndSwap(nil, s.handshaker.answer(p.Remote, &lane.dial))
	}
	a := lane.answer.Load()
	if a.keys != nil {
		filled := *p
		filled.Msg = &a.accept
		s.send(nil, path, &filled)
	}
}

// held returns how long the packets have been in the process since the node dated them. A datagram leaves with its date moved by
// so much, or the other end would take a pause, or a wait for the processor, for a queue on the line.
func (s *sealer) held() time.Duration {
	if s.turn.IsZero() {
		return 0
	}
	return time.Since(s.turn)
}

// sendEncoded queues one datagram. With keys it seals that, unless its number has been used.
func (s *sealer) sendEncoded(k *keys, path datagram.Path, encoded []byte, number uint32, held time.Duration) {
	if k == nil {
		copy(s.out.Queue(path, len(encoded)), encoded)
		return
	}
	if !k.claim(number) {
		return
	}
	wire.Postdate(encoded, held)
	header, body := encoded[:wire.HeaderSize], encoded[wire.HeaderSize:]
	room := s.out.Queue(path, len(encoded)+wire.TagSize)
	k.out.Seal(append(room[:0], header...), s.nonce.of(number), body, header)
}
