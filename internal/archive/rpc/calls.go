package rpc

import (
	"crypto/sha256"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/stream/chunk"
)

const (
	// PageBytes is about how much of a catalogue or a roster one message carries.
	PageBytes = 256 << 10
	// MaxExtraBytes is the most of entries that a query carries.
	MaxExtraBytes = catalogue.MaxSignedBytes + PageBytes
	// MaxShelves is the most that one request names.
	MaxShelves = 4096

	// MaxPolled is the most holders that a poll asks, or that a reply names.
	MaxPolled = 32
	// MaxRecent is the most chunks that one reply names.
	MaxRecent = 128
	// MaxSmall and SmallBytes bound a call of GetSmall.
	MaxSmall, SmallBytes = 512, 256 << 10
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
	rosterLimit  = PageBytes + 2*MaxRecordBytes
	newsLimit    = rosterLimit + maxDigestBytes + headsBytes + 64<<10
	shortTimeout = 10 * time.Second
	longTimeout  = 40 * time.Second
)

// The protocol. Each row gives the method's number, the largest request and
// reply, the calls served at once, the wait for a reply, and 1 for bulk.
var (
	// Keepers and the origin answer these, for anybody.
	Gossip = Method[GossipRequest, GossipReply]{1, newsLimit, newsLimit, 8, shortTimeout, 0}
	Search = Method[SearchRequest, SearchReply]{2, 1<<20 + 2*headsBytes, pageLimit, 4, 2 * shortTimeout, 0}
	List   = Method[catalogue.Query, ListReply]{70, 1<<20 + MaxExtraBytes, pageLimit + 64<<10, 4, 2 * shortTimeout, 0}
	Locate = Method[LocateRequest, LocateReply]{3, MaxShelves*9 + smallMessage, 2 << 20, 8, shortTimeout, 0}
	// Gossiping asks for how long a peer has been exchanging news with others, without a break.
	Gossiping = Method[None, time.Duration]{68, smallMessage, smallMessage, 4, shortTimeout, 0}
	// Probe has a stranger call the asker: at the given port of its address, or at the one that it asks from if that is zero.
	Probe = Method[uint16, ProbeReply]{4, smallMessage, smallMessage, 4, 2 * shortTimeout, 0}

	// Keepers answer these, for anybody.
	Replicate = Method[ReplicateRequest, uint32]{5, pageLimit + rosterLimit, smallMessage, 16, 2 * shortTimeout, 0}
	Manifest  = Method[store.ID, []byte]{6, smallMessage, store.MaxManifestBytes + smallMessage, 16, shortTimeout, 0}
	Get       = Method[PieceRef, PieceStream]{7, smallMessage, pieceFrameBytes, 16, longTimeout, 1}
	Prove     = Method[Challenge, [32]byte]{8, smallMessage, smallMessage, 4, shortTimeout, 0}
	Held      = Method[[]store.ID, HeldReply]{9, MaxShelves*34 + smallMessage, MaxShelves + smallMessage, 4, shortTimeout, 0}
	Scrub     = Method[store.ID, None]{10, smallMessage, smallMessage, 1, 3 * longTimeout, 0}

	// GetSmall names up to MaxSmall chunks of the show. The reply has the small picture of the first that the peer has, up
	// to about SmallBytes, as archived.PackSmall writes it, and nil for the others. The origin answers it too.
	GetSmall = Method[[]ChunkRef, [][]byte]{110, MaxSmall*20 + smallMessage, SmallBytes + chunk.MaxSize + 8*MaxSmall + smallMessage, 4, shortTimeout, 1}
	// AskAsPage has a keeper give its "list" or its "headings", as it does for a browser.
	AskAsPage = Method[string, []byte]{111, smallMessage, chunk.MaxSize, 2, longTimeout, 1}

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

	// Restore has a keeper make a whole copy of a listed shelf from its halves, when a keeper of one asks.
	Restore = Method[store.ID, None]{31, smallMessage, smallMessage, 1, 15 * time.Minute, 0}

	// PollHolder asks a keeper about a shelf that the caller is about to repair.
	PollHolder = Method[store.ID, PollReply]{20, smallMessage, MaxPolled*(34+36) + smallMessage, 16, shortTimeout, 0}

	// RefreshRecord sends a keeper one of its own records. It answers with its current one.
	RefreshRecord = Method[[]byte, []byte]{22, MaxRecordBytes + smallMessage, MaxRecordBytes + smallMessage, 2, shortTimeout, 0}

	// Invite asks a keeper to take an extra copy of a listed shelf that is in
	// demand. If it agrees, it accepts a Begin however many copies there are.
	Invite = Method[store.ID, InviteReply]{41, smallMessage, smallMessage, 8, shortTimeout, 0}

	// ProveAll has a keeper read its whole copy of a shelf and prove every piece.
	// The caller may delete its own copy on the strength of the answer.
	ProveAll = Method[FullChallenge, FullProof]{47, smallMessage, store.MaxBytes/store.PieceBytes*(sha256.Size+2) + smallMessage, 8, longTimeout, 0}

	// Keepers answer these for the origin. ListRecent names the chunks that a keeper has and its catalogue
	// does not list: up to MaxRecent, in order, after the one given. GetRecent gives the bytes of one.
	// HoldChunk is KeepChunk for a chunk that the tree did not bring.
	Acknowledge = Method[[]store.ID, []Ack]{15, MaxShelves*34 + smallMessage, MaxShelves * 128, 8, shortTimeout, 0}
	KeepChunk   = Method[ChunkRef, Ack]{16, smallMessage, smallMessage, 16, shortTimeout, 0}
	ListRecent  = Method[ChunkRef, []RecentChunk]{60, smallMessage, MaxRecent * smallMessage / 2, 2, shortTimeout, 0}
	GetRecent   = Method[ChunkRef, []byte]{61, smallMessage, chunk.MaxSize + smallMessage, 1, longTimeout, 1}
	HoldChunk   = Method[WholeChunk, None]{62, chunk.MaxSize + smallMessage, smallMessage, 1, longTimeout, 1}
	// Vouch names an entry that the keeper has taken. The reply has the numbers of the shelves which the entry
	// names it for, and which it lacks.
	Vouch = Method[catalogue.Position, []int]{65, smallMessage, catalogue.MaxShelves*3 + smallMessage, 64, shortTimeout, 0}
	// Summon asks a keeper to take the live stream. The reply says whether its owner's limits allow that.
	Summon = Method[Summons, bool]{64, smallMessage, smallMessage, 2, shortTimeout, 0}

	// The origin answers these for stations. CheckGrant fails if the caller's grant has been revoked,
	// and otherwise names the origin's run.
	CheckGrant = Method[catalogue.Grant, catalogue.RunID]{18, smallMessage, smallMessage, 8, shortTimeout, 0}
	// ReportFull says that too few keepers would take a shelf, so that the operator is warned.
	ReportFull = Method[FullReport, None]{63, smallMessage, smallMessage, 8, shortTimeout, 0}
	Register   = Method[RegisterRequest, RegisterReply]{17, pageLimit, 2 * pageLimit, 64, 5 * time.Minute, 0}
	// RegisterForOther is Register for an origin that stands by.
	RegisterForOther = Method[catalogue.Entry, RegisterReply]{120, pageLimit, 2 * pageLimit, 8, time.Minute, 0}

	// Confirm asks the origin for the end of all that has been archived until now. One of two origins must first ask
	// others, and the request says for how long it may, up to MaxConfirmPatience.
	Confirm = Method[time.Duration, ConfirmReply]{75, smallMessage, headsBytes + smallMessage, 64, MaxConfirmPatience + shortTimeout/2, 0}
)

// MaxConfirmPatience lets an origin read about 70 keepers.
const MaxConfirmPatience = 15 * time.Second

// ConfirmReply has no heads if the origin cannot tell.
type ConfirmReply struct {
	_       struct{} `cbor:",toarray"`
	Current bool
	Heads   catalogue.Heads
	// Uninformed says that peers are silent which may have items that this origin lacks. Its list is then worth no more than a keeper's.
	Uninformed bool
}
