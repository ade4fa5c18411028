package archived

// items is CBOR that is yet to be read. Once it has run out, it gives zeros.
type items []byte

// CBOR's major types, and two of its simple values.
const (
	negative, byteString, textString, array = 1, 2, 3, 4
	cborTrue, cborNull                      = 0xf5, 0xf6
)

func (r *items) number() uint64 {
	number, _ := r.next()
	return number
}

func (r *items) integer() int64 {
	if len(*r) > 0 && (*r)[0]>>5 == negative {
		return -1 - int64(r.number())
	}
	return int64(r.number())
}

func (r *items) text() []byte {
	_, text := r.next()
	return text
}

func (r *items) flag() bool { return string(r.take(1)) == string([]byte{cborTrue}) }

// length reads the head of an array or a map. It gives -1 for null, and never more than the bytes that are left.
func (r *items) length() int {
	if len(*r) > 0 && (*r)[0] == cborNull {
		r.take(1)
		return -1
	}
	return int(min(r.number(), uint64(len(*r))))
}

func (r *items) heads() Heads {
	count := r.length()
	if count < 0 {
		return nil
	}
	heads := Heads{}
	for range count {
		log := r.number()
		heads[log] = uint32(r.number())
	}
	return heads
}

// indexes gives nil if there are none.
func (r *items) indexes() Indexes {
	count := r.length()
	if count <= 0 {
		return nil
	}
	all := Indexes{}
	for range count {
		log := r.number()
		for range r.length() {
			all[log] = append(all[log], uint32(r.number()))
		}
	}
	return all
}

// next reads an item's head, which gives a number or a length, and a string's bytes. An array's items follow it.
func (r *items) next() (number uint64, text []byte) {
	if len(*r) == 0 {
		return 0, nil
	}
	first := r.take(1)[0]
	if number = uint64(first & 31); number >= 24 {
		wide := r.take(1 << (number - 24))
		number = 0
		for _, b := range wide {
			number = number<<8 | uint64(b)
		}
	}
	if major := first >> 5; major == byteString || major == textString {
		text = r.take(number)
	}
	return number, text
}

// skip passes over one whole item.
func (r *items) skip() {
	for left := uint64(1); left > 0 && len(*r) > 0; left-- {
		isArray := (*r)[0]>>5 == array
		if length, _ := r.next(); isArray {
			left += length
		}
	}
}

func (r *items) take(n uint64) (taken []byte) {
	n = min(n, uint64(len(*r)))
	taken, *r = (*r)[:n], (*r)[n:]
	return taken
}
