package rpc

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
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
	Brief  bool // the page should have about BriefBytes
}

// BriefBytes arrive in little more time than an empty page, so a keeper that leaves entries out cannot outrun the others by it.
const BriefBytes = 16 << 10

// SearchReply is one page of entries.
type SearchReply struct {
	_         struct{} `cbor:",toarray"`
	Entries   []catalogue.Signed
	Reached   catalogue.Heads // the From of the next page
	More      bool
	SyncState SyncState
}

// ListReply is a page of files. A query that asks for none gets the SyncState instead.
type ListReply struct {
	_         struct{} `cbor:",toarray"`
	Page      catalogue.Page
	Digest    catalogue.PageDigest // in place of the page, if the query asks for that
	Heads     catalogue.Heads
	Records   int   // how many of those entries are records
	Files     int64 // how many files and records they have
	SyncState SyncState
}

// SyncState is what a peer says about its own catalogue. Only the signed checkpoints and the origin's Current
// prove what a list is complete for. The other fields help a client to decide whom else to ask.
type SyncState struct {
	_           struct{}                     `cbor:",toarray"`
	Checkpoints []catalogue.SignedCheckpoint // those that the caller lacks
	Informed    bool                         // it has heard from another peer since it started
	Quiet       bool                         // gossip has brought it nothing new for a while
	Current     bool                         // it knows of all that has been archived; only the origin's word counts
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
	// Roster is a keeper's own. It is sent if the last request's entries were not taken without it.
	Roster []News
}

// PieceRef names a piece.
type PieceRef struct {
	_     struct{} `cbor:",toarray"`
	Shelf store.ID
	Index int
	// From, in a request for the piece, is how many of its bytes the caller has from an earlier call.
	From int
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
	Warrant  *Warrant // nil from a keeper that has none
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
	// Place is from an earlier reply. A request without one needs only the entry's telescope, Added and Follows.
	Place catalogue.Stamp
	// Revert lets bytes that a later version has replaced become the newest again.
	Revert bool
}

// FullReport gives the size of a shelf that a station cannot place.
type FullReport struct {
	_     struct{} `cbor:",toarray"`
	Grant catalogue.Grant
	Size  int64
}

// RegisterReply has an Entry if the files are archived. Either way Holders says,
// for each shelf, whose acks counted.
type RegisterReply struct {
	_       struct{} `cbor:",toarray"`
	Entry   catalogue.Signed
	Holders [][]catalogue.Holder
	// Withdrawn are the places of the files that the operator has taken off the lists. With no Entry, the other files must be sent without them.
	Withdrawn []int
	// Replaced are the places of the files that would undo a correction. Nothing was signed, and the other files must be sent without them.
	Replaced []int
	// NeedsTrusted says that each shelf must be on a keeper that the operator trusts. With no Entry, one is not, and Trusted are those of them that are up.
	NeedsTrusted bool
	Trusted      []*placement.Keeper
	// Place, if set, says that nothing was signed, and that the request is to be sent again with it.
	Place catalogue.Stamp
}

// AckTicks is how long an ack binds its keeper while no entry lists the shelf. The origin signs an entry only on acks
// that it asked for less than SignTicks ago, which leaves time for the signing.
const AckTicks, SignTicks = 20, 15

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

// PollReply is what a keeper itself says about a shelf.
type PollReply struct {
	_       struct{} `cbor:",toarray"`
	Held    bool
	Stage   uint8          // of its own work on the shelf: a placement.RepairStage
	Holders []identity.Key // the present keepers that it counts, even if it has no copy
	Halves  []HalfAt       // and those that it counts on for halves
}

// HalfAt says who has a half.
type HalfAt struct {
	_      struct{} `cbor:",toarray"`
	Keeper identity.Key
	Kind   store.HalfKind
}

// FullChallenge asks for a store.Proof of each piece of a shelf.
type FullChallenge struct {
	_     struct{} `cbor:",toarray"`
	Shelf store.ID
	Nonce [16]byte
	// Half, if set, asks for the pieces of that half instead, which is all that
	// a keeper of the half can check. A whole copy can answer, and so can the same half.
	Half *store.HalfKind
}

// FullProof comes from a keeper that has just found its copy sound, and is not giving it up.
type FullProof struct {
	_      struct{} `cbor:",toarray"`
	Whole  bool     // it has the whole shelf, and not only the half
	Listed bool     // it has the shelf's entry
	Pieces [][sha256.Size]byte
}

// InviteReply is the answer of a keeper that has room for the copy, or has the copy.
type InviteReply struct {
	_    struct{} `cbor:",toarray"`
	Held bool
}

// RecentChunk is a chunk's header with the origin's signature, and the shelf that its bytes make.
type RecentChunk struct {
	chunk.Header
	Sig   [ed25519.SignatureSize]byte
	Shelf store.ID
}

// Ref names the chunk.
func (c RecentChunk) Ref() ChunkRef { return ChunkRef{Run: c.Run, Seq: c.Seq} }

// Compare orders chunks by run and number.
func (r ChunkRef) Compare(other ChunkRef) int {
	return cmp.Or(cmp.Compare(r.Run, other.Run), cmp.Compare(r.Seq, other.Seq))
}

// WholeChunk is a chunk with its bytes.
type WholeChunk struct {
	_     struct{} `cbor:",toarray"`
	Chunk RecentChunk
	Data  []byte
}

// Summons is Urgent if nothing can be archived from the tree without this keeper.
type Summons struct {
	_      struct{} `cbor:",toarray"`
	Urgent bool
}
