package wasmpack

import (
	"bytes"
	"fmt"
)

// The opcodes that have operands or otherwise matter here.
const (
	opBlock        = 0x02
	opIf           = 0x04
	opEnd          = 0x0b
	opBranch       = 0x0c
	opBranchIf     = 0x0d
	opBranchTable  = 0x0e
	opCall         = 0x10
	opCallIndirect = 0x11
	opGetLocal     = 0x20
	opSetLocal     = 0x21
	opTeeLocal     = 0x22
	opSetGlobal    = 0x24
	opFirstLoad    = 0x28
	opFirstStore   = 0x36
	opLastStore    = 0x3e
	opMemorySize   = 0x3f
	opConst32      = 0x41
	opConst64      = 0x42
	opFloat32      = 0x43
	opFloat64      = 0x44
	opLastNumeric  = 0xc4
	opPrefix       = 0xfc
)

var (
	// plainOps are unreachable, nop, else, end, return, drop and select.
	plainOps = []byte{0x00, 0x01, 0x05, opEnd, 0x0f, 0x1a, 0x1b}
	// prefixedOperands has the number of operands for each opcode after opPrefix, up to memory.fill.
	prefixedOperands = [...]int{8: 2, 9: 1, 10: 2, 11: 1}
)

type instruction struct {
	op      byte
	raw     []byte // with the opcode
	operand int    // the last one
	labels  []int  // of a branch table, with its default
}

// isPlainConstant reports whether a constant is not negative, and is written in the shortest way.
func (in instruction) isPlainConstant() bool {
	shortest := appendNumber([]byte{in.op}, in.operand)
	if last := len(shortest) - 1; shortest[last] >= 0x40 { // that bit is the sign
		shortest = append(shortest[:last], shortest[last]|0x80, 0)
	}
	return bytes.Equal(in.raw, shortest)
}

// decode splits a function's body into the declaration of its locals and its instructions.
func decode(body []byte) (locals []byte, code []instruction, err error) {
	r := reader{rest: body}
	for range 2 * r.number() {
		r.number()
	}
	locals, code = body[:len(body)-len(r.rest)], make([]instruction, 0, len(body)/2)
	for len(r.rest) > 0 {
		from := r.rest
		in := instruction{op: r.bytes(1)[0]}
		if !in.readOperands(&r) || r.failed {
			return nil, nil, fmt.Errorf("%w: it has the instruction %#x", errNotGoModule, in.op)
		}
		in.raw = from[:len(from)-len(r.rest)]
		code = append(code, in)
	}
	return locals, code, nil
}

// readOperands reports whether it knows the instruction.
func (in *instruction) readOperands(r *reader) bool {
	operands := 0
	switch op := in.op; {
	case op >= opBlock && op <= opIf, op == opBranch, op == opBranchIf, op == opCall, op >= opGetLocal && op <= opSetGlobal, op >= opMemorySize && op <= opConst64:
		operands = 1
	case op == opCallIndirect, op >= opFirstLoad && op <= opLastStore:
		operands = 2
	case op == opBranchTable:
		for range r.number() + 1 {
			in.labels = append(in.labels, r.number())
		}
	case op == opFloat32:
		r.bytes(4)
	case op == opFloat64:
		r.bytes(8)
	case op == opPrefix:
		second := r.number()
		if second >= len(prefixedOperands) {
			return false
		}
		operands = prefixedOperands[second]
	default:
		return op > opFloat64 && op <= opLastNumeric || bytes.IndexByte(plainOps, op) >= 0
	}
	for range operands {
		in.operand = r.number()
	}
	return true
}
