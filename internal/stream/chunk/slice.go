package chunk

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

	"umbra/internal/base/unit"
)

// Pos is a slice's position in the broadcast. The high half is the epoch, as in the
// chunk's number; the low half counts the epoch's slices, with no holes but the leap that begins a bridge.
// Later slices compare greater, across runs too. Zero means none.
type Pos uint64

// FirstPos returns the position of an epoch's first slice.
func FirstPos(epoch uint32) Pos { return Pos(epoch) << 32 }

// Epoch returns the high half of p.
func (p Pos) Epoch() uint32 { return uint32(p >> 32) }

func (p Pos) String() string { return fmt.Sprintf("%d.%d", p.Epoch(), uint32(p)) }

// Marks are a slice's flags.
type Marks uint8

// A slice without a payload is a tick: the origin signs one whenever it has had
// nothing to send for a moment, so a healthy tree always makes progress.
const (
	Last  Marks = 1 << iota // ends its chunk, and carries the chunk's signature
	Idle                    // the source is silent
	Ended                   // the operator ended the broadcast
	Notes                   // it lies between two chunks, and its payload is what the operator tells the audience
)

// The other four marks count, in doubtSteps, how much older than its date the slice's chunk may be. The most is over what passes for live.
const (
	doubtShift, mostDoubt = 4, 15
	doubtStep             = 600 * time.Millisecond
)

// MarkDoubt returns the marks of a chunk that may be that much older than its date.
func MarkDoubt(d time.Duration) Marks { return Marks(min(d/doubtStep, mostDoubt)) << doubtShift }

// Doubt returns how much older than its date the slice's chunk may be.
func (m Marks) Doubt() time.Duration { return time.Duration(m>>doubtShift) * doubtStep }

// Sizes of a slice's parts, in bytes.
const (
	headerSize = 1 + 8 + 8 + 8 + 2 + 8 + 2
	// Overhead is what every slice carries beside its payload.
	Overhead = headerSize + ed25519.SignatureSize
	// TrailerSize is what a Last slice carries on top of that: the chunk's time, flags, signature and counts, and
	// the length of its link. The link itself comes just before that length, and is not counted here.
	TrailerSize = 8 + 1 + ed25519.SignatureSize + countsSize + 1
	// ProofSize is the size of a Proof.
	ProofSize = Overhead + sha256.Size
)

// rateStep is the unit of the declared rate in a slice's header.
const rateStep = 10 * unit.Kbps

// MaxRate is the highest stream rate that an origin can declare.
const MaxRate = 50 * unit.Mbps

// SliceHeader is the fixed part of a slice.
type SliceHeader struct {
	Marks Marks
	Pos   Pos
	Run   uint64
	Seq   uint64       // the chunk that it is part of; between chunks, the next one
	Index uint16       // slices since the chunk's first; zero between chunks
	Time  unit.Instant // when it was signed, on the origin's clock
	Rate  unit.Rate    // the stream's declared rate
	// EndedFor is for how long, at least, the end that an Ended slice tells of has stood. It is a floating-point number of endSteps.
	EndedFor uint16
	// Bridge says that the slice is part of a bridge.
	Bridge bool
}

// bridgeBit carries Bridge beside the rate, which never reaches it.
const bridgeBit = 1 << 15

const (
	// namesEnd is the bit which says that EndedFor travels in the place of an Index of zero. No chunk has that many slices.
	namesEnd = 1 << 15
	// EndedFor is exact to an endStep, or to one part in 2,048, for a week.
	endStep     = 10 * time.Millisecond
	endMantissa = 11 // bits
)

// NameEnd has an Ended slice name the version of its end, as closely as EndedFor can.
func (h *SliceHeader) NameEnd(version unit.Instant) {
	steps := uint64(max(h.Time.Sub(version)/endStep, 0))
	shift := uint64(max(0, bits.Len64(steps)-endMantissa-1))
	h.EndedFor = uint16(min(shift<<endMantissa+steps>>shift, namesEnd-1))
}

// EndedBy returns the latest version that the end of an Ended slice can have. Any reopening with a later one has taken that end back.
func (h *SliceHeader) EndedBy() unit.Instant {
	shift := max(0, int(h.EndedFor>>endMantissa)-1)
	steps := (int64(h.EndedFor) - int64(shift)<<endMantissa) << shift
	return h.Time.Add(-time.Duration(steps) * endStep)
}

