// Package quicmodel is an rpc.Socket for the simulator: QUIC as quic-go speaks
// it, datagram for datagram, without its encoding and its cryptography.
//
// It has the handshake with its Retry, acknowledgements, probe timeouts, Reno,
// pacing, keep-alives, idle timeouts, stream
// credit and stateless resets. It leaves out flow control by bytes and HyStart.
// A datagram has one frame, and a lost one holds up all streams of its connection.
package quicmodel

import (
	"time"

	"umbra/internal/net/identity"
)

// Sizes of UDP payloads, as captured between two real endpoints.
const (
	fullBytes     = 1200 // the largest datagram, and each end's flight of the handshake
	retryBytes    = 125
	confirmBytes  = 141
	refusalBytes  = 64
	resetBytes    = 42
	packetBytes   = 23 // header and tag
	ackFrameBytes = 6
	frameBytes    = 3 // of any frame, less a stream's data and offset
	offsetBytes   = 4
)

type kind uint8

const (
	// These are sent outside a connection's sequence.
	initial kind = iota
	retry
	provenInitial
	welcome // the listener's flight
	refusal
	closing
	reset
	ackOnly

	// These are repeated until acknowledged, and taken in order.
	finished // the dialler's flight
	confirm
	ping
	credit // for one more stream
	streamData
	stopSending
	resetStream
)

// Datagram is never changed once it is sent.
type Datagram struct {
	Size int  // of the UDP payload
	Push bool // it carries part of a piece that its sender pushes

	conn uint64
	back bool // towards the end that dialled
	key  identity.Key
	frame
	num uint32 // from 1; a repeat has a new one
	ack ack    // if largest is not zero
}

// Opens reports whether the datagram is part of a handshake, and so has QUIC's long header.
func (d *Datagram) Opens() bool { return d.kind <= refusal || d.kind == finished }

type frame struct {
	kind      kind
	size      int // alone in a datagram
	seq       uint32
	stream    uint32
	data      []byte
	fin, push bool
}

type ack struct {
	largest uint32 // number
	delay   time.Duration
	next    uint32   // every frame before this one has come,
	early   []uint32 // and these, in order
}
