// Package decision holds what the operator has decided about a broadcast, in a form that two origins can merge.
// Each thing that can be decided has a key and its own version, and of two values for a key the later version
// holds. So origins that have exchanged their sets agree, whichever of them acts and whatever each has missed.
package decision

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"umbra/internal/base/unit"
)

// Key names one thing that can be decided.
type Key string

// KeyOf returns the key of one of many things of a kind, such as a marker.
func KeyOf(kind, name string) Key {
	sum := sha256.Sum256([]byte(name))
	return Key(fmt.Sprintf("%s/%x", kind, sum[:8]))
}

// Kind returns the kind that the key was made with.
func (k Key) Kind() string {
	kind, _, _ := strings.Cut(string(k), "/")
	return kind
}

// Basis says how a value came to be known. A higher one beats any date.
type Basis uint8

// The bases. An origin with no record cannot tell whether its flags are new, so it only assumes them.
const (
	AssumedByBackup Basis = iota + 1
	Assumed
	Recalled // a viewer had it from an earlier run
	Decided
)

// Decision is one value of a key. The empty value is a value like any other.
type Decision struct {
	Key   Key          `json:"key"`
	Value string       `json:"value"`
	Basis Basis        `json:"basis"`
	At    unit.Instant `json:"at"`
}

// Compare orders decisions from the earliest version. No two different ones are equal.
func Compare(a, b Decision) int {
	return cmp.Or(cmp.Compare(a.Basis, b.Basis), cmp.Compare(a.At, b.At), cmp.Compare(a.Value, b.Value), cmp.Compare(a.Key, b.Key))
}

const (
	// MaxNames is how many things of one kind the operator can name. A removal is never forgotten, since an origin that missed it may return at any time.
	MaxNames = 2000
	// maxHistory is how many stretches off air are kept, and how many times of markers. The oldest go first.
	maxHistory = 200
)

// SecretKind is that of a sealed token or stream key, and ReplacedKind that of the word that one is no longer valid.
const SecretKind, ReplacedKind = "secret", "replaced"

// MarkedKind is that of a time which a marker has had.
const MarkedKind = "marked"

// ChosenKind is that of a time at which a telescope was chosen, or went on air.
const ChosenKind = "chosen"

// ChosenOnKind is that of the clock and the date of such a choice. Its version may be later than that date.
const ChosenOnKind = "chosen-on"

// isHistory reports whether a kind tells of the past. Forgetting such a decision brings no earlier one back.
func isHistory(kind string) bool {
	return kind == offAirKind || kind == missedKind || kind == endClockKind || kind == MarkedKind || kind == ChosenKind || kind == ChosenOnKind || kind == clockSetKind
}

// Set is the latest decision for each key. It is never changed, so it may be shared. The zero Set is empty.
type Set struct {
	all    []Decision // the latest first
	byKey  map[Key]Decision
	digest uint64
}

// All returns the decisions, the latest first. The caller must not change them.
func (s Set) All() []Decision { return s.all }

// Digest is the same for two sets only if they are equal.
func (s Set) Digest() uint64 { return s.digest }

// Get returns a key's decision, or the zero Decision.
func (s Set) Get(key Key) Decision { return s.byKey[key] }

// CheckRoom returns an error if a key is new, and the set has MaxNames of its kind.
func (s Set) CheckRoom(key Key) error {
	names := 0
	for _, d := range s.all {
		if d.Key.Kind() == key.Kind() {
			names++
		}
	}
	if _, known := s.byKey[key]; !known && names >= MaxNames {
		return fmt.Errorf("a broadcast can have %d different %s names, counting those that were removed: use an earlier one again", MaxNames, key.Kind())
	}
	return nil
}

// Values returns the values of a kind that are not empty, the earliest first.
func (s Set) Values(kind string) (values []string) {
	for _, d := range slices.Backward(s.all) {
		if d.Key.Kind() == kind && d.Value != "" {
			values = append(values, d.Value)
		}
	}
	return values
}

// Next returns a new decision, dated now or just after the one that it replaces, if the clock is behind that.
func (s Set) Next(now unit.Instant, key Key, value string) Decision {
	return Decision{key, value, Decided, max(now, s.Get(key).At+1)}
}

// Merge returns the set with each of these decisions that is later than its own. The order of merges does not matter.
func (s Set) Merge(more ...Decision) Set { return s.merge(more, maxHistory) }

// merge keeps so many of each kind that is history.
func (s Set) merge(more []Decision, history int) Set {
	if !slices.ContainsFunc(more, func(d Decision) bool { return Compare(d, s.Get(d.Key)) > 0 }) {
		return s
	}
	all := slices.Concat(s.all, more)
	slices.SortFunc(all, func(a, b Decision) int { return Compare(b, a) })
	merged, kept := Set{byKey: make(map[Key]Decision, len(all))}, map[string]int{}
	var text []byte
	for _, d := range all {
		if _, seen := merged.byKey[d.Key]; seen {
			continue
		}
		if kind := d.Key.Kind(); isHistory(kind) {
			kept[kind]++
			if kept[kind] > history {
				continue
			}
		}
		merged.byKey[d.Key] = d
		merged.all, text = append(merged.all, d), d.Append(text)
	}
	sum := sha256.Sum256(text)
	merged.digest = binary.BigEndian.Uint64(sum[:])
	return merged
}
