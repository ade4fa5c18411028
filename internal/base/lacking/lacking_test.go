package lacking

import (
	"fmt"
	"runtime"
	"testing"
)

// outcome notes how a test ended.
type outcome struct {
	testing.TB
	ended chan string
}

func (o outcome) Skipf(format string, args ...any)  { o.end(format, args) }
func (o outcome) Fatalf(format string, args ...any) { o.end("FAILED: "+format, args) }

func (o outcome) end(format string, args []any) {
	o.ended <- fmt.Sprintf(format, args...)
	runtime.Goexit()
}

func TestASkipFailsOnlyInCI(t *testing.T) {
	for ci, want := range map[string]string{"": "SKIPPED: no IPv6", "1": "FAILED: no IPv6"} {
		t.Setenv("CI", ci)
		o := outcome{t, make(chan string)}
		go Skip(o, "no %s", "IPv6")
		if got := <-o.ended; got != want {
			t.Errorf("with CI=%q: %s", ci, got)
		}
	}
}
