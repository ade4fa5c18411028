package director

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/bounded"
	"umbra/internal/tree/decision"
)

// maxVersions is how many of those that consoles have seen are remembered. A control that names an older one is stale.
const maxVersions = 64

// simultaneous is how close together two calls may begin, and count as having no order.
const simultaneous = 250 * time.Millisecond

// versions tells whether a control would overwrite a decision that its console has not seen. The zero value is ready for concurrent use.
type versions struct {
	mu    sync.Mutex
	shown []decision.Set // the oldest first
	// A console knows its own last decision about a thing, though its status may not show that yet.
	own map[decision.Key]consoleDecision
	// changed has when each key got its value: when the control began, or when this process heard of it.
	changed map[decision.Key]time.Time
}

type consoleDecision struct {
	console string
	decision.Decision
}

func versionOf(set decision.Set) string { return fmt.Sprintf("%016x", set.Digest()) }

// show returns the version of a set that a console is about to see.
func (v *versions) show(set decision.Set) string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !slices.ContainsFunc(v.shown, func(s decision.Set) bool { return s.Digest() == set.Digest() }) {
		v.shown = bounded.Push(v.shown, set, maxVersions)
	}
	return versionOf(set)
}

// check returns httpapi.ErrStale if any of the decisions would change one of the present set that the caller has not seen.
func (v *versions) check(call httpapi.Call, present decision.Set, made []decision.Decision) error {
	if call.Version == versionOf(present) {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	var seen decision.Set // of a version that is not remembered, the caller counts as having seen nothing
	for _, set := range v.shown {
		if versionOf(set) == call.Version {
			seen = set
		}
	}
	for _, next := range made {
		stands := present.Get(next.Key)
		isOwn := call.Console != "" && v.own[next.Key] == consoleDecision{call.Console, stands}
		unseen := stands != seen.Get(next.Key)
		if call.Version == "" { // the caller cannot have seen what was decided while its call was held up
			unseen = v.changed[next.Key].Sub(call.Began) > simultaneous
		}
		if !decision.SaySame(stands, next) && unseen && !isOwn {
			return httpapi.ErrStale
		}
	}
	return nil
}

// note takes the decisions that a call has made.
func (v *versions) note(call httpapi.Call, made ...decision.Decision) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.own == nil {
		v.own = map[decision.Key]consoleDecision{}
	}
	for _, d := range made {
		if d.Key.Kind() != decision.MarkedKind { // those never change, and have no end of keys
			v.own[d.Key] = consoleDecision{call.Console, d}
			v.changedAt(call.Began, d.Key)
		}
	}
}

// noteChanges takes a new set, wherever its decisions were made.
func (v *versions) noteChanges(now time.Time, before, after decision.Set) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, d := range after.All() {
		if subjects[decision.Key(d.Key.Kind())] != "" && d != before.Get(d.Key) {
			v.changedAt(now, d.Key)
		}
	}
}

func (v *versions) changedAt(at time.Time, key decision.Key) {
	if v.changed == nil {
		v.changed = map[decision.Key]time.Time{}
	}
	v.changed[key] = at
}
