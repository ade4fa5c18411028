package transport

import (
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// sealer turns packets into sealed datagrams in one outbox. It is not safe for concurrent use.
type sealer struct {
	out Outbox

	// Reused, so that a datagram makes no garbage.
	sending wire.Packet
	encoded []byte
	nonce   nonce
}

func newSealer(out Outbox) sealer {
	return sealer{out: out, encoded: make([]byte, 0, wire.WideDatagram)}
}

// seal queues all of a packet's datagrams.
func (s *sealer) seal(k *keys, path datagram.Path, p *wire.Packet) {
	for i := range p.Datagrams() {
		s.sending = p.Cut(i, 1)
		s.encoded = s.sending.Append(s.encoded[:0])
		s.sealEncoded(k, path, s.encoded, s.sending.Num)
	}
}

// sealEncoded queues one datagram, unless its number has been used.
func (s *sealer) sealEncoded(k *keys, path datagram.Path, encoded []byte, number uint32) {
	if !k.claim(number) {
		return
	}
	header, body := encoded[:wire.HeaderSize], encoded[wire.HeaderSize:]
	room := s.out.Queue(path, len(encoded)+wire.TagSize)
	k.out.Seal(append(room[:0], header...), s.nonce.of(number), body, header)
}
