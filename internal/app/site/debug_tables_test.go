package site

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"testing"
)

func TestAMethodKeepsANameThatTheRuntimeCanTakeApart(t *testing.T) {
	const names, tables, entries, entry = 100, 200, 300, 316
	memory, order := make([]byte, 400), binary.LittleEndian
	binary.Encode(memory, order, functionsHeader{Count: 1, Names: names, Tables: tables, Entries: entries})
	copy(memory, functionsMagic)
	copy(memory[names:], "\x00time.(*Duration).String")
	order.PutUint32(memory[entries+4:], entry-entries)
	f := function{Name: 1}
	binary.Encode(memory[entry:], order, f)

	clearDebugTables(memory)
	binary.Decode(memory[entry:], order, &f)
	name, _, _ := bytes.Cut(memory[names+f.Name:], []byte{0})
	if bytes.Contains(memory, []byte("Duration")) || !regexp.MustCompile(`^.+\.\(\*.+\)\..+$`).Match(name) {
		t.Errorf("the method is called %q", name)
	}
}
