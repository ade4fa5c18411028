package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestAnExpectedFailureFailsOnceTheBugIsGone(t *testing.T) {
	open, gone := &recorder{TB: t}, &recorder{TB: t}
	Open(open, "A bug.", errors.New("it showed"))
	Open(gone, "A bug.", nil)
	if open.failed || !gone.failed {
		t.Errorf("failed with the bug: %v, and without it: %v", open.failed, gone.failed)
	}
}
