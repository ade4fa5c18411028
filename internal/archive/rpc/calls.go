package rpc

import (
	"net/netip"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
)

const (
	// PageBytes is about how much of a catalogue or a roster one message carries.
	PageBytes = 256 << 10
	// MaxShelves is the most that one request names.
	MaxShelves = 4096

	// MaxKeepers is the most that a roster lists.
	MaxKeepers = 4096
	// MaxRecordBytes holds a keeper's record with every shelf that it may have, at 8 bytes each.
	MaxRecordBytes = 1024 + store.MaxHeld*8
	// DigestLineBytes is one keeper's line in a roster's digest: the start of its key, the low
	// half of its record's version, and its silence in milliseconds.
	DigestLineBytes = 8 + 4 + 4
	// maxDigestBytes is the digest of a full roster.
	maxDigestBytes = MaxKeepers * DigestLineBytes

	smallMessage = 1 << 10
	headsBytes   = catalogue.MaxRuns*16 + 2*catalogue.CheckpointBytes
	pageLimit    = PageBytes + catalogue.MaxSignedBytes + headsBytes + 32<<10
	newsLimit    = PageBytes + 2*MaxRecordBytes + maxDigestBytes + headsBytes + 64<<10
	shortTimeout = 10 * time.Second
	longTimeout  = 40 * time.Second
)

// The protocol. Each row gives the method's number, the largest request and
// reply, the calls served at once, the wait for a reply, and 1 for bulk.
var (
	// Keepers and the origin answer these, for anybody.
	Gossip = Method[GossipRequest, GossipReply]{1, newsLimit, newsLimit, 8, shortTimeout, 0}
	Search = Method[SearchRequest, SearchReply]{2, 1<<20 + 2*headsBytes, pageLimit, 4, 2 * shortTimeout, 0}
	Locate = Method[LocateRequest, LocateReply]{3, MaxShelves*9 + smallMessage, 2 << 20, 8, shortTimeout, 0}
	Probe  = Method[None, ProbeReply]{4, smallMessage, smallMessage, 4, 2 * shortTimeout, 0}

	// Keepers answer these, for anybody.
	Replicate = Method[ReplicateRequest, uint32]{5, pageLimit, smallMessage, 16, 2 * shortTimeout, 0}
	Manifest  = Method[store.ID, []byte]{6, smallMessage, store.MaxManifestBytes + smallMessage, 16, shortTimeout, 0}
	Get       = Method[PieceRef, PieceStream]{7, smallMessage, pieceFrameBytes, 16, longTimeout, 1}
	Prove     = Method[Challenge, [32]byte]{8, smallMessage, smallMessage, 4, shortTimeout, 0}
	Held      = Method[[]store.ID, HeldReply]{9, MaxShelves*34 + smallMessage, MaxShelves + smallMessage, 4, shortTimeout, 0}
	Scrub     = Method[store.ID, None]{10, smallMessage, smallMessage, 1, 3 * longTimeout, 0}

	// A shelf is stored by Begin, then Put or Pull for each piece, then Commit.
	Begin  = Method[BeginRequest, []bool]{11, store.MaxManifestBytes + smallMessage, smallMessage, 8, shortTimeout, 0}
	Put    = Method[PieceStream, None]{12, pieceFrameBytes, smallMessage, 16, longTimeout, 1}
	Pull   = Method[PullRequest, None]{13, smallMessage, smallMessage, 32, 2 * longTimeout, 0}
	Commit = Method[store.ID, None]{14, smallMessage, smallMessage, 16, 2 * longTimeout, 0}

	// GetForKeeper is Get for a keeper that was told to Pull. It has its own slots and a long queue, so
	// that a crowd of fetchers cannot stop new copies.
	GetForKeeper = Method[PieceRef, PieceStream]{40, smallMessage, pieceFrameBytes, 16, longTimeout, 1}

	// A keeper fetches a listed shelf and keeps a half of it, when another keeper asks.
	MakeHalf = Method[store.HalfRef, None]{30, smallMessage, smallMessage, 4, 15 * time.Minute, 0}

	// Keepers answer these for the origin.
	Acknowledge = Method[[]store.ID, []Ack]{15, MaxShelves*34 + smallMessage, MaxShelves * 128, 8, shortTimeout, 0}
	KeepChunk   = Method[ChunkRef, Ack]{16, smallMessage, smallMessage, 16, shortTimeout, 0}

	// The origin answers this for stations.
	Register = Method[RegisterRequest, RegisterReply]{17, pageLimit, 2 * pageLimit, 64, 5 * time.Minute, 0}
)

// None is an empty message.
type None struct {
	_ struct{} `cbor:",toarray"`
}

// GossipRequest opens an exchange of rosters.
type GossipRequest struct {
	_      struct{} `cbor:",toarray"`
	Record []byte   // the caller's own, if it is a keeper
	Digest []byte
	Known  catalogue.Serials
	// Checkpoints has the caller's own, if it is the origin.
	Checkpoints []catalogue.SignedCheckpoint
}

