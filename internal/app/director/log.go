package director

// Every decision is a signed record in the archive's log, which the keepers and both origins hold. A record's Seq is the decision's date.

import (
	"slices"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

// LogExchange merges the origin's decisions with the log, in both directions.
type LogExchange struct {
	logged  map[decision.Key]unit.Instant // the latest that the log has, or has been sent
	moments momentExchange
}

// Read returns the log's decisions that are later than the set's, and that an origin with these flags can take now.
func (x *LogExchange) Read(set decision.Set, log archive.DecisionLog, flags Flags, reopening bool) (later []decision.Decision) {
	for _, s := range log.Settings {
		theirs := s.Decided()
		switch {
		case decision.Compare(theirs, set.Get(theirs.Key)) <= 0:
		case log.Recovering && theirs.Key.Kind() == telescopeKind && theirs.Value != "":
			// Its key may have leaked, and its removal be on keepers that are off.
		case reopening && theirs.Key.Kind() == decision.End.Kind():
			// An end that a new --reopen would take back is not carried out, however briefly.
		default:
			later = append(later, theirs)
		}
	}
	later = withoutUnfitRate(later, set, flags)
	later = append(later, missedBreak(set.Merge(later...), log, unit.Never)...)
	later = append(later, firstReopenings(set.Merge(later...), log)...)
	return append(later, x.moments.read(set.Merge(later...), log)...)
}

// readSince is Read for an origin whose --reopen, unless reopenedAt is zero, has yet to prove old or new. It has been on air since then.
func (x *LogExchange) readSince(reopenedAt unit.Instant, set decision.Set, log archive.DecisionLog, flags Flags) []decision.Decision {
	before := missedBreak(set, log, reopenedAt)
	return append(before, x.Read(set.Merge(before...), log, flags, reopenedAt != 0)...)
}

// missedBreak returns a record of the time off air after the log's end, if the set has replaced that end without knowing of it.
// That time lasts until the set's next decision, or until latest.
func missedBreak(set decision.Set, log archive.DecisionLog, latest unit.Instant) []decision.Decision {
	i := slices.IndexFunc(log.Settings, func(s catalogue.Setting) bool { return s.Key == string(decision.End) })
	if i < 0 || decision.Compare(log.Settings[i].Decided(), set.Get(decision.End)) >= 0 {
		return nil
	}
	return addedTo(set, set.KeepingEndOf(decision.Set{}.Merge(log.Settings[i].Decided()), latest))
}

// firstReopenings shortens each break that another origin had ended sooner. That one may never return to say so.
func firstReopenings(set decision.Set, log archive.DecisionLog) []decision.Decision {
	var breaks []decision.Decision
	for _, s := range slices.Concat(log.OldBreaks, log.Settings) {
		breaks = append(breaks, s.Decided())
	}
	return addedTo(set, set.KeepingReopenings(breaks))
}

func addedTo(set, with decision.Set) []decision.Decision {
	return slices.DeleteFunc(slices.Clone(with.All()), func(d decision.Decision) bool { return d == set.Get(d.Key) })
}

// Write records the decisions that the log lacks, all in one entry, since some are judged together. What is only assumed is no decision.
func (x *LogExchange) Write(set decision.Set, log archive.DecisionLog, record func(...catalogue.File) error) {
	if x.logged == nil {
		x.logged, x.moments.sent = map[decision.Key]unit.Instant{}, map[decision.Key]unit.Instant{}
	}
	for _, s := range log.Settings {
		theirs := s.Decided()
		x.logged[theirs.Key] = max(x.logged[theirs.Key], theirs.At)
	}
	lacked := slices.DeleteFunc(slices.Clone(set.All()), func(d decision.Decision) bool { return d.Basis != decision.Decided || d.At <= x.logged[d.Key] })
	markers, records := x.moments.lacked(set, log.Marks)
	for _, d := range lacked {
		// No control or flag takes a value that is too long for a record.
		if f, err := catalogue.SettingOf(d).Decision(); err == nil {
			records = append(records, f)
		}
	}
	if len(records) == 0 {
		return
	}
	err := record(records...)
	if err != nil {
		return // the next call tries again
	}
	for _, d := range lacked {
		x.logged[d.Key] = d.At
	}
	for _, d := range markers {
		x.moments.sent[d.Key] = d.At
	}
}
