package wire

import "umbra/internal/stream/chunk"

// Each picture has a tree of its own, and the trees share a socket. A plain datagram names its picture
// in its first byte, and a sealed one by its lane. So neither grows by a byte.
const (
	// smallPlain is added to the kind of a plain message of the small picture's tree. The sum stays under the first bytes of QUIC.
	smallPlain kind = 0x28
	// LanesPerPicture is how many lane names each picture has. The full picture's come first.
	LanesPerPicture = 1 << 31
)

// Picture returns the picture whose tree the lane belongs to.
func (id ConnID) Picture() chunk.Picture { return chunk.Picture(id / LanesPerPicture) }

// kindByte returns what is sent for the kind of p's message.
func (p *Packet) kindByte() kind {
	if p.Picture == chunk.Small && !p.Sealed() {
		return p.Msg.kind() + smallPlain
	}
	return p.Msg.kind()
}

// plainKind reads the first byte of a plain datagram.
func plainKind(first byte) (kind, chunk.Picture) {
	if kind(first) > smallPlain {
		return kind(first) - smallPlain, chunk.Small
	}
	return kind(first), chunk.Full
}

func isPlain(first byte, want kind) bool {
	k, _ := plainKind(first)
	return k == want
}
