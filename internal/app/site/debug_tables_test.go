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

func TestOnlyWholeNamesOfTypesAreCleared(t *testing.T) {
	const kept = "\x00\x04*int \x09*wire.Ask \x00\x0b*wire.Ask\x00\x00\x01\x09*wire.A"
	memory := []byte("\x01\x09*wire.Ask" + kept)
	clearTypeNames(memory)
	if string(memory) != "\x01\x09*????????"+kept {
		t.Errorf("got %q", memory)
	}
}
