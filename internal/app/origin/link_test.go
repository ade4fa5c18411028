package origin

import "testing"

func TestAdvertisedTakesTheSocketsPort(t *testing.T) {
	for text, want := range map[string]string{
		" Example.org ": "example.org:7400", "example.org:1": "example.org:1", "192.0.2.1": "192.0.2.1:7400",
		"2001:db8::1": "2001:db8::1:7400", "[2001:db8::1]": "2001:db8::1:7400", "[2001:db8::1]:9": "2001:db8::1:9",
	} {
		if got, err := advertised(text, 7400); got.String() != want || err != nil {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
}
