// Package uplink is the protocol between `umbra send` and an origin. It runs on QUIC, on the origin's one UDP port.
// The sender opens three streams, in this order:
//
//	control    a Hello and its Welcome, and then each Ping and its Pong
//	live       Steps: the newest seconds, part by part as the encoder makes them
//	archive    Requests: what has become of some seconds, and the bytes of those that are wanted
//
// Every message may be sent again on another connection, and then does no harm. docs/send.md describes the whole.
package uplink

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

// Version is that of the messages. Both ends must have the same.
const Version = 6

// Playable is the age up to which a second is sent for viewers. An origin shows none that is over half a second older.
const Playable = 6 * time.Second

// MaxAsked is the most seconds that one Request asks about.
const MaxAsked = 128

// MaxParts is the most that one Ping names.
const MaxParts = 24

// Hello opens a connection.
type Hello struct {
	Version int
	Tape    uint64
	// Proof is the result of Proof for the telescope's key.
	Proof []byte
	// Joins is the Welcome.Connection of which this is a further strand, or zero.
	Joins uint64
}

// Welcome answers a Hello that is let in.
type Welcome struct {
	// Process is drawn at the origin's start. It shows when two addresses lead to one origin.
	Process uint64
	// Running is how long ago that start was.
	Running time.Duration
	// Connection is never zero.
	Connection uint64
	Telescope  string
	Pong       Pong
}

// Ping asks for a Pong, and tells the console how the sender is doing.
type Ping struct {
	_ struct{} `cbor:",toarray"`
	// At is the sender's clock.
	At      unit.Instant
	Backlog Backlog
	// Leaving says that the sender is about to exit.
	Leaving bool
	// Undecided says that it has set aside seconds which may belong to this show, and which its user can still have sent.
	Undecided bool
	// Card is the id of its data folder, or zero. The latest run there answers for what the others have left in it.
	Card uint64
	// Parts are the other debts that it can speak for. If it has over MaxParts, they take turns.
	Parts []sent.Part
}

// Backlog is what a sender still owes, and what it cannot deliver.
type Backlog struct {
	_       struct{} `cbor:",toarray"`
	Seconds int      `json:"waiting_s"`
	Bytes   int64    `json:"waiting_bytes"`
	// Unsaved counts those of the seconds that its disk has not taken.
	Unsaved int `json:"unsaved_s"`
	Lost    int `json:"lost_s"`
}

// Pong is the origin's state.
type Pong struct {
	_ struct{} `cbor:",toarray"`
	// Asked is the Ping's At.
	Asked unit.Instant
	// At is the origin's clock, which all dates on this connection use. It starts from the wall clock, and is never set.
	At unit.Instant
	// Lead is how far the broadcast's time is ahead of At. Setting the computer's clock changes that time only at a restart.
	Lead time.Duration
	// Clocks names the clock of that time, and the one before it by which this origin dated anything.
	Clocks [2]uint64
	// Next is the first step of the tape that the origin has not had, or zero if it has had none.
	Next Position
	// Acting says that it does not stand by, Chosen that this telescope is the one for viewers, and Ended that the broadcast is off air.
	Acting, Chosen, Ended bool
	// Rate is the stream's.
	Rate unit.Rate
}

// Position is the place of a Step on its tape.
type Position struct {
	_      struct{} `cbor:",toarray"`
	Second uint32
	Step   int
}

// Before reports whether p is the earlier.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Second, other.Second), cmp.Compare(p.Step, other.Step)) < 0
}

// Step is one part of a second, or its end if it has no Part. With the zero Position it says only that the camera is making a picture.
type Step struct {
	_  struct{} `cbor:",toarray"`
	At Position
	// Start and Made come with a second's first step. Made stands for Start.Made.
	Start *ingest.Start
	Made  unit.Instant
	Part  []byte
}

// Next returns the position of the step that follows.
func (s Step) Next() Position {
	if len(s.Part) == 0 {
		return Position{Second: s.At.Second + 1}
	}
	return Position{Second: s.At.Second, Step: s.At.Step + 1}
}

// Second is a sent.Second on its way.
type Second struct {
	_          struct{} `cbor:",toarray"`
	Tape       uint64
	Number     uint32
	Made       unit.Instant
	Span, Lead time.Duration
	Pictures   uint8
	Print      uint32
	Late, Took time.Duration
	Delay      sent.Delay
	Undated    bool
	Accepted   bool
	Former     sent.FormerClock
}

// Request with a Chunk hands in its one second, and gets no answer. One with a Key gets a bool, and one with a Sound a sent.Fate. Any other gets a []sent.Fate.
type Request struct {
	_       struct{} `cbor:",toarray"`
	Seconds []Second
	Chunk   []byte
	Key     *KeyQuestion
	Sound   *Sound
}

// Sound is a sent.Sound on its way. Without Data, it only asks for its fate.
type Sound struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	From, To unit.Instant
	Data     []byte
}

// KeyQuestion asks whether a key is that of another telescope than the sender's.
type KeyQuestion struct {
	_                      struct{} `cbor:",toarray"`
	Broadcast, Fingerprint string
}

// Fingerprint stands for a broadcast and a key.
func Fingerprint(broadcast, key string) string {
	sum := sha256.Sum256([]byte(broadcast + key))
	return hex.EncodeToString(sum[:8])
}
