package catalogue

import (
	"encoding/base64"
	"strings"
)

// settingPrefix is followed by a key, a slash, "=" and a value, both in base64 for URLs.
const settingPrefix = "setting/"

// Setting is a decision of the operator that the archive only keeps, for an origin that loses its disk. The higher Seq stands.
type Setting struct {
	Key, Value string
	Seq        uint64
}

// Decision records the setting.
func (s Setting) Decision() (File, error) {
	text := base64.RawURLEncoding.EncodeToString
	f := File{Name: settingPrefix + text([]byte(s.Key)) + "/=" + text([]byte(s.Value)), Seq: s.Seq}
	return f, CheckName(f.Name)
}

// Settings returns the record that stands for each key, in no order.
func (c *Catalogue) Settings() (settings []Setting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.records.settings {
		keyText, valueText, _ := strings.Cut(strings.TrimPrefix(f.Name, settingPrefix), "/=")
		key, badKey := base64.RawURLEncoding.DecodeString(keyText)
		if value, badValue := base64.RawURLEncoding.DecodeString(valueText); badKey == nil && badValue == nil {
			settings = append(settings, Setting{string(key), string(value), f.Seq})
		}
	}
	return settings
}
