package wire

// ReachClass is a kind of viewer, by the relays that it can reach. Room is counted for each class.
type ReachClass uint8

// The classes.
const (
	OverIPv4   ReachClass = iota // it reaches open relays and those behind an ordinary NAT
	StrictIPv4                   // it is behind a symmetric NAT, and reaches only open relays
	OverIPv6
	ReachClassCount
)

// ReachClasses is a set of classes.
type ReachClasses uint8

// Set returns the set that holds only c.
func (c ReachClass) Set() ReachClasses { return 1 << c }

// Has reports whether the set holds c.
func (s ReachClasses) Has(c ReachClass) bool { return s&c.Set() != 0 }

// Share is a part of a subtree's safe slots.
type Share struct {
	Safe uint32
	Used uint32 // children of the same relays
}
