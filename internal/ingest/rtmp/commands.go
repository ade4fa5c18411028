package rtmp

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
)

const (
	amfNumber, amfString = 0x00, 0x02
	amf3String           = "\x11\x06" // a switch to AMF3, and its marker of a string

	commandStream, statusStream = 3, 5
	// publishStream is message stream 1, in the byte order that the library writes.
	publishStream = 0x1000000
	ownChunkSize  = 4096
)

// command is a call by the encoder. Only the few values that matter are read, so an argument of an
// unknown type does no harm.
type command struct {
	name      string
	id        int
	arguments []byte
}

func parseCommand(m rawMessage) (cmd command, ok bool) {
	if kind := message.Type(m.kind); kind != message.TypeCommandAMF0 && kind != message.TypeCommandAMF3 {
		return cmd, false
	}
	name, rest := cutString(bytes.TrimPrefix(m.body, []byte{0})) // an AMF3 command is AMF0 after a zero
	if len(rest) < 9 || rest[0] != amfNumber {
		return cmd, false
	}
	return command{name, int(math.Float64frombits(binary.BigEndian.Uint64(rest[1:]))), rest[9:]}, true
}

// cutString splits off the string that b starts with. It returns nothing if there is none.
func cutString(b []byte) (text string, rest []byte) {
	var size int
	switch {
	case len(b) >= 3 && b[0] == amfString:
		size, b = int(binary.BigEndian.Uint16(b[1:])), b[3:]
	case len(b) >= 3 && string(b[:2]) == amf3String && b[2] < 0x80:
		size, b = int(b[2]>>1), b[3:]
	case len(b) >= 4 && string(b[:2]) == amf3String:
		size, b = (int(b[2]&0x7f)<<7|int(b[3]))>>1, b[4:]
	default:
		return "", nil
	}
	if size > len(b) {
		return "", nil
	}
	return string(b[:size]), b[size:]
}

// property returns the value of a string property of the command's object.
func (cmd command) property(name string) string {
	_, rest, _ := bytes.Cut(cmd.arguments, append([]byte{0, byte(len(name))}, name...))
	value, _ := cutString(rest)
	return value
}

// streamName is the argument after the null that most commands start with.
func (cmd command) streamName() string {
	name, _ := cutString(cmd.arguments[min(1, len(cmd.arguments)):])
	return name
}

func (cmd command) endsStream() bool {
	return cmd.name == "FCUnpublish" || cmd.name == "deleteStream" || cmd.name == "closeStream"
}

// Request answers the peer's commands until it asks to publish or to play. It returns the parts of
// the address that the peer gave: the application, the server's URL and the stream's name.
func (c *Conn) Request() (publish bool, address []string, err error) {
	for {
		m, err := c.next()
		if err != nil {
			return false, nil, err
		}
		if cmd, ok := parseCommand(m); ok && (cmd.name == "publish" || cmd.name == "play") {
			return cmd.name == "publish", append(c.address, cmd.streamName()), nil
		} else if ok {
			c.answer(cmd)
		}
	}
}

// answer replies to a command. Some older encoders wait for a reply to each.
func (c *Conn) answer(cmd command) {
	result := func(values ...any) message.Message {
		return &message.CommandAMF0{ChunkStreamID: commandStream, Name: "_result", CommandID: cmd.id, Arguments: values}
	}
	switch cmd.name {
	case "connect":
		c.address = []string{cmd.property("app"), cmd.property("tcUrl"), cmd.property("tcurl")}
		server := amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}}
		success := append(status("status", "NetConnection.Connect.Success", "Connected."), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})
		c.write(&message.SetWindowAckSize{Value: window}, &message.SetPeerBandwidth{Value: window, Type: 2},
			&message.SetChunkSize{Value: ownChunkSize}, result(server, success))
	case "createStream":
		c.write(result(nil, 1.0))
	case "FCPublish":
		c.write(&message.CommandAMF0{ChunkStreamID: commandStream, Name: "onFCPublish",
			Arguments: []any{nil, status("status", "NetStream.Publish.Start", "Ready.")}})
		fallthrough
	case "releaseStream", "_checkbw", "checkBandwidth":
		if cmd.id != 0 {
			c.write(result(nil, amf0.Undefined{}))
		}
	}
}

// Accept tells the peer to start publishing.
func (c *Conn) Accept() {
	c.write(&message.UserControlStreamBegin{StreamID: 1}, onStatus("status", "NetStream.Publish.Start", "Publishing."))
}

// Reject refuses the peer, at any time. ffmpeg and OBS show the reason.
func (c *Conn) Reject(reason string) {
	c.write(onStatus("error", "NetStream.Publish.Rejected", reason))
}

func onStatus(level, code, description string) message.Message {
	return &message.CommandAMF0{ChunkStreamID: statusStream, MessageStreamID: publishStream, Name: "onStatus",
		Arguments: []any{nil, status(level, code, description)}}
}

func status(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}
