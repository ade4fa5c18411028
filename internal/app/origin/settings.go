package origin

import (
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

// settingExchange keeps the title, the countdown, the telescopes and the sealed secrets in the archive, and merges them from there as it would from the
// other origin. So they come back to an origin that has only its key. A record's Seq is its version.
type settingExchange struct{ sent map[decision.Key]unit.Instant }

func isSetting(key decision.Key) bool {
	return key == titleKey || key == startsKey || key.Kind() == telescopeKind || key.Kind() == secretKind || key.Kind() == replacedKind
}

// exchange records the decisions that the archive lacks, and returns the archive's that are later.
// An origin that is recovering takes no telescope back yet: its key may have leaked, and its removal be on keepers that are off.
func (x *settingExchange) exchange(set decision.Set, archived []catalogue.Setting, recovering bool, record func(catalogue.Setting) error) (later []decision.Decision) {
	if x.sent == nil {
		x.sent = map[decision.Key]unit.Instant{}
	}
	for _, s := range archived {
		theirs := decision.Decision{Key: decision.Key(s.Key), Value: s.Value, Basis: decision.Decided, At: unit.Instant(s.Seq)}
		waits := recovering && theirs.Key.Kind() == telescopeKind && theirs.Value != ""
		if x.sent[theirs.Key] = max(x.sent[theirs.Key], theirs.At); isSetting(theirs.Key) && !waits && decision.Compare(theirs, set.Get(theirs.Key)) > 0 {
			later = append(later, theirs)
		}
	}
	for _, own := range set.All() {
		// Every broadcast begins with an empty title and countdown, which need no record.
		sent, known := x.sent[own.Key]
		if !isSetting(own.Key) || own.Basis != decision.Decided || own.At <= sent || own.Value == "" && !known && own.Key.Kind() != telescopeKind {
			continue
		}
		if record(catalogue.Setting{Key: string(own.Key), Value: own.Value, Seq: uint64(own.At)}) == nil {
			x.sent[own.Key] = own.At
		}
	}
	return later
}
