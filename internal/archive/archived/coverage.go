package archived

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxSpansSpelt is the most spans that a message lists one by one.
const maxSpansSpelt = 4

// clockSlack is how far the origin's clock may be ahead of the reader's before its spans count as misdated.
const clockSlack = 5 * time.Second

// Span is a time for which a list has everything that was archived. Run names the start of the origin that says so.
type Span struct {
	Run  string    `json:"run"`
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// paired says that the run has taken the other origin into account.
	paired bool
}

// rivals reports whether two spans overlap, and one of them knew nothing of the other's origin.
func (s Span) rivals(other Span) bool {
	return s.Run != other.Run && s.From.Before(other.To) && s.To.After(other.From) && !(s.paired && other.paired)
}

// Coverage says what a list is complete for. Unless it is current, nothing is known of other times.
type Coverage struct {
	Spans []Span // in the order in which they begin, by the origin's clock
	// ReadAt is when the list was read, by the reader's clock, or zero if that is not known.
	ReadAt time.Time
	// Current says that the list has everything, whatever its spans. Closed says that this is so for good. Only Evidence sets them.
	Current, Closed bool
	// Unproven says that all of this holds only if one of the two keepers that agree on the list is honest.
	Unproven bool
	// Notes are those of the checkpoints that have one.
	Notes [][]byte
}

// Cover returns the coverage of a list that was read up to heads.
func Cover(heads Heads, checkpoints []Checkpoint) (c Coverage) {
	for _, point := range checkpoints {
		if len(point.Note) > 0 {
			c.Notes = append(c.Notes, point.Note)
		}
		if point.From <= point.To && !point.Heads.Ahead(heads) {
			c.Spans = append(c.Spans, Span{runName(point.Run), time.Unix(0, point.From).UTC(), time.Unix(0, point.To).UTC(), point.Paired})
		}
	}
	return c
}

// Within returns what two lists are both complete for.
func (c Coverage) Within(other Coverage) (both Coverage) {
	both.ReadAt, both.Current, both.Closed = c.ReadAt, c.Current && other.Current, c.Closed && other.Closed
	both.Unproven, both.Notes = c.Unproven || other.Unproven, c.Notes
	for _, a := range c.Spans {
		for _, b := range other.Spans {
			if a.Run != b.Run {
				continue
			}
			if b.To.Before(a.To) {
				a = b
			}
			both.Spans = append(both.Spans, a)
		}
	}
	return both
}

func runName(run RunID) string { return fmt.Sprintf("%016x", run) }

// misdated reports whether a span ends in the reader's future, so that its times say nothing about now.
func (c Coverage) misdated(s Span) bool { return !c.ReadAt.IsZero() && s.To.Sub(c.ReadAt) > clockSlack }

// AsOf is the end of the latest span that is not misdated, or nil if there is none.
func (c Coverage) AsOf() (latest *time.Time) {
	for _, s := range c.Spans {
		if !c.misdated(s) && (latest == nil || s.To.After(*latest)) {
			latest = &s.To
		}
	}
	return latest
}

// NewestUntil returns the time up to which the list has every later version of an entry of that run,
// or nil if there is no such time. It is the end of the entry's own span, because a later span does
// not cover the time between the two, and a span that overlaps may have gone on unseen.
func (c Coverage) NewestUntil(run RunID) *time.Time {
	name := runName(run)
	i := slices.IndexFunc(c.Spans, func(s Span) bool { return s.Run == name })
	if i < 0 || c.misdated(c.Spans[i]) {
		return nil
	}
	own := &c.Spans[i]
	if slices.ContainsFunc(c.Spans, own.rivals) {
		return nil
	}
	return &own.To
}

const confirmed = "The origin confirms that the list is current."

const unproven = "That rests on the word of two keepers, so the list may be short if both of them lie."

// String describes the coverage in whole sentences.
func (c Coverage) String() string {
	if c.Unproven {
		c.Unproven = false
		return c.String() + " " + unproven
	} else if c.Closed {
		return "The archive is closed, and this list is complete."
	} else if len(c.Spans) == 0 && c.Current {
		return confirmed
	} else if len(c.Spans) == 0 {
		return "No checkpoint of the origin covers this list, so it is unknown whether the archive has more."
	}
	var overlap string
	for i, s := range c.Spans[1:] {
		if s.From.Before(c.Spans[i].To) && !(s.paired && c.Spans[i].paired) {
			overlap = " Spans overlap, and each covers one origin only: two ran on one key, or a clock was set back."
		}
	}
	if slices.ContainsFunc(c.Spans, c.misdated) {
		overlap += " A span ends in the future, so the origin's clock was wrong, or this computer's is."
	}
	rest := "Other times are unknown."
	if c.Current {
		rest = confirmed
	}
	return fmt.Sprintf("Complete%s for %s. %s%s", c.asOfWords(), c.archived(), rest, overlap)
}

func (c Coverage) asOfWords() string {
	if asOf := c.AsOf(); asOf != nil {
		return " as of " + asOf.Format(time.RFC3339)
	}
	return ""
}

// archived names the spans in words.
func (c Coverage) archived() string {
	var spans []string
	for _, s := range c.Spans {
		spans = append(spans, fmt.Sprintf("from %s to %s", s.From.Format(time.RFC3339), s.To.Format(time.RFC3339)))
	}
	if len(spans) > maxSpansSpelt {
		spans = []string{fmt.Sprintf("in %d earlier spans, which a list in JSON names,", len(spans)-1), spans[len(spans)-1]}
	}
	return "what the origin archived " + strings.Join(spans, " and ")
}

// NoSuch is the error for something that a list does not have, such as "item" or "file". Only a current list calls it
// absent. Any other gives ErrNotCurrent, and names its spans, since the item may have been archived between two of them.
func (c Coverage) NoSuch(what string) error {
	switch {
	case c.Current && (c.Closed || len(c.Spans) == 0):
		return fmt.Errorf("the archive has no such %s", what)
	case c.Current:
		return fmt.Errorf("the archive has no such %s%s among %s", what, c.asOfWords(), c.archived())
	case len(c.Spans) > 0:
		return fmt.Errorf("it is unknown whether the archive has it: there is no such %s%s among %s, but %w", what, c.asOfWords(), c.archived(), ErrNotCurrent)
	}
	return fmt.Errorf("it is unknown whether the archive has it: the keepers in reach list no such %s, but %w", what, ErrNotCurrent)
}

// CoverageReport is a Coverage in JSON.
type CoverageReport struct {
	AsOf        *time.Time `json:"as_of"`
	CompleteFor []Span     `json:"complete_for"`
	MayBeShort  bool       `json:"may_be_short"`
	Current     bool       `json:"current"`
	Closed      bool       `json:"closed"`
	Unproven    bool       `json:"unproven,omitempty"`
	Text        string     `json:"coverage"`
}

// Report describes the coverage of a list.
func (c Coverage) Report(mayBeShort bool) CoverageReport {
	return CoverageReport{c.AsOf(), append([]Span{}, c.Spans...), mayBeShort, c.Current, c.Closed, c.Unproven, c.String()}
}