// Slice is a verified part of a chunk. It is immutable and may be shared.
type Slice struct {
	SliceHeader
	// Raw is the slice as it travels: header, payload, trailer if Last, signature.
	Raw []byte
	// IsHollow says that Raw is only the slice's Proof.
	IsHollow bool
}

// ChunkStart returns the position of the first slice of the chunk.
func (h *SliceHeader) ChunkStart() Pos { return h.Pos - Pos(h.Index) }

// Payload returns the slice's share of the chunk's bytes.
func (s *Slice) Payload() []byte {
	body := bodyOf(s.Raw)
	if s.Marks&Last != 0 {
		return body[:len(body)-trailerLength(body)]
	}
	return body
}

// trailerLength takes the body of a Last slice.
func trailerLength(body []byte) int {
	if len(body) == 0 {
		return TrailerSize
	}
	return TrailerSize + int(body[len(body)-1])
}

// ChunkTime returns the Time of the chunk that a Last slice ends.
func (s *Slice) ChunkTime() unit.Instant {
	return unit.Instant(binary.BigEndian.Uint64(bodyOf(s.Raw)[len(s.Payload()):]))
}

// Proof is enough of a slice to check that the origin signed its header, without the payload.
type Proof [ProofSize]byte

// Proof returns the slice's header, the hash of its body and its signature.
func (s *Slice) Proof() Proof {
	if s.IsHollow {
		return Proof(s.Raw)
	}
	return proofOf(s.Raw)
}

func proofOf(raw []byte) (p Proof) {
	sum := sha256.Sum256(bodyOf(raw))
	copy(p[:], raw[:headerSize])
	copy(p[headerSize:], sum[:])
	copy(p[headerSize+sha256.Size:], raw[len(raw)-ed25519.SignatureSize:])
	return p
}

// Epoch returns the epoch that the proof claims. Only Open shows that it is true.
func (p *Proof) Epoch() uint32 { return EpochOf(parseHeader(p[:]).Seq) }

// SaysEnded reports whether the slice says that the broadcast has ended. It does not check the signature.
func (p *Proof) SaysEnded() bool { return parseHeader(p[:]).Marks&Ended != 0 }

// Rate returns the stream's rate, as the slice states it. It does not check the signature.
func (p *Proof) Rate() unit.Rate { return parseHeader(p[:]).Rate }

func (p *Proof) signed() []byte { return p[:headerSize+sha256.Size] }

func bodyOf(raw []byte) []byte { return raw[headerSize : len(raw)-ed25519.SignatureSize] }

func (h *SliceHeader) appendTo(b []byte) []byte {
	b = append(b, byte(h.Marks))
	b = binary.BigEndian.AppendUint64(b, uint64(h.Pos))
	b = binary.BigEndian.AppendUint64(b, h.Run)
	b = binary.BigEndian.AppendUint64(b, h.Seq)
	index := h.Index
	if h.Marks&Ended != 0 && index == 0 {
		index = namesEnd | h.EndedFor
	}
	b = binary.BigEndian.AppendUint16(b, index)
	b = binary.BigEndian.AppendUint64(b, uint64(h.Time))
	rate := uint16((h.Rate + rateStep - 1) / rateStep)
	if h.Bridge {
		rate |= bridgeBit
	}
	return binary.BigEndian.AppendUint16(b, rate)
}

// ClaimedPos returns the position that the start of a slice gives, unverified, or zero if it is too short.
func ClaimedPos(start []byte) Pos {
	if len(start) < headerSize {
		return 0
	}
	return parseHeader(start).Pos
}

func parseHeader(b []byte) SliceHeader {
	h := SliceHeader{
		Marks: Marks(b[0]),
		Pos:   Pos(binary.BigEndian.Uint64(b[1:])),
		Run:   binary.BigEndian.Uint64(b[9:]),
		Seq:   binary.BigEndian.Uint64(b[17:]),
		Index: binary.BigEndian.Uint16(b[25:]),
		Time:  unit.Instant(binary.BigEndian.Uint64(b[27:])),
		Rate:  unit.Rate(binary.BigEndian.Uint16(b[35:])&^bridgeBit) * rateStep,
	}
	h.Bridge = binary.BigEndian.Uint16(b[35:])&bridgeBit != 0
	if h.Marks&Ended != 0 && h.Index&namesEnd != 0 {
		h.EndedFor, h.Index = h.Index&^namesEnd, 0
	}
	return h
}
