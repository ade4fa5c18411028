package sim

import (
	"reflect"
	"slices"
	"time"
	"unsafe"

	"umbra/internal/tree"
)

// A footprint lists the memory outside a Viewer's own struct that it is likely to touch: its connections, its
// children and the ends of its lists. It is only a hint for prefetching, so a stale one does no harm.
type footprint struct {
	renewAt time.Duration
	count   int
	blocks  [30]block
}

// A block is the address of a cache line, with the number of lines in its low bits.
type block uintptr

const (
	cacheLine = 64
	// footprintLife is how long a footprint is used. Tracing one costs about as much as two packets.
	footprintLife = 2 * time.Second
	// coldArray is the size from which an array is taken for a history, of which any one packet touches little.
	coldArray = 256
)

// A layout says which parts of a type to prefetch, and where it leads. It comes from
// reflection, so that the tree's code can change without the simulator knowing its insides.
type layout struct {
	warm     []extent
	pointers []field // to a struct
	lists    []field // slices
}

type extent struct{ from, to uintptr }

type field struct {
	offset   uintptr
	elemSize uintptr // of a slice
	to       *layout // nil for a slice that does not hold followed pointers
}

var viewerLayout = layoutOf(reflect.TypeFor[tree.Viewer](), map[reflect.Type]*layout{})

// followed reports whether t points to state that a node has for one connection.
// Messages, slices and settings are left out, because they are shared or seldom read.
func followed(t reflect.Type) bool {
	if t.Kind() != reflect.Pointer || t.Elem().Kind() != reflect.Struct {
		return false
	}
	path := t.Elem().PkgPath()
	return path == "umbra/internal/net/conn" || path == "umbra/internal/tree/downstream" || path == "umbra/internal/tree/upstream"
}

func layoutOf(t reflect.Type, known map[reflect.Type]*layout) *layout {
	if known[t] == nil {
		known[t] = new(layout)
		known[t].add(t, 0, known)
	}
	return known[t]
}

func (l *layout) add(t reflect.Type, offset uintptr, known map[reflect.Type]*layout) {
	switch {
	case t.Kind() == reflect.Struct:
		for f := range t.Fields() {
			l.add(f.Type, offset+f.Offset, known)
		}
		return
	case t.Kind() == reflect.Array && t.Size() >= coldArray:
		return
	case followed(t):
		l.pointers = append(l.pointers, field{offset: offset, to: layoutOf(t.Elem(), known)})
	case t.Kind() == reflect.Slice && followed(t.Elem()):
		l.lists = append(l.lists, field{offset, t.Elem().Size(), layoutOf(t.Elem().Elem(), known)})
	}
	if last := len(l.warm) - 1; last >= 0 && offset < l.warm[last].to+cacheLine {
		l.warm[last].to = offset + t.Size()
	} else {
		l.warm = append(l.warm, extent{offset, offset + t.Size()})
	}
}

// trace renews the footprint from the viewer's present state.
func (f *footprint) trace(now time.Duration, v *tree.Viewer) {
	f.renewAt, f.count = now+footprintLife, 0
	f.follow(unsafe.Pointer(v), viewerLayout, v)
}

func (f *footprint) follow(object unsafe.Pointer, l *layout, v *tree.Viewer) {
	for _, p := range l.pointers {
		f.visit(*(*unsafe.Pointer)(unsafe.Add(object, p.offset)), p.to, v)
	}
	for _, list := range l.lists {
		pointers := *(*[]unsafe.Pointer)(unsafe.Add(object, list.offset))
		if len(pointers) > 0 {
			f.add(uintptr(unsafe.Pointer(&pointers[0])), uintptr(len(pointers))*list.elemSize)
		}
		for _, p := range pointers {
			f.visit(p, list.to, v)
		}
	}
}

func (f *footprint) visit(object unsafe.Pointer, l *layout, v *tree.Viewer) {
	if object == nil || uintptr(object)-uintptr(unsafe.Pointer(v)) < unsafe.Sizeof(*v) {
		return
	}
	for _, e := range l.warm {
		if !f.add(uintptr(object)+e.from, e.to-e.from) {
			return
		}
	}
	f.follow(object, l, v)
}

// add returns false if the footprint is full, or has the memory already.
func (f *footprint) add(address, size uintptr) bool {
	first := address &^ (cacheLine - 1)
	b := block(first | min((address+size-first+cacheLine-1)/cacheLine, cacheLine-1))
	if f.count == len(f.blocks) || slices.Contains(f.blocks[:f.count], b) {
		return false
	}
	f.blocks[f.count] = b
	f.count++
	return true
}

func (f *footprint) prefetch() {
	for _, b := range f.blocks[:f.count] {
		prefetchLines(uintptr(b)&^(cacheLine-1), uintptr(b)%cacheLine*cacheLine)
	}
}
