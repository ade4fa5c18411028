// Package tree is the live protocol: a Node joins the tree, relays slices, mends
// the tree when peers leave and improves it as stronger ones come.
//
// It is a pure state machine. Packets and the time go in, and calls to an Env
// and the next deadline come out. It has no sockets, goroutines or clock, draws
// randomness only from its seed, and never depends on map order. A Node is not
// safe for concurrent use. After any call that is given the time, the driver
// calls Advance (once for a batch will do), and again at the time that it returns.
package tree

import (
	"crypto/ed25519"
	"net/netip"

	"umbra/internal/chunk"
	"umbra/internal/identity"
	"umbra/internal/playout"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

// Env is how a Node acts. Its methods must not block or call back into the Node.
type Env interface {
	// Send transmits p, or drops it. It must not keep the pointer.
	Send(p *wire.Packet)
	// Forget says that the lane with this local name is closed, so its keys can go.
	Forget(local wire.ConnID)
	// State, Gap and Play are the player's. An origin calls only Play, for each chunk that it signs.
	playout.Sink
}

// Config is common to viewers and origins.
type Config struct {
	Self identity.ID
	// Seed must be secret and different at each start: nonces and lane names come from it.
	Seed [32]byte
	// Origins are the addresses in the link. Their scope decides which addresses the node will send to.
	Origins []netip.AddrPort
	// Verifier checks against the broadcast's key.
	Verifier chunk.Verifier
	// Upload, if not zero, is taken as the uplink's rate and is not measured. An origin needs it.
	Upload unit.Rate
	// MaxUpload, if not zero, is never exceeded.
	MaxUpload unit.Rate
	// Tuning is shared and read-only. Nil means DefaultTuning.
	Tuning *Tuning
}

// ViewerConfig configures NewViewer.
type ViewerConfig struct {
	Config
	// Played is the last chunk that an earlier process played, or zero.
	Played uint64
	// Witness is the proof of a slice that an earlier process had, or nil. It is shown
	// to the origin, which may have lost its numbers, until the stream has passed Played.
	Witness *chunk.Proof
}

// OriginConfig configures NewOrigin. The clock given to an origin is the
// broadcast's: Unix nanoseconds at its start, and monotonic from there.
type OriginConfig struct {
	Config
	Key ed25519.PrivateKey
	// Rate is the stream's declared rate, at most chunk.MaxRate.
	Rate unit.Rate
	// Began is when the key was made, on the same clock.
	Began unit.Instant
	// Restarted is false only when the key was made just now. Otherwise the origin
	// listens for returning peers for a moment before it signs anything.
	Restarted bool
	// Reserved is the last value that Reserve stored, or zero, and ReservedAt is when it did.
	Reserved   uint64
	ReservedAt unit.Instant
	// Reserve notes that chunk numbers up to seq may be in use, for a later start to
	// check its clock against. It is called about once a minute, and must not block.
	Reserve func(seq uint64)
	// Ended says that an earlier run ended the broadcast.
	Ended bool
	// Unshown, if set, takes each whole chunk that viewers get as a gap, because the
	// origin was frozen or had only just restarted. It must not block.
	Unshown func(*chunk.Chunk)
}
