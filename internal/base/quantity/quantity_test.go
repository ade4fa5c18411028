package quantity

import (
	"testing"

	"umbra/internal/base/unit"
)

func TestRate(t *testing.T) {
	for text, want := range map[string]unit.Rate{
		"60Mbps": 60e6, " 2.5 mbps\r\n": 2.5e6, "800KBIT/S": 800e3, "1g": 1e9, ".5Mbit": 500e3, "0": 0, "4.1Mbps": 4.1e6,
	} {
		if got, err := Rate(text); got != want || err != nil {
			t.Errorf("Rate(%q) = %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "5", "Mbps", "-1Mbps", "1,5Mbps", "5MB/s", "1.2.3M", "NaN", "1e3k", "9999999999T"} {
		if got, err := Rate(text); err == nil {
			t.Errorf("Rate(%q) = %v", text, got)
		}
	}
}

func TestSize(t *testing.T) {
	for text, want := range map[string]int64{"20GB": 20e9, "1.5 tib": 3 << 39, "100M": 100e6, "512b": 512, "0": 0} {
		if got, err := Size(text); got != want || err != nil {
			t.Errorf("Size(%q) = %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"20", "20Mbps", "lots", "0 apples"} {
		if got, err := Size(text); err == nil {
			t.Errorf("Size(%q) = %v", text, got)
		}
	}
}

func FuzzNeverNegativeOrHuge(f *testing.F) {
	f.Add("60Mbps")
	f.Add("99999.9 TiB")
	f.Fuzz(func(t *testing.T, text string) {
		rate, _ := Rate(text)
		size, _ := Size(text)
		if min(int64(rate), size) < 0 || max(int64(rate), size) > largest {
			t.Fatal(rate, size)
		}
	})
}
