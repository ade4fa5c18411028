// Package tree is the live protocol. A Node joins the tree, relays slices, repairs the
// tree when peers leave, and improves it as stronger ones come. It is built from these parts:
//
//	upstream    a viewer's parent, standby and questions for a place
//	downstream  a node's children and what it knows of its subtree
//	permit      a joiner's right to a slot
//	admission   which joiners get a permit
//	stamp       the origin's time, signed for many viewers at once
//	census      how many people are watching, behind or queued
//	promotion   which peers should move up
//	measure     a viewer's upload
//	timeshift   the past, from other peers
//	local       what the parts share
//
// All of it is a pure state machine. Packets and the time go in, and calls to an Env and the next
// deadline come out. It has no sockets, goroutines or clock, draws randomness only from its
// seed, and never depends on map order. The numbers that tune it are in package tuning.
package tree

import (
	"crypto/ed25519"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tree/timeshift"
	"umbra/internal/tuning"
)

// Node is a Viewer, an Origin, or a Broadcaster, which is one or the other in turn. It is not safe for concurrent use. After any call that is given the
// time, the driver calls Advance (once for a batch will do), and again at the time that it returns.
type Node interface {
	// Receive handles a packet, which the transport has opened and checked for replay. It does not keep the pointer.
	Receive(now unit.Instant, p *wire.Packet)
	// Advance does what is due, and returns when to call it next.
	Advance(now unit.Instant) unit.Instant
	// Quit starts handing the children over. Keep driving the node until Done, which takes at most 3 s.
	Quit(now unit.Instant)
	Done() bool
	// Woke says that the machine slept, so that the clock given to the node may have missed time.
	Woke(now unit.Instant)
	// Mapped says that the router now forwards this public address to the node's socket, or that it has stopped if addr is zero.
	Mapped(now unit.Instant, addr netip.AddrPort)
	// SetOrigins changes Config.Origins, after a name has resolved anew.
	SetOrigins(addrs []netip.AddrPort)
	// SpareRate returns what the archive may send now.
	SpareRate() unit.Rate
	// HandshakeRate returns the upload that handshakes with browsers may use now.
	HandshakeRate() unit.Rate
	// Worked says that the driver has spent so much of a span of time on the node's packets. The node takes no more children than it has time for.
	Worked(busy, span time.Duration)
	// HeldUp says that the process has not run for so long, although a timer or a packet was waiting for it. The node offers only the upload that such pauses leave.
	HeldUp(pause time.Duration)
	// Charge counts bytes that the archive has sent on the same uplink.
	Charge(now unit.Instant, bytes int)
	// Parent returns the node's parent, or zero.
	Parent() identity.ID
	Status(now unit.Instant) Status
}

// Env is how a Node acts. Its methods must not block or call back into the Node.
type Env interface {
	conn.Network
	// State, Gap and Play are the player's. An origin calls only Play, for each chunk that it signs.
	playout.Sink
}

// Config is common to viewers and origins.
type Config struct {
	Self identity.ID
	// Picture says which tree the node is in.
	Picture chunk.Picture
	// Seed must be secret and different at each start: nonces and lane names come from it.
	Seed [32]byte
	// Origins are the addresses in the link. Their scope decides which addresses the node will send to.
	Origins []netip.AddrPort
	// Entries are the entry peers that the link names. A joiner asks them for a place before it asks the origin.
	Entries []netip.AddrPort
	// AtHome, if it is set, reports whether a host is on one of the computer's own networks. Peers may not steer the node there.
	AtHome func(host netip.Addr) bool
	// Shelter is set for an origin that stays behind its servers.
	Shelter local.Shelter
	// Shelters, if it is set, gives the budget with which such an origin has called this server, or zero. The server then belongs right below the origin, in both trees.
	Shelters func() unit.Rate
	// Carrier is nil if the datagrams go only over UDP.
	Carrier conn.Carrier
	// Verifier checks against the broadcast's key, for that picture.
	Verifier chunk.Verifier
	// Broadcast keeps the counts of another broadcast's viewers apart from this one's.
	Broadcast wire.BroadcastTag
	// Upload, if not zero, is taken as the uplink's rate and is not measured. An origin needs it.
	Upload unit.Rate
	// MaxUpload, if not zero, is never exceeded.
	MaxUpload unit.Rate
	// Device has a one for what a viewer runs on, or nothing if that is not known. Only the event's report uses it.
	Device wire.Devices
	// Tuning is shared and read-only. Nil means tuning.Default.
	Tuning *tuning.Values
}

