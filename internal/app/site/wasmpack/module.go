// Package wasmpack packs WebAssembly from Go's linker into about half of what a general packer leaves.
// The page's script tab/unpack.js reverses it. journal/fast-start.md gives what each step gains.
package wasmpack

import (
	"encoding/binary"
	"errors"
)

const (
	headerSize    = 8
	importSection = 2
	codeSection   = 10
	dataSection   = 11
	maxMemory     = 64 << 20
)

var errNotGoModule = errors.New("the WebAssembly is not laid out as Go's linker is known to do it")

// Module is a WebAssembly module in pieces.
type Module struct {
	Head    []byte   // everything before the code
	Imports int      // the imported functions are numbered before those with a body
	Bodies  [][]byte // of the functions; nil for one that is left out
	Memory  []byte   // what memory starts with
}

// Parse takes a module apart. It drops the notes for other tools that follow the data.
func Parse(wasm []byte) (m Module, err error) {
	r := reader{rest: wasm}
	r.bytes(headerSize)
	for m.Memory == nil && !r.failed {
		before := wasm[:len(wasm)-len(r.rest)]
		kind := r.number()
		section := reader{rest: r.bytes(r.number())}
		switch kind {
		case importSection:
			m.Imports = section.number()
		case codeSection:
			m.Head = before
			for n := section.number(); n > 0 && !section.failed; n-- {
				m.Bodies = append(m.Bodies, section.bytes(section.number()))
			}
		case dataSection:
			m.Memory = initialMemory(&section)
		}
		r.failed = r.failed || section.failed
	}
	if r.failed || m.Head == nil {
		return m, errNotGoModule
	}
	return m, nil
}

// initialMemory joins the segments of a data section. The linker makes some 80,000 of them to leave out runs of zeros.
func initialMemory(r *reader) []byte {
	memory := []byte{}
	for range r.number() {
		// An address is signed, but is never negative, and then reads the same.
		index, op, address, end, data := r.number(), r.number(), r.number(), r.number(), r.bytes(r.number())
		if r.failed || index != 0 || op != opConst32 || end != opEnd || address > maxMemory {
			r.failed = true
			return nil
		}
		memory = append(memory, make([]byte, max(0, address+len(data)-len(memory)))...)
		copy(memory[address:], data)
	}
	return memory
}

// reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) bytes(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.rest, r.failed = nil, true
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

// number reads a number with seven bits in each byte. A negative one comes out as nonsense.
func (r *reader) number() (value int) {
	for shift := 0; ; shift += 7 {
		b := r.bytes(1)
		if r.failed {
			return 0
		}
		value |= int(b[0]&0x7f) << shift
		if b[0] < 0x80 {
			return value
		}
	}
}

func appendNumber(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }
