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
	// MaxDigestBytes is the digest of a full roster.
	MaxDigestBytes = MaxKeepers * DigestLineBytes

	tiny       = 1 << 10
	headsBytes = catalogue.MaxRuns*16 + 2*catalogue.CheckpointBytes
	pageLimit  = PageBytes + catalogue.MaxSignedBytes + headsBytes + 32<<10
	newsLimit  = PageBytes + 2*MaxRecordBytes + MaxDigestBytes + headsBytes + 64<<10
	prompt     = 10 * time.Second
	patient    = 40 * time.Second
)

// The protocol. Each row gives the method's number, the largest request and
// reply, the calls served at once, the wait for a reply, and 1 for bulk.
var (
	// Keepers and the origin answer these, for anybody.
	Gossip = Method[Gossiping, Gossiped]{1, newsLimit, newsLimit, 8, prompt, 0}
	Search = Method[Searching, Found]{2, 1<<20 + 2*headsBytes, pageLimit, 4, 2 * prompt, 0}
	Locate = Method[Locating, Located]{3, MaxShelves*9 + tiny, 2 << 20, 8, prompt, 0}
	Probe  = Method[None, Probed]{4, tiny, tiny, 4, 2 * prompt, 0}

	// Keepers answer these, for anybody.
	Lodge    = Method[Lodging, uint32]{5, pageLimit, tiny, 16, 2 * prompt, 0}
	Manifest = Method[store.ID, []byte]{6, tiny, store.MaxManifestBytes + tiny, 16, prompt, 0}
	Get      = Method[PieceRef, Flow]{7, tiny, pieceFrameBytes, 16, patient, 1}
	Prove    = Method[Challenge, [32]byte]{8, tiny, tiny, 4, prompt, 0}
	Held     = Method[[]store.ID, Holding]{9, MaxShelves*34 + tiny, MaxShelves + tiny, 4, prompt, 0}
	Scrub    = Method[store.ID, None]{10, tiny, tiny, 1, 3 * patient, 0}

	// A shelf is stored by Begin, then Put or Pull for each piece, then Seal.
	Begin = Method[Beginning, []bool]{11, store.MaxManifestBytes + tiny, tiny, 8, prompt, 0}
	Put   = Method[Flow, None]{12, pieceFrameBytes, tiny, 16, patient, 1}
	Pull  = Method[Pulling, None]{13, tiny, tiny, 32, 2 * patient, 0}
	Seal  = Method[store.ID, None]{14, tiny, tiny, 16, 2 * patient, 0}

	// Supply is Get for a keeper that was told to Pull. It has its own slots and
	// a long queue, so that a crowd of fetchers cannot stop new copies.
	Supply = Method[PieceRef, Flow]{40, tiny, pieceFrameBytes, 16, patient, 1}

	// A keeper fetches a listed shelf and keeps a half of it, when another keeper asks.
	Halve = Method[store.HalfRef, None]{30, tiny, tiny, 4, 15 * time.Minute, 0}

	// Keepers answer these for the origin.
	Vouch     = Method[[]store.ID, []Ack]{15, MaxShelves*34 + tiny, MaxShelves * 128, 8, prompt, 0}
	KeepChunk = Method[ChunkRef, Ack]{16, tiny, tiny, 16, prompt, 0}

	// The origin answers this for stations.
	Register = Method[Registering, Registered]{17, pageLimit, 2 * pageLimit, 64, 5 * time.Minute, 0}
)

// None is an empty message.
type None struct {
	_ struct{} `cbor:",toarray"`
}

// Gossiping opens an exchange of rosters.
type Gossiping struct {
	_      struct{} `cbor:",toarray"`
	Record []byte   // the caller's own, if it is a keeper
	Digest []byte
	Known  catalogue.Serials
	// Checkpoints has the caller's own, if it is the origin.
	Checkpoints []catalogue.SignedCheckpoint
}

// Gossiped is what the caller lacked.
type Gossiped struct {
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

// Searching asks for the entries beyond From that have items which match.
type Searching struct {
	_      struct{} `cbor:",toarray"`
	From   catalogue.Heads
	Filter catalogue.Filter
	Known  catalogue.Serials
}

// Found is one page of entries.
type Found struct {
	_        struct{} `cbor:",toarray"`
	Entries  []catalogue.Signed
	Reached  catalogue.Heads // the From of the next page
	More     bool
	Standing Standing
}

// Standing is what a peer says about its own catalogue. Only the checkpoints
// say what a list is complete for. The rest tells a client whom else to ask.
type Standing struct {
	_           struct{}                     `cbor:",toarray"`
	Checkpoints []catalogue.SignedCheckpoint // those that the caller lacks
	Informed    bool                         // it has heard from another peer since it started
	Quiet       bool                         // gossip has brought it nothing new for a while
}

// Locating asks who holds some shelves, given in rising order.
type Locating struct {
	_       struct{} `cbor:",toarray"`
	Shelves []store.Short
	Sample  int // how many present keepers to name besides
}

// Located is hearsay: only asking a keeper shows what it has.
type Located struct {
	_       struct{} `cbor:",toarray"`
	Keepers []placement.Keeper
	Sampled int        // the first so many are the sample
	Holders [][]uint16 // for each shelf, places in Keepers
}

// Probed tells a keeper how a stranger sees it.
type Probed struct {
	_        struct{} `cbor:",toarray"`
	Observed netip.AddrPort
	Reached  bool
}

// Lodging gives entries of one run. The reply is how many of that run's the
// keeper now has durably.
type Lodging struct {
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

// Holding says which of the shelves asked about a keeper has.
type Holding struct {
	_       struct{} `cbor:",toarray"`
	Machine placement.Machine
	Shelves []bool
}

// Challenge asks for a shelf.Proof.
type Challenge struct {
	_     struct{} `cbor:",toarray"`
	Piece PieceRef
	Nonce [16]byte
}

// Beginning offers a shelf. A station shows its grant; a keeper in the roster
// needs none. The reply says which pieces are there.
type Beginning struct {
	_        struct{} `cbor:",toarray"`
	Manifest []byte
	Grant    catalogue.Grant
}

// Pulling has a keeper fetch a piece from another, so that it leaves its source once.
type Pulling struct {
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

// Registering asks the origin to collect acks from the holders that an entry names.
type Registering struct {
	_     struct{} `cbor:",toarray"`
	Grant catalogue.Grant
	Entry catalogue.Entry
}

// Registered has an Entry if the files are archived. Either way Holders says,
// for each shelf, whose acks counted.
type Registered struct {
	_       struct{} `cbor:",toarray"`
	Entry   catalogue.Signed
	Holders [][]catalogue.Holder
}

// Ack is a keeper's signed word that a shelf is synced to its disk: the
// shelf's ID, the keeper's machine, and the signature.
type Ack []byte

// Ack signs. The shelf must be durable.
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
