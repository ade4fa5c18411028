package elementary

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// MaxPictureBytes bounds one picture.
	MaxPictureBytes = 8 << 20
	// unitOverhead is what each NAL unit counts toward MaxPictureBytes besides its own bytes.
	unitOverhead = 32
	// headBytes is enough of a slice to hold the number of its first macroblock.
	headBytes = 8
)

var (
	startCode = []byte{0, 0, 1}

	errTooLarge    = fmt.Errorf("it is larger than %d MB", MaxPictureBytes>>20)
	errNoBeginning = errors.New("its first part is missing")
	errLatePart    = errors.New("a part of it came too late")
)

// Pictures gathers H.264 into access units. Give it either a byte stream (Write) or whole NAL units
// (AddUnits). A picture is known to be whole only when the next begins, or on Flush.
type Pictures struct {
	// Picture takes a whole picture, and may keep the units.
	Picture func(stamp Stamp, units [][]byte)
	// Damaged is told of a picture that was left out or spoilt.
	Damaged func(why error)

	stamps stamps
	at     int64 // bytes written, or calls of AddUnits

	// The picture being gathered. Units after the first `own` may turn out to belong to the next.
	units     [][]byte
	size, own int
	began     int64 // where the picture takes its stamp from
	nextBegan int64 // the same for units[own:]
	firstMB   int64 // of its first slice
	lastMB    int64 // the first macroblock of its last slice

	// The byte stream's unfinished NAL unit.
	unit     []byte
	inUnit   bool  // false: unit holds bytes that precede a start code
	unitAt   int64 // of its start code
	examined bool  // its head has been looked at
	flushed  bool  // nothing has begun since a Flush

	aligned, split bool // some picture began where a packet did; some picture did not, or spanned packets
	packetAt       int64
}

// WholePackets reports whether the container has so far put exactly one picture in each packet,
// so that the end of a packet is very likely the end of a picture.
func (p *Pictures) WholePackets() bool { return p.aligned && !p.split }

// BeginPacket notes that the bytes written next start a packet of the container.
func (p *Pictures) BeginPacket(stamp Stamp) {
	if p.own > 0 && p.packetAt > p.began {
		p.split = true
	}
	p.packetAt = p.at
	p.stamps.add(p.at, stamp)
}

// Write takes the next bytes of a stream in which start codes part the NAL units (Annex B).
func (p *Pictures) Write(data []byte) {
	from := max(0, len(p.unit)-len(startCode)+1)
	p.unit = append(p.unit, data...)
	p.at += int64(len(data))
	for rest := p.unit; ; from = 0 {
		i := bytes.Index(rest[from:], startCode)
		if i < 0 {
			if len(rest) < len(p.unit) {
				p.unit = append(p.unit[:0], rest...)
			}
			break
		}
		end := from + i
		p.endUnit(rest[:end])
		p.inUnit, p.flushed, p.unitAt = true, false, p.at-int64(len(rest)-end)
		if end > 0 && rest[end-1] == 0 { // a start code of four bytes
			p.unitAt--
		}
		rest = rest[end+len(startCode):]
	}
	switch {
	case !p.inUnit && len(p.unit) > len(startCode):
		stray := len(p.unit) - len(startCode)
		p.endUnit(p.unit[:stray])
		p.unit = append(p.unit[:0], p.unit[stray:]...)
	case p.size+len(p.unit) > MaxPictureBytes:
		p.Discard()
		p.Damaged(errTooLarge)
	case p.inUnit && !p.examined:
		p.examined = p.examine(p.unit, p.unitAt)
	}
}

func (p *Pictures) endUnit(unit []byte) {
	switch unit = bytes.TrimRight(unit, "\x00"); {
	case len(unit) == 0:
	case p.inUnit:
		if !p.examined {
			p.examine(unit, p.unitAt)
		}
		p.keep(bytes.Clone(unit))
	case p.flushed:
		p.flushed, p.split = false, true
		p.Damaged(errLatePart)
	}
	p.examined = false
}

