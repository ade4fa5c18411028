package lzma

import "math"

const (
	oddsBits = 11
	certain  = 1 << oddsBits
	// Each bit moves its odds by this power of a half of the way towards itself.
	learning = 5
)

// odds is the chance of a zero bit, in parts of certain, counted from a half.
type odds int16

func (o odds) ofZero() int { return int(o) + certain/2 }

// price is in 64ths of a bit.
type price int32

const (
	oneBit    price = 64
	unreached price = math.MaxInt32
)

var prices = func() (byChance [certain]price) {
	for chance := 1; chance < certain; chance++ {
		byChance[chance] = price(math.Round(-math.Log2(float64(chance)/certain) * float64(oneBit)))
	}
	return byChance
}()

// rangeCoder writes bits. A nil one writes nothing and learns nothing, and returns what the bits would cost.
type rangeCoder struct {
	out   []byte
	low   uint64
	width uint32
}

func newRangeCoder() *rangeCoder { return &rangeCoder{out: []byte{0}, width: math.MaxUint32} }

func (c *rangeCoder) bit(o *odds, one bool) price {
	chance := o.ofZero()
	switch {
	case c == nil && one:
		return prices[certain-chance]
	case c == nil:
		return prices[chance]
	}
	bound := c.width >> oddsBits * uint32(chance)
	if one {
		*o -= odds(chance >> learning)
		c.narrow(bound, c.width-bound)
	} else {
		*o += odds((certain - chance) >> learning)
		c.narrow(0, bound)
	}
	return 0
}

// number writes the low bits of a value from the highest down, each with odds that depend on those before it.
func (c *rangeCoder) number(tree []odds, value, bits int) (total price) {
	for node := 1; bits > 0; bits-- {
		bit := value >> (bits - 1) & 1
		total += c.bit(&tree[node], bit == 1)
		node = node<<1 | bit
	}
	return total
}

// even is number for bits that are as likely one as zero.
func (c *rangeCoder) even(value, bits int) price {
	for i := bits - 1; c != nil && i >= 0; i-- {
		half := c.width / 2
		c.narrow(half*uint32(value>>i&1), half)
	}
	return price(bits) * oneBit
}

func (c *rangeCoder) narrow(skip, width uint32) {
	c.low, c.width = c.low+uint64(skip), width
	if c.width < 1<<24 {
		c.shift()
	}
}

// shift writes the top byte of low, after carrying its overflow into the bytes before.
func (c *rangeCoder) shift() {
	for i, carry := len(c.out)-1, c.low>>32 != 0; carry; i-- {
		c.out[i]++
		carry = c.out[i] == 0
	}
	c.out = append(c.out, byte(c.low>>24))
	c.low, c.width = c.low&0xffffff<<8, c.width<<8
}

func (c *rangeCoder) finish() []byte {
	for range 4 {
		c.shift()
	}
	return c.out
}
