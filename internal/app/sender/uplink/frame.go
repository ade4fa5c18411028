package uplink

import (
	"encoding/binary"
	"fmt"
	"io"

	"umbra/internal/base/codec"
	"umbra/internal/stream/chunk"
)

const (
	// SmallMessage is the size limit of a message without video.
	SmallMessage = 1 << 10
	// LargeMessage is that of any other.
	LargeMessage = chunk.MaxSize + SmallMessage
)

// Frame returns a message as it travels: its length in four bytes, and its CBOR.
func Frame(message any) []byte {
	body := codec.Encode(message)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

// Write sends one message.
func Write(w io.Writer, message any) error {
	_, err := w.Write(Frame(message))
	return err
}

// Read takes one message of at most limit bytes.
func Read[M any](r io.Reader, limit uint32) (message M, err error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return message, err
	}
	if size > limit {
		return message, fmt.Errorf("a message has %d bytes, and may have %d", size, limit)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return message, err
	}
	err = codec.Decode(body, &message)
	return message, err
}
