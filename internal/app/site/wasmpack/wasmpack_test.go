package wasmpack

// TestThePageUnpacksEveryByteOfAModule, in package e2e, tests Pack against the script that reverses it.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func TestParseKeepsTheCodeAndWhatMemoryStartsWith(t *testing.T) {
	head := []byte("\x00asm\x01\x00\x00\x00\x01\x01\x00")
	code := []byte{codeSection, 4, 1, 2, 0, opEnd}
	data := []byte{dataSection, 13, 2, 0, opConst32, 4, opEnd, 1, 'b', 0, opConst32, 1, opEnd, 1, 'a'}
	wasm := slices.Concat(head, code, data)
	m, err := Parse(wasm)
	if err != nil || !bytes.Equal(m.Head, head) || len(m.Bodies) != 1 || string(m.Bodies[0]) != "\x00\x0b" || string(m.Memory) != "\x00a\x00\x00b" {
		t.Errorf("got %+v (%v)", m, err)
	}
	for cut := range len(wasm) {
		if _, err := Parse(wasm[:cut]); err == nil {
			t.Errorf("a module cut to %d bytes was taken", cut)
		}
	}
}

func TestSplitKeepsAllThatWhatRunsLeadsTo(t *testing.T) {
	const imports = 3
	address := func(i uint64) uint64 { return (firstFunction + i) << counterBits }
	calling := func(i byte) []byte { return []byte{0, opCall, imports + i, opEnd} }
	naming := func(i byte) []byte { return []byte{0, opConst64, 0x80, 0x80, 0x80 | i<<2, 0x80, 1, opEnd} }
	leaf := []byte{0, opEnd}
	functions := []struct {
		body           []byte
		use            Use
		inMemory, runs bool
	}{
		0: {calling(1), Anyhow, false, true},
		1: {naming(2), Named, false, true},
		2: {calling(3), Directly, false, true},
		3: {calling(4), Never, true, false},
		4: {leaf, Named, false, false},
		5: {leaf, Named, true, true},
		6: {leaf, Directly, true, false},
	}
	m, uses := Module{Imports: imports}, []Use{}
	for i, f := range functions {
		m.Bodies, uses = append(m.Bodies, f.body), append(uses, f.use)
		if f.inMemory {
			m.Memory = binary.LittleEndian.AppendUint64(m.Memory, address(uint64(i)))
		}
	}
	first, rest, err := m.Split(uses)
	if err != nil {
		t.Fatal(err)
	}
	for i, f := range functions {
		if (first.Bodies[i] != nil) != f.runs || !bytes.Equal(slices.Concat(first.Bodies[i], rest.Bodies[i]), f.body) {
			t.Errorf("function %d is %x in the first part and %x in the rest", i, first.Bodies[i], rest.Bodies[i])
		}
	}
}
