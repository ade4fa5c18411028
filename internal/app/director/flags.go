package director

// When a flag counts as a decision.
//
// A flag that differs from the data folder's last may still be an old one, since any start may be from an old disk. So at first it
// replaces only the decision that the folder has. Each origin also records among the decisions which values its flags have had.
// Once the other origin or the keepers have added their records, those show whether the flag is new, and is to replace the decisions that the folder had missed.

import (
	"fmt"
	"slices"
	"strings"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

// Flags are those that stand for decisions. One is a new decision only at the start at which its value changes.
type Flags struct {
	Title      string    `json:"title_flag,omitempty"`
	StartsMS   int64     `json:"starts_flag_ms,omitempty"`
	Rate       unit.Rate `json:"rate_flag_bps,omitempty"` // zero if no start is remembered
	Upload     unit.Rate `json:"upload_flag_bps,omitempty"`
	Telescopes []string  `json:"telescope_flags,omitempty"`
	PhonesOff  bool      `json:"phones_off_flag,omitempty"`
	Trusted    string    `json:"trusted_flag,omitempty"` // the value of decision.Trusted
	Backup     bool      `json:"backup_flag,omitempty"`

	// Expect and ExpectAt are as they were typed, and Open reads Expected from them.
	Expect   string               `json:"expect_flag,omitempty"`
	ExpectAt string               `json:"expect_at_flag,omitempty"`
	Expected decision.Expectation `json:"expected_flag,omitzero"`
}

// values returns the decision that each flag stands for.
func (f Flags) values() map[decision.Key]string {
	values := map[decision.Key]string{titleKey: f.Title, startsKey: timedValue(f.StartsMS, ""), decision.Rate: decision.RateValue(f.Rate), phonesKey: phonesValue(f.PhonesOff)}
	values[decision.Expected], values[decision.Trusted] = f.Expected.Value(), f.Trusted
	for _, name := range f.Telescopes {
		values[telescopeKey(name)] = strings.TrimSpace(name)
	}
	return values
}

// sameValue reports whether two values for a key say the same. A telescope's name may be written in any case.
func sameValue(key decision.Key, a, b string) bool {
	return a == b || key.Kind() == telescopeKind && (a == "") == (b == "")
}

const (
	// A decision of flagKind records a flagUse, and is dated by its start.
	flagKind = "flag"
	// flagFormat gives its backup, key and changed. An equals sign and the flag's value follow.
	flagFormat = "%t %s %t"
)

// A flagID names one flag of one of the two origins.
type flagID struct {
	backup bool
	key    decision.Key
}

// A flagUse is the value with which an origin was started.
type flagUse struct {
	flagID
	value string
	at    unit.Instant
	// changed says that the data folder remembered another value.
	changed bool
}

func (u flagUse) record() decision.Decision {
	value := fmt.Sprintf(flagFormat, u.backup, u.key, u.changed) + " =" + u.value
	return decision.Decision{Key: decision.KeyOf(flagKind, fmt.Sprint(u.at, value)), Value: value, Basis: decision.Decided, At: u.at}
}

// firstUses returns, for each flag, the start since which it has had its latest value. They are in the order of their dates.
func firstUses(set decision.Set) (uses []flagUse) {
	for _, d := range slices.Backward(set.All()) {
		if d.Key.Kind() != flagKind {
			continue
		}
		head, value, _ := strings.Cut(d.Value, " =")
		u := flagUse{value: value, at: d.At}
		if _, err := fmt.Sscanf(head, flagFormat, &u.backup, &u.key, &u.changed); err != nil {
			continue
		}
		if before, known := useOf(uses, u.flagID); !known || !sameValue(u.key, before.value, u.value) {
			uses = append(slices.DeleteFunc(uses, func(old flagUse) bool { return old.flagID == u.flagID }), u)
		}
	}
	return uses
}

func useOf(uses []flagUse, id flagID) (use flagUse, known bool) {
	if i := slices.IndexFunc(uses, func(u flagUse) bool { return u.flagID == id }); i >= 0 {
		return uses[i], true
	}
	return flagUse{}, false
}

// recordFlags returns a record of each flag whose value the set does not know. last is nil if the folder cannot say which have changed.
func recordFlags(set decision.Set, last *Flags, given Flags, now unit.Instant) (records []decision.Decision) {
	uses, values := firstUses(set), given.values()
	before := values
	if last != nil {
		before = last.values()
	}
	// A telescope that is no longer named has the empty value.
	for key := range before {
		values[key] += ""
	}
	for _, u := range uses {
		values[u.key] += ""
	}
	for key, value := range values {
		id, changed := flagID{given.Backup, key}, !sameValue(key, before[key], value)
		if known, _ := useOf(uses, id); changed || !sameValue(key, known.value, value) {
			records = append(records, flagUse{id, value, max(now, known.at+1), changed}.record())
		}
	}
	return records
}

// keepTrusting decides on an origin's trusted keepers if no others are decided on. So trust ends only once neither origin names any.
func (d *draft) keepTrusting(flag string) {
	if stands := d.Get(decision.Trusted); flag != "" && (stands.Value == "" || stands.Basis != decision.Decided) {
		d.put(decision.Trusted, flag)
	}
}

// overruledByFlags returns a new decision for each that is older than a new flag, and says otherwise. Each is dated
// just after the one that it replaces, so that it undoes none of which the set has yet to hear.
func overruledByFlags(set decision.Set) (made []decision.Decision) {
	settled := map[decision.Key]bool{}
	for _, u := range slices.Backward(firstUses(set)) {
		if !u.changed || settled[u.key] {
			continue
		}
		settled[u.key] = true // by the later of the two origins' flags
		if stands := set.Get(u.key); stands.At < u.at && !sameValue(u.key, stands.Value, u.value) {
			made = append(made, set.Next(0, u.key, u.value))
		}
	}
	return made
}
