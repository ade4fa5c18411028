package frame

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/frame/frametest"
)

func describe(file []byte) Info { return Describe(bytes.NewReader(file), int64(len(file))) }

func extension(cards ...string) []byte {
	return frametest.Header(append([]string{"XTENSION= 'IMAGE'"}, cards...)...)
}

func TestOrdinarySpellingsOfATimeAreRead(t *testing.T) {
	video := append(frametest.SER(1, contact), make([]byte, frametest.SERFrameBytes)...)
	for name, file := range map[string][]byte{
		"slashes":                   fits("DATE-OBS= '2027/08/02'", "TIME-OBS= '10:05:07.250'"),
		"slashes in one card":       fits("DATE-OBS= '2027/08/02 10:05:07.250'"),
		"a month's name":            fits("DATE-OBS= '02-OCT-26'", "DATE_OBS= '02-AUG-27 10:05:07.25'"),
		"a scale in brackets":       fits("DATE-OBS= '2027-08-02T10:05:44.250(TAI)'"),
		"a zone's name":             fits("DATE-OBS= '2027-08-02 10:05:07.250 UTC'"),
		"a zone with no colon":      fits("DATE-OBS= '2027-08-02T12:05:07.25+0200'"),
		"a realisation":             fits("TIMESYS = 'TT(TAI)'", "DATE-OBS= '2027-08-02T10:06:16.434'"),
		"a second of 60":            fits("TIMESYS = 'GPS'", "DATE-OBS= '2027-08-02T10:05:60.250(UTC)'"),
		"a placeholder":             fits("DATE-OBS= '2027-08-02'", "TIME-OBS= 'N/A'", "UT      = '10:05:07.250'"),
		"a date filled with zeroes": fits("DATE-OBS= '2027-08-02T00:00:00'", "TIME-OBS= '10:05:07.250'"),
		"two units":                 slices.Concat(fits("DATE-OBS= '2027-08-02'", "MJD-OBS = 61619.0"), extension("TIME-OBS= '10:05:07.250'")),
		"INDI":                      slices.Concat([]byte("INDI-RECORDER\x00"), video[14:]),
		"another recorder":          slices.Concat([]byte("OTHER-RECORDER"), video[14:]),
	} {
		want := contact
		if name == "a second of 60" {
			want = contact.Add(53 * time.Second)
		}
		if got := describe(file); !got.Observed.Equal(want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
	if got := describe(fits("DATE-OBS= '2027-08-02'", "MJD-OBS = 61619.0")); got != (Info{}) {
		t.Errorf("a date alone gives %+v", got)
	}
}

func TestAFileThatEndsInAnyUnitIsUnfinished(t *testing.T) {
	empty := fits("NAXIS   = 0", "EXTEND  = T")
	unit := append(extension("BITPIX  = 8", "NAXIS   = 1", "NAXIS1  = 5760"), make([]byte, 5760)...)
	whole, packed := slices.Concat(empty, unit, unit), gzipped(frametest.Corona(100, contact))
	if describe(whole).Unfinished || describe(packed).Unfinished {
		t.Error("a whole file is unfinished")
	}
	for _, file := range [][]byte{empty, whole[:3000], whole[:7000], whole[:len(whole)-1], packed[:len(packed)/2]} {
		if !describe(file).Unfinished {
			t.Errorf("a file cut at %d bytes is finished", len(file))
		}
	}
}
