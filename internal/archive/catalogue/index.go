package catalogue

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"slices"
	"strings"
)

// The index has a row in memory for each file of each entry, in the order of their names, so that a query
// reads only the entries that it returns. Rows are packed in blocks, which never change once they are made.
// journal/archive-queries.md has the options and their measurements.
const (
	blockRows = 256
	// New rows are merged in when a query needs them, or when there are leastPending and a sixteenth of all.
	leastPending = 4096
	// telescopeEnd parts the telescope from the name in a key. It sorts before any other byte.
	telescopeEnd = "\x00"
	// afterAll follows every key that starts with what it is appended to, since UTF-8 has no such byte.
	afterAll = "\xff"
)

// row is one file of one entry.
type row struct {
	key               string // the telescope and the name, in their normal form
	spelling          uint32 // tells apart the names that have one normal form; zero for that form itself
	formatsAgo        uint8
	added, time, size int64
	hash              hashStart
	at                Position
	file              uint16
}

func keyOf(path string) string { return strings.Replace(NormalName(path), "/", telescopeEnd, 1) }

func (r *row) path() string { return strings.Replace(r.key, telescopeEnd, "/", 1) }

func rowsOf(at Position, e *Entry) (rows []row) {
	for i, f := range e.Files {
		path := e.Telescope + "/" + f.Name
		r := row{keyOf(path), 0, e.formatsAgo, e.Added, f.Time, f.Size, startOf(f.Hash), at, uint16(i)}
		if NormalName(path) != path {
			r.spelling = crc32.Checksum([]byte(path), castagnoli) | 1
		}
		rows = append(rows, r)
	}
	return rows
}

func (r *row) sameName(other *row) bool { return r.key == other.key && r.spelling == other.spelling }

// compareRows orders by name, and the versions of a name as NewestFirst does.
func compareRows(a, b row) int {
	if order := strings.Compare(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.spelling, b.spelling), cmp.Compare(a.formatsAgo, b.formatsAgo), cmp.Compare(b.added, a.added),
		cmp.Compare(b.time, a.time), cmp.Compare(a.hash, b.hash), cmp.Compare(a.at.Run, b.at.Run), cmp.Compare(b.at.Index, a.at.Index))
}

// block is some rows, and has all that share a key. Each is written as its differences from the one before.
type block struct {
	first       string
	from, until int64 // the rows' times lie between them
	versions    int64 // see countVersions
	bytes       int64 // of those versions
	packed      []byte
}

func pack(rows []row) block {
	b := block{first: strings.Clone(rows[0].key), from: math.MaxInt64, until: math.MinInt64}
	b.versions, b.bytes = countVersions(rows)
	var out []byte
	var last row
	for _, r := range rows {
		shared := 0
		for shared < min(len(last.key), len(r.key)) && last.key[shared] == r.key[shared] {
			shared++
		}
		for _, n := range [...]int64{
			int64(shared), int64(len(r.key) - shared), int64(r.spelling)<<8 | int64(r.formatsAgo), r.added - last.added, r.time - last.time,
			r.size - last.size, int64(r.at.Run - last.at.Run), int64(r.at.Index) - int64(last.at.Index), int64(r.file) - int64(last.file),
		} {
			out = binary.AppendVarint(out, n)
		}
		out = binary.BigEndian.AppendUint64(append(out, r.key[shared:]...), uint64(r.hash))
		b.from, b.until, last = min(b.from, r.time), max(b.until, r.time), r
	}
	b.packed = bytes.Clone(out)
	return b
}

// unpacker reuses its memory from one block to the next.
type unpacker struct {
	rows []row
	keys []byte
	ends []int
}

// unpack's rows are valid until the next call. Their keys stay valid.
func (u *unpacker) unpack(b block) []row {
	u.rows, u.keys, u.ends = u.rows[:0], u.keys[:0], u.ends[:0]
	var r row
	for rest, lastKey := b.packed, 0; len(rest) > 0; {
		var n [9]int64
		for i := range n {
			value, size := binary.Varint(rest)
			n[i], rest = value, rest[size:]
		}
		start := len(u.keys)
		u.keys = append(append(u.keys, u.keys[lastKey:lastKey+int(n[0])]...), rest[:n[1]]...)
		r = row{"", uint32(n[2] >> 8), uint8(n[2]), r.added + n[3], r.time + n[4], r.size + n[5], hashStart(binary.BigEndian.Uint64(rest[n[1]:])),
			Position{r.at.Run + uint64(n[6]), r.at.Index + uint32(n[7])}, r.file + uint16(n[8])}
		u.rows, u.ends, lastKey, rest = append(u.rows, r), append(u.ends, len(u.keys)), start, rest[n[1]+8:]
	}
	keys, start := string(u.keys), 0
	for i, end := range u.ends {
		u.rows[i].key, start = keys[start:end], end
	}
	return u.rows
}

