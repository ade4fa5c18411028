package wire

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// Indoors is the one plain message by which the screens of a building find and follow each other. It has one of these parts.
type Indoors struct {
	Visit *Visit
	Doors *Doors
	Ring  *Ring
	Hello *Hello
}

// visitSize is what a Visit is padded to, so that the answer to a forged one is no larger.
const visitSize = 300

func (*Indoors) kind() kind { return kindIndoors }
func (m *Indoors) code(c *coder) {
	optional(c, &m.Visit, (*Visit).code)
	optional(c, &m.Doors, (*Doors).code)
	optional(c, &m.Ring, (*Ring).code)
	optional(c, &m.Hello, (*Hello).code)
	if m.Visit != nil {
		c.padTo(visitSize)
	}
}

// Merit is a set of reasons for a screen to be its building's head. The larger number is the better claim.
type Merit uint8

// The reasons, weakest first.
const (
	AsksOutside   Merit = 1 << iota // it has stopped waiting for its neighbours
	FeedsIndoors                    // it is no phone
	RelaysOutside                   // it has children outside, or is a server
	GetsSmall                       // the small picture comes to it from outside, and the full one does not
	GetsFull
)

// Picture returns only the reasons that say which picture the screen gets.
func (m Merit) Picture() Merit { return m & (GetsSmall | GetsFull) }

// Head describes the screen at the top of an indoor tree.
type Head struct {
	Tag     identity.Tag
	Merit   Merit
	Screens uint16 // in the tree
}

// Door describes a screen to neighbours that are looking for a place.
type Door struct {
	ID    identity.ID
	Head  Head
	Depth uint8 // below the head
	Free  uint8 // places that it gives readily
	Spare uint8 // places that it gives if nobody else has any, the free ones included
	// Unreached says that the screen is alone, and has failed to reach others at its address.
	Unreached bool
	// Absent is set by a directory that has not heard from the screen lately.
	Absent bool
}

func (m *Door) code(c *coder) {
	c.record(short, func(c *coder) {
		c.id(&m.ID)
		u32(c, &m.Head.Tag)
		u8(c, &m.Head.Merit)
		u16(c, &m.Head.Screens)
		u8(c, &m.Depth)
		u8(c, &m.Free)
		u8(c, &m.Spare)
		c.flag(&m.Unreached)
		c.flag(&m.Absent)
	})
}

// Squeeze says how full a line is, on which several screens each take their own copy.
type Squeeze uint8

// The degrees.
const (
	NoSqueeze    Squeeze = iota
	FullSqueezed         // it does not carry all their full pictures
	AllSqueezed          // it does not carry a picture for each of them
)

// Visit lists a screen in the directory of its public address, and asks who else is there.
type Visit struct {
	Nonce   uint32
	Pass    uint64 // from the directory's last answer, or zero
	Self    Door
	Via     netip.AddrPort // the screen's introducer, by which the directory can call it back
	Squeeze Squeeze        // that the screen has just felt
	Lost    identity.Tag   // the parent that has just failed it, or zero

	// These help to find the screen's own building, where several share an address.
	Line    Line           // zero in a browser, which cannot know it
	Home    identity.Tag   // the head that it was last below, or zero
	Foreign []identity.Tag // heads whose trees it has failed to reach
}

func (m *Visit) code(c *coder) {
	u32(c, &m.Nonce)
	u64(c, &m.Pass)
	m.Self.code(c)
	c.addr(&m.Via)
	u8(c, &m.Squeeze)
	u16(c, &m.Line)
	u32(c, &m.Lost)
	u32(c, &m.Home)
	list(c, &m.Foreign, MaxForeign, func(tag *identity.Tag, c *coder) { u32(c, tag) })
}

// MaxForeign is the most trees that a Visit rules out.
const MaxForeign = 48

// MaxDoors is the most doors in an answer.
const MaxDoors = 8

