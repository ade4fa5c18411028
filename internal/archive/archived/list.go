package archived

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chain"
)

// maxRows bounds one keeper's list. It is three days of chunks.
const maxRows = 1 << 18

// A row's bits.
const keyframeBit, availableBit, unseenBit, breakBit, doubtBit, endBit = 1, 2, 4, 8, 16, 32

// rowTail is the size of a row's bits and media.Pictures.
const rowTail = 1 + 4 + 2 + 1

var errMalformed = errors.New("the list is malformed")

// List is the show in one keeper's catalogue, as a browser gets it in CBOR.
type List struct {
	_           struct{} `cbor:",toarray"`
	Informed    bool
	Heads       Heads
	Checkpoints []SignedCheckpoint
	Stretches   []Stretch
}

// Stretch is chunks of one run that follow each other. The entries of all would be a hundred times as large. Those
// of the two ends show that the origin signed these numbers, so a keeper cannot make up a part of the show.
type Stretch struct {
	_           struct{} `cbor:",toarray"`
	First, Last []byte   // signed entries
	// Rows has for each chunk its milliseconds after the one before, as a varint, a byte of bits, and its media.Pictures.
	Rows []byte
}

// Row is a chunk in a list. Only its number, its run and its link are sure.
type Row struct {
	At        Place
	Available bool // some keeper that has it answers
	Break     bool // it does not continue the chunk before, so the time between them is not played
	// MaybeOffAir is as in chain.MaybeOffAir.
	MaybeOffAir bool
	AfterEnd    bool // the broadcast was ended since the chunk before
}

// Place implements Placed.
func (r Row) Place() Place {
	r.At.Break = r.Break
	return r.At
}

func (r Row) milliseconds() int64 { return time.Duration(r.At.Time).Milliseconds() }

// extends reports whether the row may come after another in a stretch, whose rows all get the record of its ends.
func (r Row) extends(last Row) bool {
	return r.At.Follows(last.At) && (r.At.Link == last.At.Link || chain.RecordOf(r.At.Link).Tape == chain.RecordOf(last.At.Link).Tape)
}

// Stretches packs rows that are sorted by number. entry gives the signed entry of the row with that index.
func Stretches(rows []Row, entry func(int) ([]byte, error)) (stretches []Stretch, err error) {
	var members [][]int        // the indexes of each stretch's rows
	latest := map[string]int{} // the latest stretch of each run
	for i, row := range rows {
		s, found := latest[row.At.Run]
		if !found || !row.extends(rows[members[s][len(members[s])-1]]) {
			s, members = len(members), append(members, nil)
			latest[row.At.Run] = s
		}
		members[s] = append(members[s], i)
	}
	for _, indexes := range members {
		first, errFirst := entry(indexes[0])
		last, errLast := entry(indexes[len(indexes)-1])
		if err := cmp.Or(errFirst, errLast); err != nil {
			return nil, err
		}
		s, before := Stretch{First: first, Last: last}, rows[indexes[0]]
		for _, i := range indexes {
			var bits byte
			if rows[i].At.Keyframe {
				bits |= keyframeBit
			}
			if rows[i].At.Unseen {
				bits |= unseenBit
			}
			if rows[i].Break {
				bits |= breakBit
			}
			if rows[i].MaybeOffAir {
				bits |= doubtBit
			}
			if rows[i].AfterEnd {
				bits |= endBit
			}
			if rows[i].Available {
				bits |= availableBit
			}
			s.Rows, before = append(binary.AppendVarint(s.Rows, rows[i].milliseconds()-before.milliseconds()), bits), rows[i]
			s.Rows = binary.BigEndian.AppendUint32(s.Rows, rows[i].At.Print)
			s.Rows = append(binary.BigEndian.AppendUint16(s.Rows, rows[i].At.Opening), rows[i].At.Count)
		}
		stretches = append(stretches, s)
	}
	return stretches, nil
}

// MarkAvailable says so of each of its rows.
func (s Stretch) MarkAvailable() {
	for packed := s.Rows; ; {
		_, n := binary.Varint(packed)
		if n <= 0 || n+rowTail > len(packed) {
			return
		}
		packed[n] |= availableBit
		packed = packed[n+rowTail:]
	}
}

// appendRows checks the stretch's two ends, and appends what lies from one to the other.
func (s Stretch) appendRows(rows []Row, origin identity.Key) ([]Row, error) {
	first, _, errFirst := openEntry(origin, s.First)
	last, _, errLast := openEntry(origin, s.Last)
	if err := cmp.Or(errFirst, errLast); err != nil {
		return nil, err
	}
	at := first
	for packed := s.Rows; len(packed) > 0; at.Seq++ {
		step, n := binary.Varint(packed)
		if n <= 0 || n+rowTail > len(packed) || len(rows) == maxRows {
			return nil, errMalformed
		}
		at.Time += unit.Instant(step) * unit.Instant(time.Millisecond)
		bits := packed[n]
		at.Keyframe, at.Unseen, at.Print = bits&keyframeBit != 0, bits&unseenBit != 0, binary.BigEndian.Uint32(packed[n+1:])
		at.Opening, at.Count = binary.BigEndian.Uint16(packed[n+5:]), packed[n+7]
		rows, packed = append(rows, Row{at, bits&availableBit != 0, bits&breakBit != 0, bits&doubtBit != 0, bits&endBit != 0}), packed[n+rowTail:]
		at.Link = last.Link // a run's record only grows
	}
	if !at.Follows(last) {
		return nil, errMalformed
	}
	return rows, nil
}

