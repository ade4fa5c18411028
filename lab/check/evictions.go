package check

import "time"

// eviction is a child that a relay sent away for an orphan, after the child had searched in vain.
type eviction struct {
	at    time.Duration
	child ProcID
}
