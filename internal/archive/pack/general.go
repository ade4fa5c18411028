package pack

// This file makes and reads Zstandard frames (RFC 8878), which hold both ordinary data and the tokens of samples.

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
)

// The options are constant and valid, so neither constructor can fail.
var (
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(BlockBytes), zstd.WithSingleSegment(true))
		return e
	}}
	decoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(BlockBytes), zstd.WithDecodeAllCapLimit(true))
		return d
	}}
)

func compress(dst, data []byte) []byte {
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	return e.EncodeAll(data, dst)
}

// decompress fails as soon as the frames give more than fills data.
func decompress(data, frames []byte) error {
	d := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(d)
	got, err := d.DecodeAll(frames, data[:0:len(data)])
	if err != nil || len(got) != len(data) {
		return ErrMalformed
	}
	copy(data, got) // the library may have moved them
	return nil
}

const (
	// tableTokens share one Huffman table at most.
	tableTokens = 64 << 10
	// minHuffman is the fewest tokens that are worth a table of their own.
	minHuffman = 256
)

// compressTokens appends frames. Noise has no repeats, and a search for them costs both time and bytes, so
// tokens get a Huffman code alone. That takes at least a bit for each, so very even ones get the whole method.
func (w *workspace) compressTokens(dst, tokens []byte) []byte {
	for len(tokens) > 0 {
		parts := (len(tokens) + tableTokens - 1) / tableTokens
		some := tokens[:len(tokens)/parts]
		tokens = tokens[len(some):]
		var coded []byte
		err := huff0.ErrIncompressible
		if w.huffman.Reuse = huff0.ReusePolicyNone; len(some) >= minHuffman {
			coded, _, err = huff0.Compress4X(some, &w.huffman)
		}
		start := len(dst)
		if err == nil {
			dst = appendLiteralsFrame(dst, coded, len(some))
		}
		if err != nil || len(coded) < len(some)/4 {
			end := len(dst)
			if dst = compress(dst, some); err != nil || len(dst)-end < end-start {
				dst = append(dst[:start], dst[end:]...)
			} else {
				dst = dst[:end]
			}
		}
	}
	return dst
}

// appendLiteralsFrame wraps a Huffman table and its four streams as a frame of one block that has no sequences.
func appendLiteralsFrame(dst, coded []byte, length int) []byte {
	const (
		magic                 = 0xfd2fb528
		sizeIn4Bytes, window  = 2 << 6, 8 << 3 // a window of 256 KiB
		lastCompressedBlock   = 1 | 2<<1
		huffmanWith18BitSizes = 2 | 3<<2
		literalsHeaderBytes   = 5
		noSequences           = 0
	)
	le := binary.LittleEndian
	dst = le.AppendUint32(append(le.AppendUint32(dst, magic), sizeIn4Bytes, window), uint32(length))
	dst = le.AppendUint32(dst, uint32(lastCompressedBlock|(literalsHeaderBytes+len(coded)+1)<<3))[:len(dst)+3]
	dst = le.AppendUint64(dst, huffmanWith18BitSizes|uint64(length)<<4|uint64(len(coded))<<22)[:len(dst)+literalsHeaderBytes]
	return append(append(dst, coded...), noSequences)
}
