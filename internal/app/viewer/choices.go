package viewer

import (
	"cmp"
	"encoding/json"
	"errors"

	"umbra/internal/base/unit"
)

// A setting can come from a flag or from the page, and the later choice wins. This file has those rules, and no I/O.

// choices are what a person can set both with a flag and on the page.
type choices struct {
	MaxUpload  unit.Rate `json:"max_upload_bps"`
	Keep       int64     `json:"keep_bytes"`
	Retiring   bool      `json:"retiring"`
	MonthlyCap int64     `json:"monthly_cap_bytes,omitempty"`
	SaveData   bool      `json:"save_data,omitempty"`
}

// savedSettings is what was set on the page, and what is needed to tell whether a flag is newer.
type savedSettings struct {
	choices
	UploadFlag lastFlag[unit.Rate] `json:"max_upload_flag,omitzero"`
	KeepFlag   lastFlag[int64]     `json:"keep_flag,omitzero"`
	CapFlag    lastFlag[int64]     `json:"monthly_cap_flag,omitzero"`
	SaveFlag   lastFlag[bool]      `json:"save_data_flag,omitzero"`
	// These are set when a value stands in for one that was lost, until the owner chooses again.
	UploadLost bool `json:"max_upload_lost,omitempty"`
	KeepLost   bool `json:"keep_lost,omitempty"`
}

// UnmarshalJSON refuses a negative pledge or limit, so that such a file counts as damaged.
func (s *savedSettings) UnmarshalJSON(text []byte) error {
	type fields savedSettings
	var read fields
	if err := json.Unmarshal(text, &read); err != nil {
		return err
	}
	if read.Keep < 0 || read.MaxUpload < 0 || read.MonthlyCap < 0 {
		return errors.New("a setting is negative")
	}
	*s = savedSettings(read)
	return nil
}

// lastFlag is the value that a flag had when it was last given.
type lastFlag[T comparable] struct {
	Given     bool `json:"given"`
	Value     T    `json:"value"`
	Overruled bool `json:"overruled"` // the page has been used since
}

// holds notes a flag's value at this start, and reports whether it is the later choice.
func (f *lastFlag[T]) holds(value *T) bool {
	if value == nil {
		return false
	}
	if !f.Given || f.Value != *value {
		*f = lastFlag[T]{Given: true, Value: *value}
	}
	return !f.Overruled
}

// last is the value that was last given, or nil.
func (f lastFlag[T]) last() *T {
	if !f.Given {
		return nil
	}
	return &f.Value
}

// start notes the flags of this start, and returns the choices that take effect.
func (s *savedSettings) start(cfg Config) choices {
	now := s.choices
	if s.UploadFlag.holds(cfg.MaxUpload) {
		now.MaxUpload, s.UploadLost = *cfg.MaxUpload, false
	}
	// Others count on a pledge, so a start without the flag goes on with the last one.
	if s.KeepFlag.holds(cmp.Or(cfg.Keep, s.KeepFlag.last())) {
		now.Keep, now.Retiring, s.KeepLost = s.KeepFlag.Value, false, false
		if s.Retiring && now.Keep > 0 {
			s.Keep, s.Retiring = now.Keep, false // the owner lends again, for later starts too
		}
	}
	if s.CapFlag.holds(cmp.Or(cfg.MonthlyCap, s.CapFlag.last())) {
		now.MonthlyCap = s.CapFlag.Value
	}
	if s.SaveFlag.holds(cfg.SaveData) {
		now.SaveData = *cfg.SaveData
	}
	now.Retiring = now.Retiring || cfg.Retire // that flag is a command, and no setting, so it holds whenever it is given
	return now
}

// A choice made on the page changes what is in effect, and what is saved.
type choice func(now *choices, saved *savedSettings)

func uploadLimit(rate unit.Rate) choice {
	return func(now *choices, s *savedSettings) {
		now.MaxUpload, s.MaxUpload = rate, rate
		s.UploadFlag.Overruled, s.UploadLost = true, false
	}
}

func monthlyCap(bytes int64) choice {
	return func(now *choices, s *savedSettings) {
		now.MonthlyCap, s.MonthlyCap, s.CapFlag.Overruled = bytes, bytes, true
	}
}

func savingData(on bool) choice {
	return func(now *choices, s *savedSettings) {
		now.SaveData, s.SaveData, s.SaveFlag.Overruled = on, on, true
	}
}

func pledge(bytes int64) choice {
	return func(now *choices, s *savedSettings) {
		now.Keep, now.Retiring = bytes, false
		s.Keep, s.Retiring = bytes, false
		s.KeepFlag.Overruled, s.KeepLost = true, false
	}
}

func retirement(now *choices, s *savedSettings) {
	now.Retiring = true
	s.Keep, s.Retiring = now.Keep, true
	s.KeepFlag.Overruled, s.KeepLost = true, false
}

// lostKeeperUpload replaces the limit of a keeper that has lost its settings. At leastUpload, nobody could fetch its shelves.
const lostKeeperUpload = unit.Mbps

// replaceLostSettings gives the values that do the least harm: the flag's upload
// or else a low one, and a pledge that fits the bytes already held.
func replaceLostSettings(cfg Config, held int64) savedSettings {
	var s savedSettings
	now := s.start(cfg)
	switch {
	case now.MaxUpload > 0:
	case held > 0:
		now.MaxUpload = lostKeeperUpload
	default:
		now.MaxUpload = leastUpload
	}
	if held > 0 {
		// A keeper leaves a 32nd of its pledge free for the catalogue.
		now.Keep = max(now.Keep, held+held/31+leastKeep)
	}
	s.MaxUpload, s.UploadFlag.Overruled, s.UploadLost = now.MaxUpload, true, true
	s.Keep, s.KeepFlag.Overruled, s.KeepLost = now.Keep, true, now.Keep > 0
	return s
}
