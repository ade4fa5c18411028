package site

import (
	"bytes"
	"encoding/binary"
	"strings"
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

// function is the start of the runtime's _func. The offsets of its other tables follow, and then those of its data.
type function struct {
	Entry, Name, Args, DeferReturn    uint32
	StackTable, FileTable, LinesTable uint32
	TableCount, Unit, StartLine       uint32
	Kind, Flags, Padding, DataCount   uint8
}

const (
	// stackMapTable is the only one of a function's other tables that the runtime reads in a browser, apart from stack traces.
	stackMapTable = 1
	// Of a function's data, it needs those before inlineData, and deferData.
	inlineData, deferData = 3, 4
	noData                = ^uint32(0)
)

// clearDebugTables zeroes what only a stack trace reads, such as the files, the line numbers and the functions' names. It returns those names.
func clearDebugTables(memory []byte) (names []string) {
	start := bytes.Index(memory, []byte(functionsMagic))
	if start < 0 {
		return nil // a later Go has another layout, and its page is larger
	}
	all, order := memory[start:], binary.LittleEndian
	var header functionsHeader
	binary.Decode(all, order, &header)
	entries, keptNames, keptTables := all[header.Entries:], newPool(), newPool()
	keepTable := func(offset uint32) uint32 { return keptTables.add(tableAt(all[header.Tables:], offset)) }
	for i := range header.Count {
		entry := entries[order.Uint32(entries[8*i+4:]):]
		var f function
		size, _ := binary.Decode(entry, order, &f)
		offsets := make([]uint32, f.TableCount+uint32(f.DataCount))
		binary.Decode(entry[size:], order, offsets)

		name, _, _ := bytes.Cut(all[header.Names+uint64(f.Name):], []byte{0})
		names = append(names, string(name))
		f.Name, f.StackTable = keptNames.add(shortName(string(name))+"\x00"), keepTable(f.StackTable)
		f.FileTable, f.LinesTable, f.Unit, f.StartLine = 0, 0, 0, 0
		for j, offset := range offsets {
			switch data := j - int(f.TableCount); {
			case data < 0 && j == stackMapTable:
				offsets[j] = keepTable(offset)
			case data < 0:
				offsets[j] = 0
			case data >= inlineData && data != deferData:
				offsets[j] = noData
			}
		}
		binary.Encode(entry, order, f)
		binary.Encode(entry[size:], order, offsets)
	}
	clear(all[header.Names:header.Entries])
	copy(all[header.Names:], keptNames.bytes)
	copy(all[header.Tables:], keptTables.bytes)
	return names
}

// shortName keeps what the runtime recognises functions by: that they are its own, and two names of package reflect.
func shortName(name string) string {
	switch {
	case name == "reflect.makeFuncStub", name == "reflect.methodValueCall":
		return name
	case strings.HasPrefix(name, "runtime."):
		return strings.Replace(blankName, "?", "runtime", 1)
	}
	return blankName
}

// tableAt returns one table. It is pairs of numbers, and ends at a zero after the first pair.
func tableAt(tables []byte, offset uint32) string {
	if offset == 0 {
		return ""
	}
	table, end := tables[offset:], 0
	for numbers := 0; numbers == 0 || numbers%2 == 1 || table[end] != 0; numbers++ {
		_, size := binary.Uvarint(table[end:])
		end += size
	}
	return string(table[:end+1])
}

// pool stores each of its strings once. Offset zero stands for none.
type pool struct {
	bytes   []byte
	offsets map[string]uint32
}

func newPool() *pool { return &pool{[]byte{0}, map[string]uint32{"": 0}} }

func (p *pool) add(s string) uint32 {
	if _, found := p.offsets[s]; !found {
		p.offsets[s], p.bytes = uint32(len(p.bytes)), append(p.bytes, s...)
	}
	return p.offsets[s]
}
