package fakedisk

import (
	"io"
	"math"
	"slices"
	"sort"
	"unique"
)

// sharedBytes is the least write that is worth looking for on other disks.
const sharedBytes = 4 << 10

// content is a value: what it has is never changed in place. Holes read as zeros.
type content struct {
	extents []extent // in order, and apart
	size    int64
}

type extent struct {
	at     int64
	data   string
	shared unique.Handle[string] // keeps the write that data is part of findable
}

func (e extent) end() int64 { return e.at + int64(len(e.data)) }

func (c content) from(at int64) []extent {
	return c.extents[sort.Search(len(c.extents), func(i int) bool { return c.extents[i].end() > at }):]
}

// between returns a new list of what lies in a span.
func (c content) between(from, to int64) (parts []extent) {
	for _, e := range c.from(from) {
		if e.at >= to {
			break
		}
		start := max(e.at, from)
		parts = append(parts, extent{start, e.data[start-e.at : min(e.end(), to)-e.at], e.shared})
	}
	return parts
}

func (c content) with(p []byte, at int64) content {
	if len(p) == 0 {
		return c
	}
	e := extent{at: at}
	if len(p) >= sharedBytes {
		e.shared = unique.Make(string(p)) // it copies only bytes that it has not seen
		e.data = e.shared.Value()
	} else {
		e.data = string(p)
	}
	if at >= c.size {
		// An older value is a prefix of this one, so the room beyond is free.
		return content{append(c.extents, e), e.end()}
	}
	return content{slices.Concat(c.between(0, at), []extent{e}, c.between(e.end(), math.MaxInt64)), max(c.size, e.end())}
}

// resized cuts the content short, or extends it with a hole.
func (c content) resized(size int64) content {
	if size == c.size {
		return c
	}
	return content{c.between(0, size), size}
}

func (c content) read(p []byte, at int64) (n int, err error) {
	if left := max(0, c.size-at); left < int64(len(p)) {
		p, err = p[:left], io.EOF
	}
	for _, e := range c.from(at) {
		start := max(e.at, at)
		if start >= at+int64(len(p)) {
			break
		}
		clear(p[n : start-at])
		n = int(start-at) + copy(p[start-at:], e.data[start-e.at:])
	}
	clear(p[n:])
	return len(p), err
}
