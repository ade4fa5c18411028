package timeshift

import (
	"encoding/binary"
	"errors"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// A second travels in parts, which a lane numbers, paces and repairs as it does slices:
//
//	any part:    zero(1) position(8) bytes
//	first bytes: picture(1) marks(1) size(4) length(2) signed header or entry, and then the chunk
const (
	partHead  = 1 + 8
	firstHead = 1 + 1 + 4 + 2
	partSize  = 6 * wire.FragmentSize
	// partCost is the rate on the wire, as a multiple of the video's own.
	partCost = 1.05
)

// marks are what a holder says of a second. The origin has not signed them.
type marks uint8

const (
	afterBreak marks = 1 << iota
	final            // its verdict is onAir, so the receiver may pass it on
	byEntry          // it comes with its entry in the archive, and not with its header
)

// cutter cuts one second into parts.
type cutter struct{ left [][]byte }

func newCutter(picture chunk.Picture, m marks, c *chunk.Chunk) cutter {
	header := []byte(c.Entry)
	if c.Entry != "" {
		m |= byEntry
	} else {
		header = c.SignedHeader()
	}
	first := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32([]byte{byte(picture), byte(m)}, c.Size), uint16(len(header)))
	return cutter{append([][]byte{first, header}, c.Parts...)}
}

func (c *cutter) done() bool { return len(c.left) == 0 }

func (c *cutter) cut(pos chunk.Pos) *chunk.Slice {
	raw := binary.BigEndian.AppendUint64(make([]byte, 1, partSize), uint64(pos))
	for !c.done() && (len(raw) < partSize || len(c.left[0]) == 0) {
		n := min(len(c.left[0]), partSize-len(raw))
		if raw, c.left[0] = append(raw, c.left[0][:n]...), c.left[0][n:]; len(c.left[0]) == 0 {
			c.left = c.left[1:]
		}
	}
	return &chunk.Slice{SliceHeader: chunk.SliceHeader{Pos: pos, Time: timeOf(pos)}, Raw: raw}
}

var errBadPart = errors.New("not a part of a second")

// joiner puts the parts of one second together. The zero value expects a first part.
type joiner struct {
	picture chunk.Picture
	marks   marks
	header  chunk.SignedHeader
	parts   [][]byte
	lacking int
}

// add takes the next part, and returns the chunk once that is whole and verified.
func (j *joiner) add(raw []byte, n *Node) (*chunk.Chunk, error) {
	if len(raw) <= partHead {
		return nil, errBadPart
	}
	data := raw[partHead:]
	if j.header == nil {
		if len(data) < firstHead || data[0] >= byte(chunk.Pictures) || len(data) < firstHead+int(binary.BigEndian.Uint16(data[6:])) {
			return nil, errBadPart
		}
		size, end := binary.BigEndian.Uint32(data[2:]), firstHead+int(binary.BigEndian.Uint16(data[6:]))
		*j = joiner{picture: chunk.Picture(data[0]), marks: marks(data[1]), header: data[firstHead:end]}
		if size > chunk.MaxSize || j.marks&byEntry != 0 && (n.cfg.OpenEntry == nil || j.picture != chunk.Full) {
			return nil, errBadPart
		}
		data, j.lacking = data[end:], int(size)
	}
	if j.parts, j.lacking = append(j.parts, data), j.lacking-len(data); j.lacking > 0 {
		if len(raw) != partSize { // or a holder could trickle bytes for ever
			return nil, errBadPart
		}
		return nil, nil
	}
	header := j.header
	j.header = nil
	if j.marks&byEntry != 0 {
		return n.cfg.OpenEntry(header, j.parts)
	}
	return header.Open(n.verifiers[j.picture], j.parts)
}
