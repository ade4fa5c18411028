// Package local is what all the parts of one node share: who it is, the slices
// that it holds, its uplink and connections, and its position in the tree.
package local

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/stamp"
	"umbra/internal/tuning"
)

// Node is the shared state of one viewer or origin.
type Node struct {
	ID     identity.ID
	Tuning *tuning.Values
	Limits *Limits
	Rand   *rand.Rand

	Broadcast wire.BroadcastTag
	Sheltering

	Store *playout.Store
	// Rate is the stream's. It is zero until known.
	Rate unit.Rate

	// Counterpart is the process's node in the other picture's tree, or nil.
	Counterpart *Node
	// Named says that the node is a server which viewers know by its address: from the roster, or else from the link.
	Named bool
	// HasServers says that the node is an origin whose servers run, as far as it knows.
	HasServers bool
	// Serving are the servers that viewers are assigned to. Only a server's full node knows them.
	Serving    []wire.Server
	ownServers []netip.AddrPort
	// Retiring says that a small node takes no more children, and will leave its tree once it has none.
	Retiring  bool
	allotment allotment

	Uplink    *lane.Uplink
	Conns     conn.Table
	Position  Position
	Bulletins Bulletins
	Rounds    Rounds
	Permits   permit.Issuer
	Entries   EntryList
	Stamps    stamp.Batcher
	Counters  Counters
	// Account holds the children's leases, in a ledger that the counterpart shares.
	Account *ledger.Account
	// RendezvousClients is how many peers used the node as their rendezvous peer in the last round.
	RendezvousClients int
	// Joiners is how many ask the node for a place in a second.
	Joiners int
	// ServersSilent says that the origin was the first to answer this viewer, though it had asked the servers in the link long before.
	ServersSilent bool
	// Line tells the node's line from others at its public address.
	Line wire.Line
	// MostChildren, unless it is nil, bounds the slots of a node whose line cannot be used in full.
	MostChildren *int
	// Allowance and RelayedBytes are the process's, and only its full node has them.
	Allowance    Allowance
	RelayedBytes int64
	// BelowPhone says that the parent feeds only leaves, so that the node has no slots.
	BelowPhone bool
	// Narrow says that the node's downlink has little room beside the stream. Others' bursts would delay it.
	Narrow bool
	// Stall is how long the node's line has lately held datagrams back. They then arrive faster than the line carries them.
	Stall time.Duration
	// NoHeadroom says that the tree has long been full, and that the node keeps no upload for its children to catch up with.
	NoHeadroom bool
	// Archiving says that the node is an origin which is sending keepers the seconds that wait on its disk.
	Archiving bool
	// KeepsArchiveSlot says that those seconds come before joiners and climbers.
	KeepsArchiveSlot bool
	// Favoured, unless it is zero, gets a slot however full the node is, if it has lost its parent. It is the other origin, when that has the larger upload.
	Favoured identity.ID
	// Replays says that the viewer has had no place in either tree, and gets the past from others. It can pass that on too.
	Replays bool
	// OnlyReplays says that it wants none either.
	OnlyReplays bool
	// Quitting says that the node is handing its children over, and takes on nothing new.
	Quitting bool
}

// Counters only rise.
type Counters struct {
	Refusals    int // requests for the stream that were turned down
	Moves       int // changes of parent, for whatever reason
	Rescues     int // moves away from a failed parent
	Climbs      int // moves to a higher place
	Displaced   int // moves that the parent asked for
	Alarms      int // times that the parent seemed to have failed
	FalseAlarms int // of those, the ones where it recovered before a move
	Asks        int // questions to entry peers and the origin
	Answers     int // to such questions
	Forged      int // slices that failed verification
	Repairs     int // datagrams sent again
	Congestions int // times that the upload figure was cut
	Shortages   int // children that the upload no longer fed before they had another parent
	Yields      int // times that the uplink was left to another upload
	Chunks      int // played or signed
	Gaps        int // reported, however long
	Skips       int // those of them in which some of the show is missing, and not only numbers at a takeover
	SentBytes   int
}
