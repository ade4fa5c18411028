package sim

import (
	"reflect"
	"slices"
	"strings"
	"sync"
	"unsafe"
)

// A footprint is the memory that a process is likely to touch when it next runs. It is only ever prefetched, so a stale one does no harm.
// It is found by following pointers, so that the simulator need not know a node's insides.
type footprint []extent

type extent struct{ from, bytes uintptr }

func (e extent) holds(at unsafe.Pointer) bool { return uintptr(at)-e.from < e.bytes }

const (
	// mostObjects bounds the footprint of a relay, which touches only a few of its children at a time.
	mostObjects = 48
	// mostListed is how many items are taken from the front of each list.
	mostListed = 4
	// mostListBytes bounds their bytes.
	mostListBytes = 128
)

// A layout says where a type has pointers to more of a process's state.
type layout struct {
	size  uintptr
	leads []lead
}

// A lead is a field that is a pointer, a function or a slice.
type lead struct {
	offset   uintptr
	itemSize uintptr // zero unless it is a slice
	to       *layout // of what it or its items point to; nil if that is not followed
}

// layouts are those of all the types that a process leads to.
type layouts map[reflect.Type]*layout

var processLayout = sync.OnceValue(func() *layout { return layouts{}.behind(reflect.TypeFor[*process]()) })

// behind returns the layout of what a pointer type points to. It is nil for all but a process's own state.
func (known layouts) behind(t reflect.Type) *layout {
	if known[t] == nil && pointsToOwnState(t) {
		known[t] = &layout{size: t.Elem().Size()}
		known[t].leads = known.leads(t.Elem(), 0)
	}
	return known[t]
}

func (known layouts) leads(t reflect.Type, offset uintptr) (leads []lead) {
	switch {
	case t.Kind() == reflect.Struct:
		for field := range t.Fields() {
			leads = append(leads, known.leads(field.Type, offset+field.Offset)...)
		}
	case t.Kind() == reflect.Slice && t.Elem().Size() > 0:
		leads = []lead{{offset, t.Elem().Size(), known.behind(t.Elem())}}
	case t.Kind() == reflect.Func, pointsToOwnState(t):
		leads = []lead{{offset, 0, known.behind(t)}}
	}
	return leads
}

// ownPackages have types that no two lines share, once the host and the archivist are left out. So no other worker writes to what is followed.
var ownPackages = []string{"umbra/internal/tree", "umbra/internal/net/conn", "umbra/internal/net/lane", "umbra/internal/net/nat", "umbra/lab/sim"}

func pointsToOwnState(t reflect.Type) bool {
	if t.Kind() != reflect.Pointer || t == reflect.TypeFor[*host]() || t == reflect.TypeFor[*archivist]() {
		return false
	}
	return slices.ContainsFunc(ownPackages, func(path string) bool { return strings.HasPrefix(t.Elem().PkgPath(), path) })
}

// A survey finds a footprint, with the nearest objects first.
type survey struct {
	footprint
	objects [mostObjects]object
	count   int
}

type object struct {
	at unsafe.Pointer
	extent
	*layout
}

// of finds a process's footprint afresh, in the memory of the old one.
func (f footprint) of(p *process) footprint {
	s := survey{footprint: f[:0]}
	s.add(unsafe.Pointer(p), processLayout())
	for i := 0; i < s.count; i++ {
		o := &s.objects[i]
		for _, l := range o.leads {
			field := unsafe.Add(o.at, l.offset)
			switch target := *(*unsafe.Pointer)(field); {
			case target == nil || o.holds(target):
			case l.itemSize != 0:
				s.addList(target, min(len(*(*[]struct{})(field)), mostListed), l)
			case l.to != nil:
				s.add(target, l.to)
			default:
				s.footprint = append(s.footprint, extent{uintptr(target), 1})
			}
		}
	}
	return s.footprint
}

func (s *survey) add(at unsafe.Pointer, l *layout) {
	if at == nil || s.count == mostObjects {
		return
	}
	for i := range s.count {
		if s.objects[i].holds(at) {
			return
		}
	}
	o := object{at, extent{uintptr(at), l.size}, l}
	s.objects[s.count], s.footprint = o, append(s.footprint, o.extent)
	s.count++
}

func (s *survey) addList(items unsafe.Pointer, count int, l lead) {
	if count == 0 {
		return
	}
	s.footprint = append(s.footprint, extent{uintptr(items), min(uintptr(count)*l.itemSize, mostListBytes)})
	if l.to != nil {
		for _, at := range unsafe.Slice((*unsafe.Pointer)(items), count) {
			s.add(at, l.to)
		}
	}
}
