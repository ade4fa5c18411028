package site

import (
	"bytes"
	"encoding/binary"
	"regexp"
)

// typeName matches the name of a type from some package. Go stores it with a star before it, so that the type's pointer can share it.
var typeName = regexp.MustCompile(`^\*[ -~]*[a-z]{2}\.[A-Za-z]{2}[ -~]*$`)

// clearTypeNames blanks the names that only a panic's message or %T would show. The runtime tells types apart by their addresses.
// Each name follows a byte of flags, which is zero or one, and its length.
func clearTypeNames(memory []byte) {
	for at := range len(memory) - 1 {
		length, size := binary.Uvarint(memory[at+1 : min(at+3, len(memory))])
		from := at + 1 + size
		if memory[at] > 1 || length == 0 || from+int(length) > len(memory) || memory[from] != '*' {
			continue
		}
		if name := memory[from:][:length]; typeName.Match(name) {
			copy(name[1:], bytes.Repeat([]byte("?"), len(name)))
		}
	}
}
