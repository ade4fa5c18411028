package site

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
)

// Go's table of functions begins with functionsMagic, which changes whenever its layout does.
const functionsMagic = "\xf1\xff\xff\xff\x00\x00\x01\x08"

// blankName replaces the functions' names. The runtime takes a method's name apart when it is called on a nil pointer,
// as package fmt may do, and ends the program if the name has another form.
const blankName = "?.(*?).?"

// functionsHeader is the runtime's pcHeader. Its last five fields are offsets from its own start.
type functionsHeader struct {
	Magic, Count, FileCount, Text        uint64
	Names, Units, Files, Tables, Entries uint64
}

// function is the start of the runtime's _func, which the offsets of MoreTables tables follow.
type function struct {
	Entry, Name, Args, DeferReturn    uint32
	StackTable, FileTable, LinesTable uint32
	MoreTables, Unit, StartLine, Kind uint32
}

// clearDebugTables zeroes what only a stack trace reads: the files, the line numbers and the functions' names.
// Packages runtime and reflect keep their names, since the runtime recognises some of their functions by those.
func clearDebugTables(memory []byte) {
	start := bytes.Index(memory, []byte(functionsMagic))
	if start < 0 {
		return // a later Go has another layout, and its page is a tenth larger
	}
	all, order := memory[start:], binary.LittleEndian
	var header functionsHeader
	binary.Decode(all, order, &header)
	tables, entries := all[header.Tables:header.Entries], all[header.Entries:]
	needed := map[uint32]bool{uint32(len(tables)): true} // by each table's offset; equal tables are stored once
	names := []byte("\x00" + blankName + "\x00")         // offset zero stands for no name
	for i := range header.Count {
		entry := entries[order.Uint32(entries[8*i+4:]):]
		var f function
		size, _ := binary.Decode(entry, order, &f)
		for _, table := range []uint32{f.FileTable, f.LinesTable} {
			if !needed[table] {
				needed[table] = false
			}
		}
		needed[f.StackTable] = true
		for j := range int(f.MoreTables) {
			needed[order.Uint32(entry[size+4*j:])] = true
		}
		name, _, _ := bytes.Cut(all[header.Names+uint64(f.Name):], []byte{0})
		if bytes.HasPrefix(name, []byte("runtime.")) || bytes.HasPrefix(name, []byte("reflect.")) {
			f.Name, names = uint32(len(names)), append(append(names, name...), 0)
		} else {
			f.Name = 1
		}
		f.FileTable, f.LinesTable, f.Unit, f.StartLine = 0, 0, 0, 0
		binary.Encode(entry, order, f)
	}
	offsets := slices.Sorted(maps.Keys(needed))
	for i, offset := range offsets {
		if !needed[offset] {
			clear(tables[offset:offsets[i+1]])
		}
	}
	clear(all[header.Names:header.Tables])
	copy(all[header.Names:], names)
}
