// Package lacking is for tests that need something which not every machine has.
package lacking

import (
	"os"
	"testing"
)

// Skip leaves a test out, and says why. In CI it fails the test, because a pass there must mean that everything ran.
func Skip(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, args...)
	}
	t.Skipf("SKIPPED: "+format, args...)
}
