package webrtc

import (
	"slices"

	dtls "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

const (
	// flightMessages is how many the browser's flight has.
	flightMessages = 5
	// maxMessageBytes is several times the size of a browser's certificate.
	maxMessageBytes = 2048
)

// fragments puts the browser's flight together, whatever the order and the overlap of its parts. The zero value is ready.
type fragments struct {
	first    uint16 // the number of the flight's first message
	messages [flightMessages]struct {
		raw  []byte // with the header that it would have in one piece; nil until a part has come
		have []bool // for each byte of its body
	}
}

// add takes the body of a handshake record. It ignores what does not fit.
func (f *fragments) add(record []byte) {
	var h dtls.Header
	for h.Unmarshal(record) == nil && int(h.FragmentLength) <= len(record)-dtls.HeaderLength {
		end := dtls.HeaderLength + h.FragmentLength
		f.put(h, record[dtls.HeaderLength:end])
		record = record[end:]
	}
}

func (f *fragments) put(h dtls.Header, part []byte) {
	i, at := h.MessageSequence-f.first, int(h.FragmentOffset)
	if i >= flightMessages || h.Length > maxMessageBytes {
		return
	}
	m := &f.messages[i]
	if m.raw == nil {
		h.FragmentOffset, h.FragmentLength = 0, h.Length
		m.raw, m.have = append(sure(h.Marshal()), make([]byte, h.Length)...), make([]bool, h.Length)
	}
	if at+len(part) > len(m.have) {
		return
	}
	copy(m.raw[dtls.HeaderLength+at:], part)
	for j := range part {
		m.have[at+j] = true
	}
}

// flight is some messages, each with its header.
type flight [][]byte

// flight returns nil until all of it has come.
func (f *fragments) flight() (whole flight) {
	for _, m := range f.messages {
		if m.raw == nil || slices.Contains(m.have, false) {
			return nil
		}
		whole = append(whole, m.raw)
		if kind := dtls.Type(m.raw[0]); kind == dtls.TypeServerHelloDone || kind == dtls.TypeHelloVerifyRequest {
			return whole
		}
	}
	return nil
}

// body returns that of the message of one kind, or nil.
func (f flight) body(kind dtls.Type) []byte {
	for _, raw := range f {
		if dtls.Type(raw[0]) == kind {
			return raw[dtls.HeaderLength:]
		}
	}
	return nil
}
