package wasmpack

import "encoding/binary"

// Use says how a function is expected to be reached.
type Use int

const (
	// Named functions run if code that runs names them, or memory holds their address.
	Named Use = iota
	// Anyhow is for a function that may be reached in ways that do not show, such as a method through an interface.
	Anyhow
	// Directly is for a function that runs only if code that runs names it.
	Directly
	// Never is for a function that is not expected to run.
	Never
)

// Split returns the module with only those functions that are expected to run, and a module of the others alone. uses has one for each body.
func (m Module) Split(uses []Use) (first, rest Module, err error) {
	first, rest = m, Module{Bodies: append([][]byte(nil), m.Bodies...)}
	first.Bodies = make([][]byte, len(m.Bodies))
	var unread []int
	reach := func(i int) {
		if i >= 0 && uses[i] != Never && first.Bodies[i] == nil {
			first.Bodies[i], rest.Bodies[i], unread = m.Bodies[i], nil, append(unread, i)
		}
	}
	for i, use := range uses {
		if use == Anyhow {
			reach(i)
		}
	}
	for at := 0; at+8 <= len(m.Memory); at += 8 {
		if i := m.functionAt(binary.LittleEndian.Uint64(m.Memory[at:])); i >= 0 && uses[i] == Named {
			reach(i)
		}
	}
	for ; len(unread) > 0; unread = unread[1:] {
		_, code, err := decode(m.Bodies[unread[0]])
		if err != nil {
			return first, rest, err
		}
		for _, in := range code {
			switch in.op {
			case opCall:
				reach(in.operand - m.Imports)
			case opConst64:
				reach(m.functionAt(uint64(in.operand)))
			}
		}
	}
	return first, rest, nil
}

// functionAt returns the index of the body that Go knows by this address, or -1.
func (m Module) functionAt(address uint64) int {
	i := address>>counterBits - firstFunction
	if address%(1<<counterBits) != 0 || i >= uint64(len(m.Bodies)) {
		return -1
	}
	return int(i)
}
