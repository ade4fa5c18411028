// Package rtmp is the server's side of an RTMP connection from an encoder. The library shakes hands
// and writes. Reading is done here, because the library refuses much that the protocol allows.
package rtmp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// The kinds of Message that carry media. Their bodies are those of FLV tags.
const (
	Audio = byte(message.TypeAudio)
	Video = byte(message.TypeVideo)
)

const (
	typeAggregate = 22
	// An aggregate message holds FLV tags, each with this many bytes before and after its body.
	tagHeaderBytes, tagTrailerBytes = 11, 4

	// window is how many bytes either side may send between acknowledgements, unless the encoder asks for fewer.
	window = 2_500_000
)

// Message is one audio or video message.
type Message struct {
	Kind byte
	Time time.Duration // it does not wrap
	Body []byte
}

// Conn is one connection. Call Request, then Accept or Reject, and then Read.
type Conn struct {
	counted *bytecounter.ReadWriter
	chunks  chunkReader
	out     *message.Writer

	ackEvery, acked uint64
	aggregated      []byte // the tags of an aggregate message that have not been read
	aggregateShift  uint32 // from their times to the stream's
	millis          int64  // the last message's time
	address         []string
	finished        bool // the encoder has said that its stream is over
}

// NewConn shakes hands with the peer.
func NewConn(rw io.ReadWriter) (*Conn, error) {
	counted := bytecounter.NewReadWriter(rw)
	key, _, err := handshake.DoServer(counted, false)
	if err != nil {
		return nil, err
	} else if key != nil {
		return nil, errors.New("it uses RTMPE")
	}
	return &Conn{counted: counted, out: message.NewWriter(counted, counted.Writer, false), ackEvery: window,
		chunks: chunkReader{in: bufio.NewReader(counted), size: firstChunkSize, streams: map[int]*chunkStream{}}}, nil
}

// Read returns the next audio or video message. It answers commands, and passes over metadata.
// Once the encoder has said that its stream is over, any end of the connection is io.EOF.
// If it publishes again, mayPublish gets the parts of the server's address and the stream's new name, and an error of that ends the reading.
func (c *Conn) Read(mayPublish func(server []string, name string) error) (Message, error) {
	for {
		m, err := c.next()
		if err != nil && c.finished {
			return Message{}, io.EOF
		} else if err != nil {
			return Message{}, err
		}
		if m.kind == Audio || m.kind == Video {
			c.finished = false
			c.millis += int64(int32(m.time - uint32(c.millis)))
			return Message{m.kind, time.Duration(c.millis) * time.Millisecond, m.body}, nil
		}
		if cmd, ok := parseCommand(m); ok && cmd.name == "publish" { // again, on the same connection
			if err := mayPublish(c.address, cmd.streamName()); err != nil {
				return Message{}, err
			}
			c.Accept()
		} else if ok {
			c.finished = c.finished || cmd.endsStream()
			c.answer(cmd)
		}
	}
}

// next returns the next message of any kind, once it has obeyed those that control the protocol.
func (c *Conn) next() (rawMessage, error) {
	if len(c.aggregated) > 0 {
		return c.nextAggregated()
	}
	m, err := c.chunks.next()
	if err != nil {
		return m, err
	}
	if count := c.counted.Reader.Count(); count-c.acked >= c.ackEvery/2 {
		c.acked = count
		c.write(&message.Acknowledge{Value: uint32(count)})
	}
	if len(m.body) < 4 {
		return m, nil
	}
	switch value := binary.BigEndian.Uint32(m.body); message.Type(m.kind) {
	case message.TypeSetChunkSize:
		if c.chunks.size = int(value &^ (1 << 31)); c.chunks.size == 0 {
			return m, errors.New("it set a chunk size of 0")
		}
	case message.TypeAbortMessage:
		if s := c.chunks.streams[int(value)]; s != nil {
			c.chunks.drop(s)
		}
	case message.TypeSetWindowAckSize:
		c.ackEvery = min(uint64(value), window)
	case message.TypeUserControl:
		if message.UserControlType(value>>16) == message.UserControlTypePingRequest && len(m.body) >= 6 {
			c.write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(m.body[2:])})
		}
	case typeAggregate:
		if len(m.body) >= tagHeaderBytes {
			c.aggregated, c.aggregateShift = m.body, m.time-tagTime(m.body)
		}
	}
	return m, nil
}

func (c *Conn) nextAggregated() (rawMessage, error) {
	tag := c.aggregated
	if len(tag) < tagHeaderBytes || len(tag) < tagHeaderBytes+int(Uint24(tag[1:])) {
		return rawMessage{}, errors.New("an aggregate message is cut short")
	}
	end := tagHeaderBytes + int(Uint24(tag[1:]))
	c.aggregated = tag[min(len(tag), end+tagTrailerBytes):]
	// The body is copied, so that a small frame which is kept does not keep the whole aggregate.
	return rawMessage{tag[0], tagTime(tag) + c.aggregateShift, bytes.Clone(tag[tagHeaderBytes:end])}, nil
}

func tagTime(tag []byte) uint32 { return uint32(tag[7])<<24 | Uint24(tag[4:]) }

// write sends messages. A failure is left for reading to find, which first takes what the peer
// sent before it hung up.
func (c *Conn) write(messages ...message.Message) {
	for _, m := range messages {
		if c.out.Write(m) != nil {
			return
		}
	}
}