// ViewerConfig configures NewViewer.
type ViewerConfig struct {
	Config
	// Played is the last chunk that an earlier process played, or zero.
	Played uint64
	// Witness is the proof of a slice that an earlier process had, or nil. From it, an origin that has lost its disk
	// learns which chunk numbers are used. The viewer sends it until it has a slice of chunk Played or a later one.
	Witness *chunk.Proof
	// Keeper says that nobody watches here, so the node is left out of the count of people.
	Keeper bool
	// Gateway says that the node serves HLS, to players that nobody counts.
	Gateway bool
	// ShowsNotes says that the operator's notes are shown here. The viewer then fetches them while it waits for a place.
	ShowsNotes bool
	// Waited is how long the user had waited before the viewer could start, as for a page's download. It says "queued" that much sooner.
	Waited time.Duration
	// Leaf says that the viewer never relays, whatever it is told later.
	Leaf bool
	// Phone says that the viewer relays only while SetRelaying lets it, and then feeds only leaves.
	Phone bool
	// Past, if it is set, has the viewer pass on the past and get it from others. Only the full picture's node is given it.
	Past *timeshift.Config
	// OnlyReplays says that the viewer is here for the past alone. It takes no place in either tree, and is not counted among those who watch.
	OnlyReplays bool
	// Line identifies the machine's internet connection, among others that share its public address.
	Line wire.Line
}

// OriginConfig configures NewOrigin. The clock given to an origin is the
// broadcast's: Unix nanoseconds at its start, and monotonic from there.
type OriginConfig struct {
	Config
	// Key is the broadcast's. It only signs: Config.Self comes from the machine's own key.
	Key ed25519.PrivateKey
	// StandIn is nil except in the simulator.
	StandIn chunk.StandIn
	// Rate is the stream's declared rate, at most chunk.MaxRate.
	Rate unit.Rate
	// SmallRate is the small picture's rate, or zero if there is none. It gives a picture to viewers who must wait.
	SmallRate unit.Rate
	// NamesServers says that the link names entry peers.
	NamesServers bool
	// Began is when the key was made, on the same clock.
	Began unit.Instant
	// Restarted is false only when the key was made just now. Otherwise the origin
	// listens for returning peers for a moment before it signs anything.
	Restarted bool
	// Reserved is the last value that Reserve stored, or zero, and ReservedAt is when it did.
	Reserved   uint64
	ReservedAt unit.Instant
	// Reserve notes that chunk numbers up to seq may be in use, for a later start to
	// check its clock against. It is called when a run begins, and must not block.
	Reserve func(seq uint64)
	// Seen is a number from the highest run that this machine has stood by for, or zero, and SeenAt is when it first did.
	Seen   uint64
	SeenAt unit.Instant
	// Backup says that this is the second of two origins. A Broadcaster then begins by standing by.
	Backup bool
	// Ended says that an earlier run ended the broadcast.
	Ended bool
	// Notes, if set, returns what the audience is to be told, in at most slicer.MaxNotes bytes. It must not block.
	Notes func() []byte
	// Label, if set, is given the first bytes of each chunk that viewers get, and returns as many to sign in their place.
	Label func(start []byte, h *chunk.Header) []byte
	// Retime, if set, does the same before Label, for all the bytes of every chunk that is signed. first says that they begin one.
	Retime func(part []byte, first bool, h *chunk.Header) []byte
	// Span, if set, returns the time from a chunk's first picture to its last. One without that counts as a second.
	Span func(whole []byte) (span time.Duration, known bool)
	// Unshown, if set, takes each whole chunk that viewers get as a gap, because the
	// origin was frozen or had only just restarted, or the chunk was over the budget. It must not block.
	Unshown func(*chunk.Chunk)
	// Dropped, if set, takes the number of each chunk that is over the budget and does not go to Unshown, or zero if it had none yet. It must not block.
	Dropped func(seq uint64)
	// SetAside, if set, takes the bytes of each chunk that may be from on air, and that goes neither to viewers nor to Unshown. It must not block.
	// lost says that it counts as a loss of the show, which the chunk that an end falls into does not.
	SetAside func(data []byte, lost bool)
}
