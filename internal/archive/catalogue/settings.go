package catalogue

import (
	"encoding/base64"
	"strings"

	"umbra/internal/archive/archived"
	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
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

// Settings returns the record that stands for each key, in no order.
func (r *Records) Settings() (settings []Setting) {
	for _, f := range r.settings {
		if key, value, ok := archived.SettingIn(f.Name); ok {
			settings = append(settings, Setting{key, value, f.Seq})
		}
	}
	return settings
}

// OffAir returns the times for which the operator has ended the broadcast, and what origins signed before they heard of them.
func (r *Records) OffAir() (offair.Stretches, []offair.Report) {
	var decided []decision.Decision
	for _, s := range r.Settings() {
		decided = append(decided, s.Decided())
	}
	set := decision.WholeLog(decided)
	return set.OffAir(), set.ReportsOf(set.OffAir())
}

// Settings is that of the catalogue's Records.
func (c *Catalogue) Settings() []Setting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.records.Settings()
}
