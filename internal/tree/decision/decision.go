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

// maxRemovals is how many empty values of one kind are kept, and how many stretches off air. The oldest go first.
const maxRemovals = 200

// Set is the latest decision for each key. It is never changed, so it may be shared. The zero Set is empty.
type Set struct {
	all    []Decision // the latest first
	digest uint64
}

// All returns the decisions, the latest first. The caller must not change them.
func (s Set) All() []Decision { return s.all }

// Digest is the same for two sets only if they are equal.
func (s Set) Digest() uint64 { return s.digest }

// Get returns a key's decision, or the zero Decision.
func (s Set) Get(key Key) Decision {
	if i := slices.IndexFunc(s.all, func(d Decision) bool { return d.Key == key }); i >= 0 {
		return s.all[i]
	}
	return Decision{}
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
func (s Set) Merge(more ...Decision) Set {
	if !slices.ContainsFunc(more, func(d Decision) bool { return Compare(d, s.Get(d.Key)) > 0 }) {
		return s
	}
	all := slices.Concat(s.all, more)
	slices.SortFunc(all, func(a, b Decision) int { return Compare(b, a) })
	var merged Set
	var text []byte
	seen, removals := map[Key]bool{}, map[string]int{}
	for _, d := range all {
		if seen[d.Key] {
			continue
		}
		if seen[d.Key] = true; d.Value == "" || d.Key.Kind() == offAirKind {
			if removals[d.Key.Kind()]++; removals[d.Key.Kind()] > maxRemovals {
				continue
			}
		}
		merged.all, text = append(merged.all, d), d.append(text)
	}
	sum := sha256.Sum256(text)
	merged.digest = binary.BigEndian.Uint64(sum[:])
	return merged
}
