// Package sent names the seconds that `umbra send` records, and what can become of them.
//
// The sender alone cuts its stream into seconds. Every chunk that an origin makes from that stream is one
// such second, or the start of one, and carries its ID. So chunks with one ID are twins, and the longest has all the others' pictures.
package sent

import (
	"time"

	"umbra/internal/base/unit"
)

// ID names one second at both origins, for good. The zero ID is that of a chunk from no sender.
type ID struct {
	// Tape is drawn at random at each start of a sender, and is never zero.
	Tape uint64
	// Number counts the tape's seconds from 1.
	Number uint32
}

// IsZero reports whether the ID names no second.
func (id ID) IsZero() bool { return id.Tape == 0 }

// Follows reports whether this is the very next second after another.
func (id ID) Follows(last ID) bool { return id.Tape == last.Tape && id.Number == last.Number+1 }

// Second describes one that is whole.
type Second struct {
	ID
	// Telescope is the name of the input whose key the sender has shown. That of the stream key is empty.
	Telescope string
	// Made is the date of its first picture, on the clock of the computer that holds this value.
	Made time.Time
	// Span is the time from its first picture to its last, and Lead is how long before Made its sound begins.
	Span, Lead time.Duration
	// Pictures is its media.Pictures.Count. A chunk with its ID and fewer pictures is only its start.
	Pictures uint8
	// Print is its media.Pictures.Print. Only that tells it from its start if it has more pictures than can be counted.
	Print uint32
	// Late is how long after Made its first picture came to the sender, and Took is how long after that its last one came.
	Late, Took time.Duration
	// Delay says whether Made or that arrival is when the pictures were taken.
	Delay Delay
	// Undated says that Made may be wrong by any amount, since its clock was never compared with the broadcast's.
	Undated bool
	// Accepted says that its sender's user wants it judged by that date all the same.
	Accepted bool
	// Former is zero unless Made is by a clock that the broadcast has since left.
	Former FormerClock
}

// FormerClock names such a clock by its chunk.Header.Run. The present one is Step ahead of it. Step is zero if the sender could not measure it.
type FormerClock struct {
	Run  uint64        `cbor:"1,keyasint,omitempty"`
	Step time.Duration `cbor:"2,keyasint,omitempty"`
	// Differs says that it could not, and that its own computer's time shows a step. Either that time or the broadcast's was set.
	Differs bool `cbor:"3,keyasint,omitempty"`
}

// A Delay says why a second comes later than its date.
type Delay uint8

// The numbers are part of the sender's protocol, and of its files.
const (
	// InTransit says that it was held up on its way, or not at all. Its date is true.
	InTransit Delay = iota
	// AtSource says that the source's clock has lost the time. It and the unexplained seconds before it came as soon as they left the source.
	AtSource
	// Unexplained says that it is too soon to tell which.
	Unexplained
)

// Fate is what an origin says of a second. The sender keeps the second, and asks again, until the answer is Archived or Unwanted.
type Fate uint8

// The numbers are part of the sender's protocol.
const (
	// Unknown says that this origin cannot tell now, as when it stands by or is still recovering its catalogue.
	Unknown Fate = iota
	// Wanted asks for the second's bytes.
	Wanted
	// Held says that this origin has all of it, and the keepers have yet to acknowledge it.
	Held
	// Archived says that the catalogue has a chunk with its ID and at least its pictures.
	Archived
	// Unwanted says that it was made off air, or while the operator had chosen another telescope.
	Unwanted
	// Unconfirmed says that this origin does not want it, and lacks the other origin's decisions from that time.
	Unconfirmed
	// Doubtful says that it is wanted or not, depending on when it was really made, which nobody knows.
	Doubtful
	// Closed says that it would be wanted, but the archive has been closed and takes no more.
	Closed
)

// Archive is an origin's way into the archive for seconds that viewers did not get. It is safe for concurrent use.
type Archive interface {
	// Fates returns the fate of each second. They are of one telescope, oldest first.
	Fates([]Second) []Fate
	// AddLate takes the chunk of a second that was Wanted, with the sender's timestamps. Adding one twice does no harm.
	AddLate(s Second, chunk []byte) error
}

// A Part is what one run of a sender has recorded into one data folder, up to some time on its tape's clock.
type Part struct {
	_    struct{} `cbor:",toarray"`
	Tape uint64
	// Card is that folder's id, or zero if it has none.
	Card  uint64
	Until unit.Instant
	// Elsewhere says that seconds are still owed there. Otherwise the sender that names the part has all that is left of it.
	Elsewhere bool
}
