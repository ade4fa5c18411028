package pack

// Samples are predicted from four earlier ones. What the prediction misses by is cut into a token, which says roughly how
// much and is entropy-coded, and extra bits, which are noise and are stored as they are.

import (
	"encoding/binary"
	"math/bits"
)

// samplesHeader begins a block of samples.
type samplesHeader struct {
	Format format
	// The low Shift bits of every sample are those of Low, as when a camera widens 12 bits to 16.
	Shift     uint8
	Low       uint32
	Predictor predictor
	// The lengths of the compressed groups and tokens. The extra bits follow them.
	GroupBytes, TokenBytes uint32
}

var samplesHeaderBytes = binary.Size(samplesHeader{})

func (w *workspace) packSamples(dst, original []byte, layout Layout) []byte {
	h := samplesHeader{Format: formatOf(original, layout)}
	values := sized(&w.values, len(original)/layout.Bytes)
	differing := h.Format.read(values, original)
	h.Shift = uint8(min(bits.TrailingZeros32(differing), 8*layout.Bytes-1))
	if h.Low = values[0] & (1<<h.Shift - 1); h.Shift > 0 {
		for i := range values {
			values[i] >>= h.Shift & 31
		}
	}
	unused := h.unusedBits()
	h.Predictor = choosePredictor(values, layout, unused)
	h.Predictor.subtract(values, unused)
	tokens := sized(&w.tokens, len(values))
	extra := split(tokens, sized(&w.extra, len(original)+8), values)

	start := len(dst)
	dst = append(dst, make([]byte, samplesHeaderBytes)...)
	groups := chooseGroups(sized(&w.kinds, runsOf(len(tokens))), tokens)
	dst = w.compressTokens(dst, groups)
	h.GroupBytes = uint32(len(dst) - start - samplesHeaderBytes)
	sorted, from := sized(&w.sorted, len(tokens)), 0
	for _, end := range eachRun(groups, len(tokens), func(at, sortedAt, length int) { copy(sorted[sortedAt:], tokens[at:at+length]) }) {
		dst, from = w.compressTokens(dst, sorted[from:end]), end
	}
	h.TokenBytes = uint32(len(dst)-start-samplesHeaderBytes) - h.GroupBytes
	binary.Encode(dst[start:], binary.BigEndian, h)
	return append(dst, extra...)
}

// unusedBits is by how many bits a shifted sample is narrower than 32.
func (h *samplesHeader) unusedBits() uint { return uint(32 - 8*h.Format.Bytes + h.Shift) }

func (w *workspace) unpackSamples(original, packed []byte) error {
	var h samplesHeader
	if _, err := binary.Decode(packed, binary.BigEndian, &h); err != nil || !h.Format.valid() || !h.Predictor.valid() {
		return ErrMalformed
	}
	packed = packed[samplesHeaderBytes:]
	if h.Shift >= 8*h.Format.Bytes || h.Low>>h.Shift != 0 || len(original)%int(h.Format.Bytes) != 0 || uint64(h.GroupBytes)+uint64(h.TokenBytes) > uint64(len(packed)) {
		return ErrMalformed
	}
	count := len(original) / int(h.Format.Bytes)
	groups, sorted, tokens := sized(&w.kinds, runsOf(count)), sized(&w.sorted, count), sized(&w.tokens, count)
	if decompress(groups, packed[:h.GroupBytes]) != nil || !validGroups(groups) || decompress(sorted, packed[h.GroupBytes:][:h.TokenBytes]) != nil {
		return ErrMalformed
	}
	eachRun(groups, count, func(at, sortedAt, length int) { copy(tokens[at:], sorted[sortedAt:sortedAt+length]) })
	// The copy has room for all that any tokens can ask for, so that join need not check.
	extra, values := packed[h.GroupBytes+h.TokenBytes:], sized(&w.values, count)
	padded := sized(&w.extra, 4*count+8)
	if copy(padded, extra); join(values, tokens, padded) != len(extra) {
		return ErrMalformed
	}
	h.Predictor.add(values, h.unusedBits())
	h.Format.write(original, values, h.Shift, h.Low)
	return nil
}

// split cuts each miss into a token and extra bits, and returns those, in buf. A miss under 16 is its own token.
// Any other token gives the number of extra bits, and the three bits between them and the highest one.
func split(tokens, buf []byte, misses []uint32) []byte {
	var pending uint64
	var filled, at uint
	tokens = tokens[:len(misses)]
	for i, miss := range misses {
		n := uint(bits.Len32(miss|8)-4) & 31
		top := miss >> n
		tokens[i] = byte(uint32(n)*8 + top)
		pending |= uint64(miss-top<<n) << (filled & 63)
		if filled += n; filled >= 32 {
			binary.LittleEndian.PutUint32(buf[at:], uint32(pending))
			pending, filled, at = pending>>32, filled-32, at+4
		}
	}
	binary.LittleEndian.PutUint32(buf[at:], uint32(pending))
	return buf[:at+(filled+7)/8]
}

// meaning has, for each token, the least miss that it stands for, and the number and mask of its extra bits.
var meaning = func() (table [256]struct{ least, mask, bits uint32 }) {
	for token := range uint32(len(table)) {
		n := max(token/8, 1) - 1
		table[token].least, table[token].mask, table[token].bits = (token-8*n)<<n, 1<<n-1, n
	}
	return table
}()

// join undoes split, and returns how many bytes of extra it has used.
func join(misses []uint32, tokens, extra []byte) int {
	var at uint
	misses = misses[:len(tokens)]
	for i, token := range tokens {
		m := &meaning[token]
		misses[i] = m.least | uint32(binary.LittleEndian.Uint64(extra[at/8:at/8+8])>>(at%8))&m.mask
		at += uint(m.bits)
	}
	return int(at+7) / 8
}

// packWords packs samples of 8 bytes as two blocks of samples of 4: their first halves, and their second.
func (w *workspace) packWords(dst, original []byte, layout Layout) []byte {
	words := sized(&w.words, len(original)/2)
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0)
	layout.Bytes = 4
	for half := range 2 {
		for i := 0; i < len(words); i += 4 {
			*(*[4]byte)(words[i:]) = [4]byte(original[2*i+4*half:])
		}
		if dst = w.packSamples(dst, words, layout); half == 0 {
			binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
			layout.Kind = Unsigned
		}
	}
	return dst
}

func (w *workspace) unpackWords(original, packed []byte) error {
	if len(original)%8 != 0 || len(packed) < 4 || uint64(binary.BigEndian.Uint32(packed)) > uint64(len(packed)-4) {
		return ErrMalformed
	}
	second, words := 4+binary.BigEndian.Uint32(packed), sized(&w.words, len(original)/2)
	for half, block := range [][]byte{packed[4:second], packed[second:]} {
		if err := w.unpackSamples(words, block); err != nil {
			return err
		}
		for i := 0; i < len(words); i += 4 {
			*(*[4]byte)(original[2*i+4*half:]) = [4]byte(words[i:])
		}
	}
	return nil
}