// GossipReply is what the caller lacked.
type GossipReply struct {
	_           struct{} `cbor:",toarray"`
	News        []News
	Digest      []byte
	Heads       catalogue.Heads
	Checkpoints []catalogue.SignedCheckpoint
	Observed    netip.AddrPort // the caller's address
}

// News is a record on its way from one roster to another.
type News struct {
	_       struct{} `cbor:",toarray"`
	Record  []byte
	Silence time.Duration
}

// SearchRequest asks for the entries beyond From that have items which match.
type SearchRequest struct {
	_      struct{} `cbor:",toarray"`
	From   catalogue.Heads
	Filter catalogue.Filter
	Known  catalogue.Serials
}

// SearchReply is one page of entries.
type SearchReply struct {
	_         struct{} `cbor:",toarray"`
	Entries   []catalogue.Signed
	Reached   catalogue.Heads // the From of the next page
	More      bool
	SyncState SyncState
}

// SyncState is what a peer says about its own catalogue. Only the signed checkpoints prove what a list is
// complete for. The other fields help a client to decide whom else to ask.
type SyncState struct {
	_           struct{}                     `cbor:",toarray"`
	Checkpoints []catalogue.SignedCheckpoint // those that the caller lacks
	Informed    bool                         // it has heard from another peer since it started
	Quiet       bool                         // gossip has brought it nothing new for a while
}

// LocateRequest asks who holds some shelves, given in rising order.
type LocateRequest struct {
	_       struct{} `cbor:",toarray"`
	Shelves []store.ShortID
	Sample  int // how many present keepers to name besides
}

// LocateReply comes from gossip, and may be out of date. Only asking a keeper shows what it has.
type LocateReply struct {
	_       struct{} `cbor:",toarray"`
	Keepers []placement.Keeper
	Sampled int        // the first so many are the sample
	Holders [][]uint16 // for each shelf, places in Keepers
}

// ProbeReply tells a keeper how a stranger sees it.
type ProbeReply struct {
	_        struct{} `cbor:",toarray"`
	Observed netip.AddrPort
	Reached  bool
}

// ReplicateRequest gives entries of one run. The reply is how many of that run's the
// keeper now has durably.
type ReplicateRequest struct {
	_       struct{} `cbor:",toarray"`
	Run     uint64
	Entries []catalogue.Signed
	// From, if the origin sets it, is a keeper to catch up from first.
	From *Contact
}

// PieceRef names a piece.
type PieceRef struct {
	_     struct{} `cbor:",toarray"`
	Shelf store.ID
	Index int
}

// HeldReply says which of the shelves asked about a keeper has.
type HeldReply struct {
	_       struct{} `cbor:",toarray"`
	Machine placement.Machine
	Shelves []bool
}

// Challenge asks for a store.Proof.
type Challenge struct {
	_     struct{} `cbor:",toarray"`
	Piece PieceRef
	Nonce [16]byte
}

// BeginRequest offers a shelf. A station shows its grant; a keeper in the roster
// needs none. The reply says which pieces are there.
type BeginRequest struct {
	_        struct{} `cbor:",toarray"`
	Manifest []byte
	Grant    catalogue.Grant
}

// PullRequest has a keeper fetch a piece from another, so that it leaves its source once.
type PullRequest struct {
	_     struct{} `cbor:",toarray"`
	Piece PieceRef
	From  Contact
	Grant catalogue.Grant
}

// ChunkRef asks a keeper to store a chunk that the tree brings it.
type ChunkRef struct {
	_        struct{} `cbor:",toarray"`
	Run, Seq uint64
}

// RegisterRequest asks the origin to collect acks from the holders that an entry names.
type RegisterRequest struct {
	_     struct{} `cbor:",toarray"`
	Grant catalogue.Grant
	Entry catalogue.Entry
}

// RegisterReply has an Entry if the files are archived. Either way Holders says,
// for each shelf, whose acks counted.
type RegisterReply struct {
	_       struct{} `cbor:",toarray"`
	Entry   catalogue.Signed
	Holders [][]catalogue.Holder
}

// Ack is a keeper's signed statement that a shelf is synced to its disk. It holds the shelf's ID, the
// keeper's machine, and the signature.
type Ack []byte

// Ack signs an ack. The shelf must be durable.
func (e *Endpoint) Ack(id store.ID, machine placement.Machine) Ack {
	return sign.Ack.Sign(e.Key, e.Broadcast, append(id[:], machine[:]...))
}

// Open checks that the keeper signed the ack.
func (a Ack) Open(keeper, broadcast identity.Key) (id store.ID, machine placement.Machine, err error) {
	body, err := sign.Ack.Open(keeper, broadcast, a)
	if err != nil || len(body) != len(id)+len(machine) {
		return id, machine, sign.ErrForged
	}
	return store.ID(body), placement.Machine(body[len(id):]), nil
}
