package wire

// ReachClass is a kind of viewer, by the relays that it can reach. Room is counted for each class.
type ReachClass uint8

// The classes.
const (
	OverIPv4    ReachClass = iota // it reaches open relays and those behind an ordinary NAT
	StrictIPv4                    // it is behind a symmetric NAT or has no UDP, and reaches only open relays
	OpenIPv4                      // it also reaches relays behind a symmetric NAT
	ChannelIPv4                   // it is a browser that reaches only programs
	OverIPv6
	OnSite // it is on the origin's own network, and also reaches relays with a private address
	ReachClassCount
)

// ReachClasses is a set of classes.
type ReachClasses uint8

// AllClasses holds every class.
const AllClasses ReachClasses = 1<<ReachClassCount - 1

// Set returns the set that holds only c.
func (c ReachClass) Set() ReachClasses { return 1 << c }

// Has reports whether the set holds c.
func (s ReachClasses) Has(c ReachClass) bool { return s&c.Set() != 0 }

// All yields the classes in the set.
func (s ReachClasses) All(yield func(ReachClass) bool) {
	for c := range ReachClassCount {
		if s.Has(c) && !yield(c) {
			return
		}
	}
}

// ByClass holds one value for each class.
type ByClass[T comparable] [ReachClassCount]T

// code codes the set of classes whose value is not zero, and then those values.
func (m *ByClass[T]) code(c *coder, each func(*T, *coder)) {
	var present ReachClasses
	var zero T
	for class := range ReachClassCount {
		if m[class] != zero {
			present |= class.Set()
		}
	}
	u8(c, &present)
	for class := range present.All {
		each(&m[class], c)
	}
}

// ClassTotals are a subtree's figures for one class. They steer the flow of permits, and admit nobody.
type ClassTotals struct {
	Viewers uint32 // of the class
	// The rest are of the relays that the class can reach.
	Usual uint32 // slots at the usual fill
	Fed   uint32 // children
	Room  uint32 // slots that orphans may have, which both pictures count
	Free  uint32 // slots that this picture's joiners may have
}

func (m *ClassTotals) code(c *coder) {
	c.count(&m.Viewers)
	c.count(&m.Usual)
	c.count(&m.Fed)
	c.count(&m.Room)
	c.count(&m.Free)
}

// flagAndClasses codes both in one byte, which is that of flag if the set is empty.
func (c *coder) flagAndClasses(flag *bool, set *ReachClasses) {
	b := uint8(*set) << 1
	if *flag {
		b |= 1
	}
	if u8(c, &b); c.mode == reading {
		*flag, *set = b&1 != 0, ReachClasses(b>>1)&AllClasses
	}
}