// Survey joins several keepers' lists, as a program's search does: a chunk is in the show if any keeper lists it
// and no Ruling takes it out, and the origin's checkpoints say what that is complete for.
type Survey struct {
	origin      identity.Key
	keepers     map[string]*listed
	reached     Heads
	decided     Heads // how far a catalogue must reach to have the records of every Ruling
	informed    bool
	checkpoints Checkpoints
}

// listed is the rows of all of a keeper's lists, and the heads and the Ruling.Kept of the furthest.
type listed struct {
	rows  []Row
	heads Heads
	kept  []byte
}

// NewSurvey returns one that has no list yet.
func NewSurvey(origin identity.Key) *Survey {
	return &Survey{origin: origin, keepers: map[string]*listed{}, reached: Heads{}, decided: Heads{}}
}

// Add takes a keeper's List and any Ruling after it, unless they have something that the origin did not sign.
func (s *Survey) Add(keeper string, list []byte) (err error) {
	r := items(list)
	if r.length() != 4 {
		return errMalformed
	}
	informed, heads := r.flag(), r.heads()
	var checkpoints []SignedCheckpoint
	for range min(r.length(), maxCheckpoints+1) {
		checkpoints = append(checkpoints, r.text())
	}
	if _, err := s.checkpoints.Add(s.origin, checkpoints...); err != nil {
		return err
	}
	var rows []Row
	for range r.length() {
		r.length()
		if rows, err = (Stretch{First: r.text(), Last: r.text(), Rows: r.text()}).appendRows(rows, s.origin); err != nil {
			return err
		}
	}
	decided, kept, err := r.ruling(s.origin)
	if err != nil {
		return err
	} else if decided.Ahead(heads) {
		return errMalformed
	}
	k := s.keepers[keeper]
	if k == nil {
		k = new(listed)
		s.keepers[keeper] = k
	}
	// A keeper that has lost its disk since its last list must not take back chunks that reached still counts.
	if !k.heads.Ahead(heads) {
		k.heads, k.kept, s.decided = heads, kept, s.decided.Furthest(decided)
	}
	rows = append(rows, k.rows...)
	slices.SortStableFunc(rows, byName)
	k.rows = slices.CompactFunc(rows, func(a, b Row) bool { return byName(a, b) == 0 })
	s.reached, s.informed = s.reached.Furthest(heads), s.informed || informed
	return nil
}

func byName(a, b Row) int {
	return cmp.Or(cmp.Compare(a.At.Seq, b.At.Seq), cmp.Compare(a.At.Run, b.At.Run))
}

// Show returns the show in the lists so far. Where they differ about a chunk, it has the middle time and print, is unseen or a break if most say so,
// and is a keyframe, available or in doubt if any says so.
func (s *Survey) Show(read chain.Reader) []Row {
	var all, joined []Row
	for _, k := range s.keepers {
		all = append(all, k.rows...)
	}
	slices.SortStableFunc(all, func(a, b Row) int { return cmp.Or(byName(a, b), cmp.Compare(a.At.Time, b.At.Time)) })
	for len(all) > 0 {
		count := 1
		for count < len(all) && byName(all[0], all[count]) == 0 {
			count++
		}
		row, unseen, broke := all[count/2], 0, 0
		for _, other := range all[:count] {
			row.At.Keyframe, row.Available = row.At.Keyframe || other.At.Keyframe, row.Available || other.Available
			row.MaybeOffAir, row.AfterEnd = row.MaybeOffAir || other.MaybeOffAir, row.AfterEnd || other.AfterEnd
			if other.At.Unseen {
				unseen++
			}
			if other.Break {
				broke++
			}
		}
		slices.SortStableFunc(all[:count], func(a, b Row) int { return cmp.Compare(a.At.Print, b.At.Print) }) // a second kind of sort would add to the page's download
		row.At.Pictures, row.At.Unseen, row.Break = all[count/2].At.Pictures, 2*unseen > count, 2*broke > count
		if all = all[count:]; s.stands(row.At) {
			joined = append(joined, row)
		}
	}
	for i, caught := range chain.CaughtUp(joined) {
		joined[i].At.CaughtUp = caught
	}
	show, _ := chain.ShowWith(joined, read)
	return show
}

// Coverage says what the show is complete for. The error is the reason, if any, to think that it misses chunks.
func (s *Survey) Coverage() (Coverage, error) {
	reached, lists := s.witnesses()
	coverage, err := Evidence{Heads: reached, Checkpoints: s.checkpoints.All(), Informed: s.informed}.Judge()
	if err == nil && lists < 2 {
		err = ErrOneKeepersWord // a page does not read the signed logs, which would check it
	}
	return coverage, err
}
