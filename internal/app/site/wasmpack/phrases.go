package wasmpack

// Go compiles each step of its own machine to a fixed run of WebAssembly instructions, with numbers in it that differ from place to place.
// Without those numbers such a run is a phrase, and a program is a few thousand phrases over and over.
//
// WebAssembly has no goto, so a Go function is a nest of blocks with a branch table in the middle, which maps a program counter to
// a block. Jumps and return addresses name such counters. Counted from the block that they are in, most of them are the same everywhere.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// A phrase is bytes of code and these marks.
const (
	markLiteral = 0xf0 + iota // the next byte is code, though it looks like a mark
	markOpen                  // a block has begun
	markEnd                   // the instruction "end"
	markLabel                 // the next byte is a block, counted from the outermost
	markTable                 // the nest of blocks with its branch table
	markJump                  // the first counter of another block
	markReturn                // a return address; the next byte says how far that is before the next block
	markAddress               // a constant that may be an address
	markOffset                // the offset of a load or a store
	markOperand               // any other number
)

const (
	// firstFunction is the number by which Go's addresses know the first function.
	firstFunction = 0x1000
	// An address in Go's code is a function's number, followed by a counter of this many bits.
	counterBits = 16
	// Go keeps its counter and its stack pointer in the first locals.
	counterLocal, fixedLocals = 0, 2
	// An address of data is stored in three bytes, and a smaller constant than the least is seldom one.
	leastAddress, mostAddress = 1 << 16, 1<<23 - 1
	// This many of the commonest phrases are named with one byte.
	shortNames = 128
)

// streams are a program's code, sorted by kind so that like bytes are packed together.
type streams struct {
	shapes    []byte // for each phrase, how many bytes it shares with the one before, and how many follow
	phrases   []byte // the bytes that follow
	text      []byte // the names of the phrases in use, each followed by its operands
	offsets   []byte
	tables    []byte // for each function a one if it is there; for each branch table its blocks, and how many counters each has
	jumps     []byte
	addresses []byte
}

// phraser turns functions into streams.
type phraser struct {
	streams
	known    map[string]*phrase
	uses     []use
	current  []byte // the phrase so far
	operands []byte // of all uses

	function int
	depth    int   // of blocks
	nest     int   // the depth inside the block of the nest that is now open
	block    int   // the label that leads to the present code
	starts   []int // the first counter of each block, and the one after the last
}

type phrase struct {
	marks       string
	count, rank int
}

type use struct {
	*phrase
	operandsEnd int
}

func streamsOf(bodies [][]byte) (streams, error) {
	p := phraser{known: map[string]*phrase{}}
	for i, body := range bodies {
		p.tables = append(p.tables, byte(min(len(body), 1)))
		if len(body) == 0 {
			continue
		}
		locals, code, err := decode(body)
		if err != nil {
			return streams{}, err
		}
		p.function, p.depth, p.nest, p.block, p.starts = i, 0, -1, -1, []int{0}
		p.literal(locals...)
		p.endPhrase()
		for len(code) > 0 {
			code = code[p.take(code):]
		}
	}
	p.namePhrases()
	return p.streams, nil
}

// take adds the first instruction, and returns how many it has used.
func (p *phraser) take(code []instruction) int {
	in, starts := code[0], blockStarts(code)
	switch op := in.op; {
	case starts != nil:
		p.table(starts)
		return len(starts) + 1
	case op >= opBlock && op <= opIf:
		p.literal(in.raw...)
		p.mark(markOpen)
		p.depth++
	case op == opEnd:
		p.end()
	case (op == opBranch || op == opBranchIf) && p.depth-in.operand <= 0xff:
		p.mark(op, markLabel, byte(p.depth-in.operand))
	case op == opConst32 && code[1].op == opSetLocal && code[1].operand == counterLocal:
		p.jump(in)
	case op == opConst64 && in.operand > 1:
		p.constant(in)
	case op == opCall, op >= opGetLocal && op <= opTeeLocal && in.operand >= fixedLocals:
		p.operand(in)
	case op >= opFirstLoad && op <= opLastStore && in.operand != 0:
		p.mark(op, in.raw[1], markOffset)
		p.offsets = append(p.offsets, in.raw[2:]...)
	default:
		p.literal(in.raw...)
	}
	// A step of Go's machine ends by storing its result. The store of a return address only begins a call.
	stores := in.op >= opFirstStore && in.op <= opLastStore && !p.hasStoredReturn()
	if stores || in.op == opSetLocal && in.operand >= fixedLocals {
		p.endPhrase()
	}
	return 1
}

