package chain

import (
	"cmp"
	"slices"
)

// Kind says what a Note is about.
type Kind string

// The kinds.
const (
	// Fork is for chunks of one origin, during which the other had different pictures. Both are kept, these first.
	Fork Kind = "fork"
	// Repeat is for chunks whose pictures the show also has from the other origin, at another date, or that could not be compared with those. Both are kept.
	Repeat Kind = "possible-repeat"
	// Unordered is for chunks that are dated before some with lower numbers, where no record says which came first.
	Unordered Kind = "order-unknown"
	// Undated is for a sender's seconds whose dates are from a clock that was never compared with the one that dated the show then.
	Undated Kind = "date-unknown"
	// Unaired is for chunks that are left out because the audience was given others at that time.
	Unaired Kind = "unaired"
	// Rivals is for chunks that are left out because another run has used their numbers.
	Rivals Kind = "rivals"
	// Late is for a sender's seconds that came too late for viewers. They are in their place.
	Late Kind = "not-seen-live"
	// LeadIn is for a sender's seconds that are kept though another source was on air, because late ones cannot be decoded without them.
	LeadIn Kind = "lead-in"
	// Displaced is for a sender's seconds that are left out, because another telescope, or another sender of theirs, was on air.
	Displaced Kind = "displaced"
	// MaybeOffAir is for chunks whose origin had not heard of an end, and whose clock was never compared for sure with the one that dated it.
	// By their dates they were on air, so they are kept.
	MaybeOffAir Kind = "maybe-off-air"
	// MaybeOnAir is for such chunks that were off air by their dates. They are left out.
	MaybeOnAir Kind = "maybe-on-air"
	// NoKeyframe is for chunks of the show that cannot be decoded, because it lacks pictures that they depend on. Only one who reads them can tell.
	NoKeyframe Kind = "no-keyframe"
	// Unaccounted is for chunks that are left out for no known reason. That is a fault of this program.
	Unaccounted Kind = "unaccounted"
)

// A Note names chunks for which the records do not give one plain show.
type Note struct {
	Kind Kind   `json:"kind"`
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

type notes []Note

func (ns *notes) add(kind Kind, seq uint64) {
	if n := len(*ns); n > 0 && (*ns)[n-1].Kind == kind && (*ns)[n-1].To+1 == seq {
		(*ns)[n-1].To = seq
		return
	}
	*ns = append(*ns, Note{kind, seq, seq})
}

// NotesOn returns notes of one kind that name the given chunks.
func NotesOn[C Placed](kind Kind, chunks []C) []Note {
	var ns notes
	for _, c := range chunks {
		ns.add(kind, c.Place().Seq)
	}
	return ns
}

// Order says what decides between runs that have not met.
type Order bool

// The orders.
const (
	ByNumber Order = false
	ByDate   Order = true
)

// Show makes one show of chunks that are sorted by number and then by run. It has each second once, and prefers the copy
// that viewers were given. A hole in one run is filled from another, so the numbers need not rise.
// It reads no chunk, so it takes runs that share no cut for a fork.
func Show[C Placed](chunks []C) ([]C, []Note) { return ShowWith(chunks, nil) }

// ShowWith is Show for a caller that can read chunks.
func ShowWith[C Placed](chunks []C, read Reader) ([]C, []Note) {
	part := PartOf(chunks, Options{Clocks: ClocksOf(chunks), Tails: TailsOf(chunks), Read: read})
	return part.Show, part.Notes
}

// Options say how PartOf puts a show together.
type Options struct {
	Clocks Clocks // of all the broadcast's chunks
	Tails  Tails  // likewise
	Order  Order
	Read   Reader // may be nil
	// SeekRepeats has Read get the first and last chunks of each run, to find pictures that the other origin has at any other date.
	SeekRepeats bool
	// EverySender keeps the seconds of a sender that waited while another of its telescope was on air.
	EverySender bool
}

// Part is the show that some of a broadcast's chunks make.
type Part[C Placed] struct {
	Show  []C
	Notes []Note
	// Continues says for each chunk of Show whether its pictures are known to go on from those of the one before.
	Continues []bool
}

// PartOf is ShowWith for some of the chunks.
func PartOf[C Placed](chunks []C, opt Options) Part[C] {
	chosen, notes := showOf(placesOf(chunks), opt)
	part := Part[C]{Notes: notes}
	for i, s := range chosen {
		part.Show, part.Continues = append(part.Show, chunks[s.index]), append(part.Continues, i > 0 && s.goesOnFrom(chosen[i-1]))
	}
	return part
}

func showOf(places []Place, opt Options) ([]*second, []Note) {
	m := merger{tails: opt.Tails, finder: finder{read: opt.Read, tried: map[[2]*second]bool{}}}
	all := m.withUniqueNumbers(places)
	runs := slices.DeleteFunc(runsOf(all, opt.Clocks), (*run).isSentLate)
	keepTogether(runs)
	if opt.Order == ByDate {
		slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.clock.root.began, b.clock.root.began) })
	}
	for i, r := range runs {
		r.rank = i
		if opt.Order == ByNumber && slices.ContainsFunc(runs[:i], r.mayPrecede) {
			m.notes = append(m.notes, Note{Unordered, r.first().Seq, r.last().Seq})
		}
		m.add(r)
	}
	chosen := inDecodingOrder(m.withTapes(withoutCovered(choose(m.show)), all, opt))
	if slices.ContainsFunc(runs, func(r *run) bool { return !r.hasMet(runs[0]) }) {
		m.noteRepeats(chosen)
	}
	if opt.SeekRepeats && opt.Read != nil {
		m.seekRepeats(chosen)
	}
	m.noteUnaccounted(chosen, all)
	return chosen, m.notes
}

// withUniqueNumbers is for two origins that share a key, do not know of each other, and have used the same numbers.
// Like a viewer, it stays with one run until that has a gap.
func (m *merger) withUniqueNumbers(places []Place) []second {
	seconds := make([]second, 0, len(places))
	var last Place
	var record Record
	caught, _ := caughtUp(places)
	for i, p := range places {
		p.Unseen = p.Unseen && !p.CaughtUp && !caught[i]
		if i > 0 && p.Seq <= last.Seq+1 && !p.Follows(last) {
			m.notes.add(Rivals, p.Seq)
			continue
		}
		if p.Link != last.Link {
			record = RecordOf(p.Link)
		}
		if record.Undated {
			m.notes.add(Undated, p.Seq)
		}
		seconds, last = append(seconds, second{Place: p, index: i, sent: record.Tape.Second(p.Seq), telescope: record.Tape.Telescope}), p
	}
	return seconds
}
