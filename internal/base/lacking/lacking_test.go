package lacking

import (
	"fmt"
	"testing"
)

// outcome notes how a test would have ended.
type outcome struct {
	testing.TB
	calls []string
}

func (o *outcome) Skipf(format string, args ...any) {
	o.calls = append(o.calls, fmt.Sprintf(format, args...))
}
func (o *outcome) Fatalf(format string, args ...any) { o.Skipf("FAILED: "+format, args...) }

func TestASkipFailsOnlyInCI(t *testing.T) {
	for ci, want := range map[string]string{"": "SKIPPED: no IPv6", "1": "FAILED: no IPv6"} {
		t.Setenv("CI", ci)
		o := &outcome{TB: t}
		if Skip(o, "no %s", "IPv6"); o.calls[0] != want {
			t.Errorf("with CI=%q: %q", ci, o.calls)
		}
	}
}