// blocks are in the order of their keys.
type blocks []block

// holding returns the place of the block in which a key belongs.
func (bs blocks) holding(key string) int {
	i, found := slices.BinarySearchFunc(bs, key, func(b block, key string) int { return strings.Compare(b.first, key) })
	if found {
		return i
	}
	return max(i-1, 0)
}

// with returns the blocks with more rows in them, and leaves bs as it is. It sorts rows.
func (bs blocks) with(rows []row) blocks {
	if len(rows) == 0 {
		return bs
	}
	slices.SortFunc(rows, compareRows)
	var u unpacker
	merged, done := make(blocks, 0, len(bs)+len(rows)/blockRows+1), 0
	for len(rows) > 0 {
		i, count := bs.holding(rows[0].key), len(rows)
		if i+1 < len(bs) {
			count, _ = slices.BinarySearchFunc(rows, bs[i+1].first, func(r row, key string) int { return strings.Compare(r.key, key) })
		}
		all := rows[:count]
		if i < len(bs) {
			all = append(u.unpack(bs[i]), all...)
			slices.SortFunc(all, compareRows)
			merged, done = append(merged, bs[done:i]...), i+1
		}
		for rows = rows[count:]; len(all) > 0; all = all[count:] {
			if count = len(all); count > 2*blockRows {
				count = blockRows
			}
			for count < len(all) && all[count].key == all[count-1].key {
				count++
			}
			merged = append(merged, pack(all[:count]))
		}
	}
	return append(merged, bs[done:]...)
}

// keyRange is the keys from one up to, and without, another.
type keyRange struct{ from, until string }

// names yields the rows of each name in the ranges, which must be in order and apart. It leaves out blocks
// that have no time in the filter's span. The caller may change the rows, which are valid until the next name.
func (bs blocks) names(ranges []keyRange, filter *Filter) iter.Seq[[]row] {
	return func(yield func([]row) bool) {
		var u unpacker
		var rows []row
		unpacked := -1
		for _, span := range ranges {
			for i := bs.holding(span.from); i < len(bs) && bs[i].first < span.until; i++ {
				if filter.From != 0 && bs[i].until < filter.From || filter.To != 0 && bs[i].from > filter.To {
					continue
				}
				if i != unpacked {
					rows, unpacked = u.unpack(bs[i]), i
				}
				for len(rows) > 0 && rows[0].key < span.until {
					count := 1
					for count < len(rows) && rows[count].sameName(&rows[0]) {
						count++
					}
					name := rows[:count]
					if rows = rows[count:]; name[0].key >= span.from && !yield(name) {
						return
					}
				}
			}
		}
	}
}

// telescopeLog is a telescope's part of one log.
type telescopeLog struct {
	telescope string
	run       uint64
}

// index is guarded by its Catalogue's mu.
type index struct {
	blocks     blocks
	pending    []row
	rows       int
	telescopes map[telescopeLog]uint32 // the index of the first entry
	records    []Position
	chunkLogs  map[uint64]bool // the logs that have chunks, which have no rows
}

func (x *index) add(at Position, e *Entry) {
	if x.telescopes == nil {
		x.telescopes, x.chunkLogs = map[telescopeLog]uint32{}, map[uint64]bool{}
	}
	switch {
	case e.IsRecord():
		x.records = append(x.records, at)
	case e.Telescope == Stream:
		x.chunkLogs[at.Run] = true
	default:
		if _, known := x.telescopes[telescopeLog{e.Telescope, at.Run}]; !known {
			x.telescopes[telescopeLog{e.Telescope, at.Run}] = at.Index
		}
		x.pending, x.rows = append(x.pending, rowsOf(at, e)...), x.rows+len(e.Files)
		if len(x.pending) > max(leastPending, x.rows/16) {
			x.merged()
		}
	}
}

// merged returns all rows. The result can be read without a lock.
func (x *index) merged() blocks {
	x.blocks, x.pending = x.blocks.with(x.pending), nil
	return x.blocks
}
