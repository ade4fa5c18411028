package director

import "testing"

func TestATimeThatTheArchiveCannotHoldIsRefused(t *testing.T) {
	for text, valid := range map[string]bool{
		"2027-08-02 10:05": true, "2027-08-02t12:05+02:00": true,
		"0001-01-01 00:00": false, "1970-01-01 00:00": false, "2927-08-02 10:05": false,
	} {
		if ms, err := ParseTime(text); (err == nil) != valid || valid && ms != 1817201100000 {
			t.Errorf("%q gives %d, %v", text, ms, err)
		}
	}
}
