package client

import (
	"slices"
	"time"
)

// maxUnfinished downloads are remembered, the latest last.
const maxUnfinished = 32

// Unfinished is a download that may have left its client a short file, with a date between From and Until.
type Unfinished struct {
	// Of stands for the client, the name and the version.
	Of    string    `json:"of"`
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// NoteUnfinished adds a download, or changes its end. It returns once Save has.
func (s *Served) NoteUnfinished(d Unfinished) {
	s.mu.Lock()
	others := slices.DeleteFunc(s.unfinished, func(other Unfinished) bool { return other.Of == d.Of && other.From.Equal(d.From) })
	s.unfinished = append(others[max(0, len(others)+1-maxUnfinished):], d)
	s.mu.Unlock()
	if s.changes.Add(1); s.Save != nil {
		s.Save()
	}
}

// ForgetUnfinished drops all downloads of something.
func (s *Served) ForgetUnfinished(of string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unfinished = slices.DeleteFunc(s.unfinished, func(d Unfinished) bool { return d.Of == of })
	s.changes.Add(1)
}

// MayHaveLeft reports whether an unfinished download may have left a file with that date, which is in whole seconds.
func (s *Served) MayHaveLeft(of string, date time.Time) bool {
	return slices.ContainsFunc(s.downloads(), func(d Unfinished) bool {
		return d.Of == of && date.After(d.From.Add(-time.Second)) && date.Before(d.Until)
	})
}

func (s *Served) downloads() []Unfinished {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.unfinished)
}
