package catalogue

import (
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

const settingPrefix = archived.SettingPrefix

// A value is one part of a path. No character takes more than four bytes in it, so the longest announcement fits.
var escapeValue = strings.NewReplacer("%", "%25", "/", "%2F", "\x00", "%00")

// Setting is a decision of the operator that the archive keeps, mainly for an origin that has missed or lost it. The higher Seq stands.
type Setting struct {
	Key, Value string
	Seq        uint64
}

// SettingOf returns the setting that keeps a decision. Its Seq is the decision's date.
func SettingOf(d decision.Decision) Setting { return Setting{string(d.Key), d.Value, uint64(d.At)} }

// Decided returns the decision that the setting keeps.
func (s Setting) Decided() decision.Decision {
	return decision.Decision{Key: decision.Key(s.Key), Value: s.Value, Basis: decision.Decided, At: unit.Instant(s.Seq)}
}

// Decision records the setting.
func (s Setting) Decision() (File, error) {
	f := File{Name: settingPrefix + base64.RawURLEncoding.EncodeToString([]byte(s.Key)) + "/:" + escapeValue.Replace(s.Value), Seq: s.Seq}
	return f, CheckName(f.Name)
}

// finalPrefix begins the key of a setting that the closing has copied. The one with no more to its key comes last, and says that the copy is whole.
const finalPrefix = "final/"

// noteSetting takes a record under its encoded key.
func (r *Records) noteSetting(encoded string, f File) {
	old := r.settings[encoded]
	if decide(r.settings, encoded, f); r.settings[encoded] == f {
		f = old
	}
	key, value, ok := archived.SettingIn(f.Name)
	if lost := (Setting{key, value, f.Seq}); ok && lost.Decided().IsTimeOffAir() && !slices.Contains(r.oldBreaks, lost) {
		r.oldBreaks = append(slices.Clip(r.oldBreaks), lost) // a clone may share the slice
	}
}

// OldBreaks returns the records of times off air that others have outranked. The caller must not change them.
func (r *Records) OldBreaks() []Setting { return r.oldBreaks }

// OldBreaks is that of the catalogue's Records.
func (c *Catalogue) OldBreaks() []Setting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.records.OldBreaks()
}

// Settings returns the record that stands for each key, in no order.
func (r *Records) Settings() []Setting {
	standing, _ := r.partSettings()
	return standing
}

// partSettings returns the settings that stand, and those that stood at the closing. The latter are nil unless they are whole.
func (r *Records) partSettings() (standing, final []Setting) {
	whole := false
	for _, f := range r.settings {
		key, value, ok := archived.SettingIn(f.Name)
		if key, copied := strings.CutPrefix(key, finalPrefix); ok && copied {
			final, whole = append(final, Setting{key, value, f.Seq}), whole || key == ""
		} else if ok {
			standing = append(standing, Setting{key, value, f.Seq})
		}
	}
	if !whole {
		return standing, nil
	}
	return standing, final
}

// AirDecisions returns those that say for which times the operator has ended the broadcast, and what origins signed before they heard of that.
// Of a closed archive it returns those known at the closing, so that no later word changes its show.
func (r *Records) AirDecisions() decision.Set {
	settings, final := r.partSettings()
	if final != nil {
		settings = final
	}
	return decisionsIn(settings)
}

// RulesOnShow reports whether a decision can take chunks out of the show, or put them back.
func RulesOnShow(f File) bool {
	key, _, isSetting := archived.SettingIn(f.Name)
	if isSetting {
		return strings.HasPrefix(key, finalPrefix) || decision.Key(key).SaysWhatWasOnAir()
	}
	return strings.HasPrefix(f.Name, withdrawnPrefix) || strings.HasPrefix(f.Name, restoredPrefix)
}

// ClockSettings is that of decision.Set.
func (r *Records) ClockSettings() map[uint64]time.Duration {
	return decisionsIn(r.Settings()).ClockSettings()
}

func decisionsIn(settings []Setting) decision.Set {
	var decided []decision.Decision
	for _, s := range settings {
		decided = append(decided, s.Decided())
	}
	return decision.WholeLog(decided)
}

// FinalSettings returns the records that fix AirDecisions for good, which must be signed in their order. It returns none if the catalogue has them.
func (c *Catalogue) FinalSettings() (records []File, _ error) {
	c.mu.Lock()
	standing, final := c.records.partSettings()
	c.mu.Unlock()
	if final != nil {
		return nil, nil
	}
	standing = slices.DeleteFunc(standing, func(s Setting) bool { return !decision.Key(s.Key).SaysWhatWasOnAir() })
	slices.SortFunc(standing, func(a, b Setting) int { return strings.Compare(a.Key, b.Key) })
	for _, s := range append(standing, Setting{}) {
		s.Key = finalPrefix + s.Key
		f, err := s.Decision()
		if err != nil {
			return nil, err
		}
		records = append(records, f)
	}
	return records, nil
}

// Decided returns the decision that stands for one key, or the zero Decision.
func (c *Catalogue) Decided(key decision.Key) decision.Decision {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.records.settings[base64.RawURLEncoding.EncodeToString([]byte(key))]
	if _, value, ok := archived.SettingIn(f.Name); ok {
		return Setting{string(key), value, f.Seq}.Decided()
	}
	return decision.Decision{}
}

// Settings is that of the catalogue's Records.
func (c *Catalogue) Settings() []Setting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.records.Settings()
}