// Doors answers a Visit.
type Doors struct {
	Nonce    uint32
	Pass     uint64 // shows the directory that its bearer receives at this public address
	Observed netip.AddrPort
	Company  bool   // another screen at the address could feed others
	Doors    []Door // best first
	Screens  uint16 // that have lately come from the address
	// Apart says that some of them have failed to reach each other.
	Apart bool
	// Squeeze is what many of them have lately felt, and Squeezed how many.
	Squeeze  Squeeze
	Squeezed uint16
	// Servers are those that are assigned to the address.
	Servers []Server
}

func (m *Doors) code(c *coder) {
	u32(c, &m.Nonce)
	u64(c, &m.Pass)
	c.addr(&m.Observed)
	c.flag(&m.Company)
	u16(c, &m.Screens)
	c.flag(&m.Apart)
	u8(c, &m.Squeeze)
	u16(c, &m.Squeezed)
	list(c, &m.Doors, MaxDoors, (*Door).code)
	list(c, &m.Servers, MaxAssigned, (*Server).code)
}

// Ring takes a card to another screen at the same public address, by way of their directory.
type Ring struct {
	Pass     uint64
	From, To identity.ID
	Answer   bool
	Card     Card
}

func (m *Ring) code(c *coder) {
	u64(c, &m.Pass)
	c.id(&m.From)
	c.id(&m.To)
	c.flag(&m.Answer)
	c.blob((*[]byte)(&m.Card), MaxCard)
}

// MaxIndoorDepth is the furthest that a screen can be below its head.
const MaxIndoorDepth = 20

// Vacancy rates the best place in a part of an indoor tree. Lower is better.
type Vacancy uint8

// Hello goes between two screens over their local path, twice a second and whenever it has news.
type Hello struct {
	Door
	Path     []identity.Tag  // from the head down to the sender
	Greets   bool            // the sender has yet to hear from the receiver
	Flowing  [2]bool         // by picture
	Tips     [2]unit.Instant // by picture: when the newest slice that the sender has was signed
	Sound    bool            // a picture reaches the sender in good time
	SlowLine bool            // the head has found the line too slow for the full picture
	Unproven bool            // goes with SlowLine: the head's sender or its computer may be the cause
	Downlink unit.Rate       // what the head has found the line to carry, or zero if it has not been full

	// Keeps says that the sender wants to stay in touch, because the receiver is its parent's heir.
	Keeps bool

	// The sender is the receiver's child, or would like to be.
	Asks      bool
	Size      uint16  // of its subtree
	Height    uint8   // likewise
	BestBelow Vacancy // likewise
	// WantsSmall says that a screen in the subtree saves data, and so needs the small picture even where the full one comes.
	WantsSmall bool

	// The sender is the receiver's parent.
	Grants bool
	Move   bool        // the child should look for another place
	Heir   identity.ID // the child that goes outside if this head fails, or zero
	Doors  uint8       // how many screens of the child's subtree should keep themselves listed
	Best   Vacancy     // in the whole tree
}

func (m *Hello) code(c *coder) {
	m.Door.code(c)
	list(c, &m.Path, MaxIndoorDepth+1, func(tag *identity.Tag, c *coder) { u32(c, tag) })
	for _, flag := range [...]*bool{&m.Greets, &m.Flowing[0], &m.Flowing[1], &m.Sound} {
		c.flag(flag)
	}
	c.twoFlags(&m.SlowLine, &m.Unproven)
	for _, flag := range [...]*bool{&m.Keeps, &m.Asks, &m.Grants, &m.Move} {
		c.flag(flag)
	}
	u16(c, &m.Size)
	u8(c, &m.Height)
	u8(c, &m.BestBelow)
	u8(c, &m.Doors)
	u8(c, &m.Best)
	c.id(&m.Heir)
	u64(c, &m.Tips[0])
	u64(c, &m.Tips[1])
	c.rate(&m.Downlink)
	c.flag(&m.WantsSmall)
}