func (p *phraser) hasStoredReturn() bool {
	const size = 5 // the mark with its byte, and the store
	return len(p.current) >= size && p.current[len(p.current)-size] == markReturn
}

// blockStarts returns phraser.starts if the code begins with the nest of blocks, and otherwise nil.
func blockStarts(code []instruction) (starts []int) {
	blocks := 0
	for bytes.Equal(code[blocks].raw, []byte{opBlock, 0x40}) {
		blocks++
	}
	if !bytes.Equal(code[blocks].raw, []byte{opGetLocal, counterLocal}) {
		return nil
	}
	labels := code[blocks+1].labels
	for counter, label := range labels {
		if label == len(starts) {
			starts = append(starts, counter)
		} else if label != len(starts)-1 {
			return nil
		}
	}
	if blocks == 0 || blocks != len(starts) {
		return nil
	}
	return append(starts, len(labels))
}

func (p *phraser) table(starts []int) {
	blocks := len(starts) - 1
	p.mark(markTable)
	p.tables = appendNumber(p.tables, blocks)
	for i := range blocks {
		p.tables = appendNumber(p.tables, starts[i+1]-starts[i])
	}
	p.depth += blocks
	p.nest, p.block, p.starts = p.depth, -1, starts
}

func (p *phraser) end() {
	p.mark(markEnd)
	p.depth--
	if p.depth < p.nest && p.block+2 < len(p.starts) {
		p.nest, p.block = p.depth, p.block+1
		p.endPhrase()
	} else if p.depth < 0 {
		p.endPhrase()
	}
}

func (p *phraser) jump(in instruction) {
	block, found := slices.BinarySearch(p.starts, in.operand)
	if !found || !in.isPlainConstant() {
		p.literal(in.raw...)
		return
	}
	p.mark(in.op, markJump)
	p.jumps = binary.AppendVarint(p.jumps, int64(block-p.block))
}

func (p *phraser) constant(in instruction) {
	value := in.operand
	before := (firstFunction+p.function)<<counterBits + p.starts[p.block+1] - value
	switch plain := in.isPlainConstant(); {
	case plain && before >= 0 && before <= 0xff:
		p.mark(in.op, markReturn, byte(before))
	case plain && value >= leastAddress && value <= mostAddress:
		p.mark(in.op, markAddress)
		p.addresses = appendAddress(p.addresses, uint32(value))
	default:
		p.operand(in)
	}
}

func appendAddress(b []byte, address uint32) []byte {
	return append(b, byte(address>>16), byte(address>>8), byte(address))
}

func (p *phraser) operand(in instruction) {
	p.mark(in.op, markOperand)
	p.operands = append(p.operands, in.raw[1:]...)
}

func (p *phraser) mark(marks ...byte) { p.current = append(p.current, marks...) }

func (p *phraser) literal(code ...byte) {
	for _, b := range code {
		if b >= markLiteral {
			p.mark(markLiteral)
		}
		p.mark(b)
	}
}

func (p *phraser) endPhrase() {
	found := p.known[string(p.current)]
	if found == nil {
		found = &phrase{marks: string(p.current)}
		p.known[found.marks] = found
	}
	found.count++
	p.uses, p.current = append(p.uses, use{found, len(p.operands)}), p.current[:0]
}

// namePhrases writes the phrases and the text. Apart from the commonest coming first, they are sorted, so that like phrases have like names.
func (p *phraser) namePhrases() {
	var all []*phrase
	for _, each := range p.known {
		all = append(all, each)
	}
	byMarks := func(a, b *phrase) int { return cmp.Compare(a.marks, b.marks) }
	slices.SortFunc(all, func(a, b *phrase) int { return cmp.Or(b.count-a.count, byMarks(a, b)) })
	short := min(shortNames, len(all))
	slices.SortFunc(all[:short], byMarks)
	slices.SortFunc(all[short:], byMarks)
	last := ""
	for rank, each := range all {
		shared := 0
		for shared < len(last) && last[shared] == each.marks[shared] {
			shared++
		}
		p.shapes = appendNumber(appendNumber(p.shapes, shared), len(each.marks)-shared)
		p.phrases = append(p.phrases, each.marks[shared:]...)
		each.rank, last = rank, each.marks
	}
	from := 0
	for _, u := range p.uses {
		p.text = append(appendName(p.text, u.rank), p.operands[from:u.operandsEnd]...)
		from = u.operandsEnd
	}
}

// appendName writes a rank with seven bits in each byte, the highest first. All bytes but the last have their top bit set.
func appendName(b []byte, rank int) []byte {
	if rank >= 0x80 {
		b = appendName(b, rank>>7)
		b[len(b)-1] |= 0x80
	}
	return append(b, byte(rank&0x7f))
}
