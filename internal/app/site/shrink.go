package site

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
)

const (
	wasmHeader  = 8
	dataSection = 11
	opConst     = 0x41
	opEnd       = 0x0b
	maxMemory   = 64 << 20
)

var errNotGoModule = errors.New("the WebAssembly is not laid out as Go's linker is known to do it")

// shrink returns a module from Go's linker in a form that packs better. Its data segments are joined into one:
// the linker makes some 80,000 of them to leave out runs of zeros, but zeros pack better than those offsets.
func shrink(module []byte) ([]byte, error) {
	for rest := module[min(wasmHeader, len(module)):]; len(rest) > 0; {
		size, n := binary.Uvarint(rest[1:])
		if n <= 0 || size > uint64(len(rest)-1-n) {
			break
		}
		before, kind, body := module[:len(module)-len(rest)], rest[0], rest[1+n:][:size]
		if rest = rest[1+n+len(body):]; kind != dataSection {
			continue
		}
		memory, err := initialMemory(body)
		clearP256Table(memory)
		clearDebugTables(memory)
		// One segment, for memory 0, at address 0.
		joined := append(binary.AppendUvarint([]byte{1, 0, opConst, 0, opEnd}, uint64(len(memory))), memory...)
		return slices.Concat(before, binary.AppendUvarint([]byte{dataSection}, uint64(len(joined))), joined, rest), err
	}
	return nil, errNotGoModule
}

// Go links a table for the curve P-256 into every program that uses X25519. It is 88 kB that cannot be packed.
const (
	p256TableStart = "\x3c\x14\xa9\x18\xd4\x30\xe7\x79"
	p256TableSize  = 43 * 32 * 64
	p256TableHash  = "a3a5d08c40939adb7c0e9e4f5b689721296130750ab4e38fe4543294c8dbbfe3"
)

// clearP256Table zeroes exactly that table. TestTheBrowserNodeHasNoUseForP256 shows that nothing reads it.
func clearP256Table(memory []byte) {
	if at := bytes.Index(memory, []byte(p256TableStart)); at >= 0 {
		table := memory[at:min(at+p256TableSize, len(memory))]
		if sum := sha256.Sum256(table); hex.EncodeToString(sum[:]) == p256TableHash {
			clear(table)
		}
	}
}

// initialMemory returns what the segments of a data section put into memory.
func initialMemory(section []byte) (memory []byte, err error) {
	// An address is signed, but is never negative, and then reads the same.
	number := func() int {
		value, n := binary.Uvarint(section)
		if n <= 0 || value > maxMemory {
			err = errNotGoModule
			return 0
		}
		section = section[n:]
		return int(value)
	}
	for range number() {
		index, op, address, end, size := number(), number(), number(), number(), number()
		if err != nil || index != 0 || op != opConst || end != opEnd || size > len(section) {
			return nil, errNotGoModule
		}
		memory = append(memory, make([]byte, max(0, address+size-len(memory)))...)
		section = section[copy(memory[address:], section[:size]):]
	}
	return memory, err
}
