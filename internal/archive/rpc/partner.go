package rpc

import (
	"umbra/internal/archive/catalogue"
	"umbra/internal/net/identity"
)

// MaxReported is the most ranges of chunks, telescopes or trusted keepers that a Report names.
const MaxReported = 64

// Confer swaps the reports of a broadcast's two origins. Only they may call it, and both answer, whichever acts.
var Confer = Method[Report, Report]{66, 16 * smallMessage, 16 * smallMessage, 4, shortTimeout, 0}

// AskAssurance is for an origin that doubts its own disk. It names its run.
var AskAssurance = Method[catalogue.RunID, Assurance]{102, smallMessage, smallMessage, 2, shortTimeout, 0}

// Assurance says how far an origin can answer for the time before a run of the other one.
type Assurance struct {
	// Vouched says that the operator has vouched for it since that run began.
	Vouched bool
	// KnewKeepers says that it knew three hosts before it met that run.
	KnewKeepers bool
}

// Report is what an origin knows of the archive that no keeper can tell the other origin.
type Report struct {
	_   struct{} `cbor:",toarray"`
	Run catalogue.RunID
	// LostDisk says that it began on an empty disk or a restored one, and Recovering that it may still lack a revocation.
	LostDisk, Recovering bool
	// Unchecked says that its disk may be a snapshot, and nobody has confirmed yet that it lacks no revocation.
	Unchecked bool
	// Unwitnessed says that it is Unchecked, and its disk knew too few keepers to ask.
	Unwitnessed bool
	// HasOwnHistory says that it is known to have all that it ever archived or decided.
	HasOwnHistory bool
	// Sole says that it has never known of another origin than the one that it reports to.
	Sole bool
	// Read is the other origin's run, once it has read that one's whole catalogue.
	Read catalogue.RunID
	// Unarchived has the chunks that it signed itself and owes the archive.
	Unarchived Unarchived
	Besides    Besides
	// LossesUnknown counts the times for which it cannot say how much it lost, and OthersUnknown those that the other origin has ever reported.
	LossesUnknown, OthersUnknown int64
	// Telescopes names those for which it knows of a station.
	Telescopes []string
	// Trusted are the keepers that its operator has named.
	Trusted []identity.Key
}

// Unarchived is the chunks that an origin has not archived.
type Unarchived struct {
	_       struct{} `cbor:",toarray"`
	Waiting []ChunkRange
	Unnamed int64 // wait too, beyond the ranges that fit
	Missing
}

// Besides counts the other chunks that the archive lacks, and that only this origin knows of.
type Besides struct {
	// Missing went with the other origin's lost disks.
	Missing
	// SetAside are on its disk. It has signed them, and takes them to be from off air.
	SetAside int64 `cbor:",omitempty"`
}

// Missing counts chunks that will not be archived.
type Missing struct{ Lost, Dropped int64 }

// ChunkRange is the chunks of one run of the stream from First to Last.
type ChunkRange struct {
	_           struct{} `cbor:",toarray"`
	Run         uint64
	First, Last uint64
}

// Overlaps reports whether two ranges share a chunk.
func (r ChunkRange) Overlaps(other ChunkRange) bool {
	return r.Run == other.Run && r.First <= other.Last && other.First <= r.Last
}
