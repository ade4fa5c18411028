// Package health holds a process's active warnings as data, so that the log,
// /status and the pages all say the same: what is wrong and what to do.
package health

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"
)

// Severity says how urgently a person should act.
type Severity string

const (
	Notice   Severity = "notice"   // worth knowing; nothing is lost
	Degraded Severity = "degraded" // works, but worse than it could
	Critical Severity = "critical" // the stream or the archive suffers now
)

var levels = map[Severity]slog.Level{
	Notice:   slog.LevelInfo,
	Degraded: slog.LevelWarn,
	Critical: slog.LevelError,
}

const (
	// maxWarnings bounds a Set. Codes are constants of the program, so only a
	// bug reaches it; the least severe warning then makes room.
	maxWarnings = 32
	// maxTextBytes bounds Text and Advice, which may quote an encoder or a file name.
	maxTextBytes = 512
	// A code may log logBurst changes at once, and then one every logEvery, so that a warning
	// that comes and goes cannot flood the log. The log always catches up with the present state.
	logBurst = 6
	logEvery = 5 * time.Minute
)

// Warning is one condition that a person may need to act on.
type Warning struct {
	Code     string    `json:"code"` // stable and kebab-case; a Set holds one warning per code
	Severity Severity  `json:"severity"`
	Text     string    `json:"text"`             // what is wrong, as a plain sentence
	Advice   string    `json:"advice,omitempty"` // what to do: name the setting and the value
	Since    time.Time `json:"since"`            // set by the Set when the code is first raised
}

type entry struct {
	Warning
	expires time.Time // zero: active until cleared
}

// Set is the warnings that are active now. It is safe for concurrent use.
type Set struct {
	log *slog.Logger

	mu      sync.Mutex
	entries []entry              // most severe first, then oldest first
	muted   []string             // prefixes of codes
	logged  map[string]*logState // by code
}

// logState is what the log last said of a code.
type logState struct {
	severity Severity  // empty for "cleared"
	paidOff  time.Time // when the code's allowance of lines is whole again
}

// NewSet returns an empty set that logs each change to log.
func NewSet(log *slog.Logger) *Set { return &Set{log: log, logged: map[string]*logState{}} }

// Raise makes w active until Clear. Raising an active code again updates its
// text but logs only a change of severity, so it may be called on every check.
func (s *Set) Raise(w Warning) { s.raise(entry{Warning: w}) }

// RaiseFor is Raise for an event with no end of its own, such as a refused
// connection: the warning expires d after it was last raised.
func (s *Set) RaiseFor(w Warning, d time.Duration) {
	s.raise(entry{Warning: w, expires: time.Now().Add(d)})
}

// RaiseIf raises w while bad holds and clears its code otherwise.
func (s *Set) RaiseIf(bad bool, w Warning) {
	if bad {
		s.Raise(w)
	} else {
		s.Clear(w.Code)
	}
}

// Clear withdraws the warning with this code, if it is active.
func (s *Set) Clear(code string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropExpired()
	if i := s.index(code); i >= 0 {
		s.entries = slices.Delete(s.entries, i, i+1)
	}
	s.logChanges()
}

// Mute withdraws the warnings whose codes start with prefix, and ignores them from now on.
func (s *Set) Mute(prefix string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.muted = append(s.muted, prefix)
	s.entries = slices.DeleteFunc(s.entries, s.isMuted)
}

// Unmute undoes Mute.
func (s *Set) Unmute(prefix string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.muted = slices.DeleteFunc(s.muted, func(muted string) bool { return muted == prefix })
}

func (s *Set) isMuted(e entry) bool {
	return slices.ContainsFunc(s.muted, func(prefix string) bool { return strings.HasPrefix(e.Code, prefix) })
}

// List returns the active warnings, most severe first. It is never nil, so
// that it encodes as a JSON list.
func (s *Set) List() []Warning {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropExpired()
	list := make([]Warning, len(s.entries))
	for i, e := range s.entries {
		list[i] = e.Warning
	}
	return list
}

func (s *Set) raise(e entry) {
	e.Text, e.Advice, e.Since = clip(e.Text), clip(e.Advice), time.Now()

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isMuted(e) {
		return
	}
	s.dropExpired()
	if i := s.index(e.Code); i >= 0 {
		e.Since = s.entries[i].Since
		s.entries[i] = e
	} else {
		s.entries = append(s.entries, e)
	}
	slices.SortStableFunc(s.entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(levels[b.Severity], levels[a.Severity]), a.Since.Compare(b.Since))
	})
	s.entries = s.entries[:min(len(s.entries), maxWarnings)]
	if s.logged[e.Code] == nil {
		s.logged[e.Code] = new(logState)
	}
	s.logChanges()
}

// logChanges logs each code whose state differs from what the log last said, if its allowance permits.
func (s *Set) logChanges() {
	now := time.Now()
	for code, last := range s.logged {
		var w Warning
		if i := s.index(code); i >= 0 {
			w = s.entries[i].Warning
		}
		owed := max(0, last.paidOff.Sub(now))
		if w.Severity == last.severity || owed > (logBurst-1)*logEvery {
			continue
		}
		*last = logState{w.Severity, now.Add(owed + logEvery)}
		if w.Severity == "" {
			s.log.Info("warning cleared", "code", code)
		} else {
			s.log.Log(context.Background(), levels[w.Severity], w.Text, "code", code, "advice", w.Advice)
		}
	}
}

func (s *Set) index(code string) int {
	return slices.IndexFunc(s.entries, func(e entry) bool { return e.Code == code })
}

func (s *Set) dropExpired() {
	now := time.Now()
	s.entries = slices.DeleteFunc(s.entries, func(e entry) bool {
		return !e.expires.IsZero() && !now.Before(e.expires)
	})
}

func clip(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxTextBytes-len("…")], "") + "…"
}
