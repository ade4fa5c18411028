package wire

import (
	"net/netip"
	"sync"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// A coder walks a message's fields to measure, write or read them, so that each
// layout is stated once. Integers are big-endian and of fixed width. Only a
// reading coder stores to the fields: others may be walking a shared message.
//
// A message or a record grows by adding fields at its end. A reader skips the fields that it
// does not know, and reads missing ones as zero, so zero must mean what the older layout meant.
type coder struct {
	mode   mode
	buf    []byte // written so far, or left to read
	size   int    // bytes walked
	input  int    // bytes that a reader was given
	failed bool
}

type mode uint8

const (
	measuring mode = iota
	writing
	reading
)

// A coder escapes through Message.code, and the pool spares an allocation per datagram.
var coders = sync.Pool{New: func() any { return new(coder) }}

func run(m mode, buf []byte, walk func(*coder)) coder {
	c := coders.Get().(*coder)
	*c = coder{mode: m, buf: buf, input: len(buf)}
	walk(c)
	result := *c
	c.buf = nil
	coders.Put(c)
	return result
}

func (c *coder) require(ok bool) { c.failed = c.failed || !ok }

// take returns the next n bytes of the input, or nil if there are too few. The input may end between two fields, but not inside one.
func (c *coder) take(n int) []byte {
	if len(c.buf) < n {
		c.require(len(c.buf) == 0)
		return nil
	}
	b := c.buf[:n]
	c.buf = c.buf[n:]
	return b
}

func (c *coder) bytes(b []byte) {
	c.size += len(b)
	switch c.mode {
	case writing:
		c.buf = append(c.buf, b...)
	case reading:
		copy(b, c.take(len(b)))
	}
}

// blob codes up to limit bytes, with their number in front.
func (c *coder) blob(b *[]byte, limit int) {
	count := uint16(len(*b))
	u16(c, &count)
	if c.require(int(count) <= limit); c.mode == reading && count > 0 && !c.failed {
		*b = make([]byte, count)
	}
	c.bytes(*b)
}

// padTo fills the datagram's body up to size bytes. It comes after the last field, and a reader refuses a shorter body.
func (c *coder) padTo(size int) {
	n := max(0, size-c.size)
	c.size += n
	switch c.mode {
	case writing:
		c.buf = append(c.buf, make([]byte, n)...)
	case reading:
		c.require(c.input >= size)
	}
}

func number[T ~uint8 | ~uint16 | ~int16 | ~uint32 | ~uint64 | ~int64](c *coder, v *T, width int) {
	c.size += width
	switch c.mode {
	case writing:
		for shift := 8 * (width - 1); shift >= 0; shift -= 8 {
			c.buf = append(c.buf, byte(uint64(*v)>>shift))
		}
	case reading:
		var x uint64
		for _, b := range c.take(width) {
			x = x<<8 | uint64(b)
		}
		*v = T(x)
	}
}

func u8[T ~uint8](c *coder, v *T)            { number(c, v, 1) }
func u16[T ~uint16 | ~int16](c *coder, v *T) { number(c, v, 2) }
func u32[T ~uint32](c *coder, v *T)          { number(c, v, 4) }
func u64[T ~uint64 | ~int64](c *coder, v *T) { number(c, v, 8) }

// scaled codes v as a saturating count of steps in width bytes.
func scaled[T time.Duration | unit.Rate](c *coder, v *T, step T, width int) {
	steps := uint64(min(max(*v, 0)/step, 1<<(8*width)-1))
	number(c, &steps, width)
	if c.mode == reading {
		*v = T(steps) * step
	}
}

func (c *coder) millis(d *time.Duration)  { scaled(c, d, time.Millisecond, 2) }
func (c *coder) seconds(d *time.Duration) { scaled(c, d, time.Second, 2) }
func (c *coder) rate(r *unit.Rate)        { scaled(c, r, 10*unit.Kbps, 3) }

// count codes a number of up to MaxCount in one to four bytes, seven bits to each.
func (c *coder) count(v *uint32) {
	rest, read := min(*v, MaxCount), uint32(0)
	for shift := 0; shift < 28; shift += 7 {
		b := uint8(rest & 0x7f)
		if rest >>= 7; rest > 0 {
			b |= 0x80
		}
		u8(c, &b)
		if read |= uint32(b&0x7f) << shift; b < 0x80 {
			break
		}
	}
	if c.mode == reading {
		*v = min(read, MaxCount)
	}
}

func (c *coder) flag(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	u8(c, &b)
	if c.mode == reading {
		*v = b != 0
	}
}

// twoFlags codes them in one byte, which is that of flag if the second is false.
func (c *coder) twoFlags(first, second *bool) {
	var b uint8
	if *first {
		b = 1
	}
	if *second {
		b |= 2
	}
	if u8(c, &b); c.mode == reading {
		*first, *second = b&1 != 0, b&2 != 0
	}
}

func (c *coder) id(id *identity.ID) {
	u64(c, &id.Name)
	u64(c, &id.Rest)
}

// addr codes an IPv4 or IPv6 address and port, or none.
func (c *coder) addr(a *netip.AddrPort) {
	ip, port := a.Addr().As16(), a.Port()
	width := uint8(a.Addr().Unmap().BitLen() / 8)
	u8(c, &width)
	if width != 4 && width != 16 {
		c.require(width == 0)
		return
	}
	c.require(c.mode != reading || len(c.buf) >= int(width)+2)
	c.bytes(ip[16-width:])
	u16(c, &port)
	if c.mode == reading {
		parsed, _ := netip.AddrFromSlice(ip[16-width:])
		*a = netip.AddrPortFrom(parsed.Unmap(), port)
	}
}

// Widths in bytes of the length that precedes a record.
const (
	short = 1
	long  = 2
)

// record codes a group of fields with its length in front, so that the group can grow.
func (c *coder) record(width int, fields func(*coder)) {
	var length uint16
	number(c, &length, width)
	if c.mode == reading {
		body := c.take(int(length))
		c.require(len(body) == int(length))
		rest := c.buf
		c.buf = body
		fields(c)
		c.buf = rest
		return
	}
	start := len(c.buf)
	fields(c)
	if c.mode == writing {
		for i := range width {
			c.buf[start-1-i] = byte((len(c.buf) - start) >> (8 * i))
		}
	}
}

// list codes up to limit items. A writer drops the rest, and a reader skips them.
func list[T any](c *coder, items *[]T, limit int, each func(*T, *coder)) {
	n := uint8(min(len(*items), limit))
	u8(c, &n)
	if c.mode == reading && n > 0 {
		if c.require(int(n) <= len(c.buf)); c.failed {
			return
		}
		*items = make([]T, n)
	}
	for i := range int(n) {
		each(&(*items)[i], c)
	}
	if c.mode == reading && int(n) > limit {
		*items = (*items)[:limit:limit]
	}
}

// optional codes a value that may be absent.
func optional[T any](c *coder, v **T, each func(*T, *coder)) {
	present := *v != nil
	c.flag(&present)
	if !present {
		return
	}
	if c.mode == reading {
		*v = new(T)
	}
	each(*v, c)
}