// AddUnits takes the whole NAL units of one packet. A picture has the stamp of its first slice.
func (p *Pictures) AddUnits(stamp Stamp, units [][]byte) {
	p.at++
	p.packetAt = p.at
	p.stamps.add(p.at, stamp)
	for _, unit := range units {
		hadSlice := p.own > 0
		if p.examine(unit, p.at); IsSlice(unit) {
			if p.lastMB == p.firstMB {
				p.began = p.at
			}
			p.split = p.split || p.began != p.at || !hadSlice && p.firstMB > 0
		}
		p.keep(unit)
	}
	if p.WholePackets() {
		p.emit()
	}
}

// examine ends the picture if the NAL unit that starts with head begins another. It returns false
// if it needs more of the unit to tell.
func (p *Pictures) examine(head []byte, at int64) bool {
	if len(head) == 0 {
		return false
	}
	var mb int64
	if IsSlice(head) {
		pos := 8
		n, err := bits.ReadGolombUnsigned(head[:min(len(head), headBytes)], &pos)
		if err != nil {
			return false
		}
		mb = int64(n)
	}
	if len(p.units) == p.own {
		p.nextBegan = at
	}
	if p.own > 0 && (TypeOf(head) == h264.NALUTypeAccessUnitDelimiter || IsSlice(head) && mb <= p.lastMB) {
		whole := p.nextBegan == p.packetAt || at == p.packetAt
		p.aligned, p.split = p.aligned || whole, p.split || !whole
		p.emit()
	}
	if IsSlice(head) {
		if p.own == 0 {
			p.began, p.firstMB = p.nextBegan, mb
		}
		p.lastMB, p.own = mb, len(p.units)+1
	}
	return true
}

func (p *Pictures) keep(unit []byte) {
	p.units = append(p.units, unit)
	if p.own > 0 && p.own == len(p.units)-1 && !mayBeginPicture(TypeOf(unit)) {
		p.own++
	}
	if p.size += len(unit) + unitOverhead; p.size > MaxPictureBytes {
		p.units, p.size, p.own = nil, 0, 0
		p.Damaged(errTooLarge)
	}
}

// emit hands over the picture, if there is one, and keeps the units that follow it.
func (p *Pictures) emit() {
	if p.own == 0 {
		return
	}
	units := p.units[:p.own:p.own]
	p.units, p.own, p.size = p.units[p.own:], 0, 0
	if stamp := p.stamps.take(p.began); p.firstMB > 0 {
		p.Damaged(errNoBeginning)
	} else {
		p.Picture(stamp, units)
	}
}

// Flush hands over the last picture, which the caller takes to be whole.
func (p *Pictures) Flush() {
	p.endUnit(p.unit)
	p.unit, p.flushed, p.inUnit = p.unit[:0], p.flushed || p.inUnit, false
	p.emit()
}

// Discard drops the unfinished picture, as after a loss. Reading resumes at the next start code.
func (p *Pictures) Discard() {
	if p.own > 0 && len(p.units) > p.own && p.firstMB == 0 && p.WholePackets() && p.nextBegan == p.packetAt {
		p.emit() // the loss is in the picture after it
	}
	p.units, p.size, p.own, p.stamps.waiting = nil, 0, 0, nil
	p.unit, p.inUnit, p.examined, p.flushed = p.unit[:0], false, false, false
}

// SplitAnnexB returns the NAL units of a whole buffer in which start codes part them. The first
// unit needs no start code.
func SplitAnnexB(data []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(data, startCode) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// TypeOf returns the type of a NAL unit, which must not be empty.
func TypeOf(unit []byte) h264.NALUType { return h264.NALUType(unit[0] & 0x1f) }

// IsSlice reports whether the NAL unit starts with a slice header.
func IsSlice(unit []byte) bool {
	kind := TypeOf(unit)
	return kind == h264.NALUTypeNonIDR || kind == h264.NALUTypeDataPartitionA || kind == h264.NALUTypeIDR
}

// mayBeginPicture lists the units that can come before a picture's first slice (H.264, 7.4.1.2.3).
func mayBeginPicture(kind h264.NALUType) bool {
	return kind >= h264.NALUTypeSEI && kind <= h264.NALUTypeAccessUnitDelimiter ||
		kind >= h264.NALUTypeSPSExtension && kind <= h264.NALUTypeReserved18
}
