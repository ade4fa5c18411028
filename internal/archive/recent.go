package archive

import (
	"context"
	"errors"
	"sync"
	"time"
)

// searchGrace is how much of the time that a search takes does not count towards its result's age.
// It covers the wait for a dead peer, which every search may have to repeat.
const searchGrace = 8 * time.Second

// recent is the result of a search, kept briefly and then let go.
type recent[Result any] struct {
	mu     sync.Mutex
	result *Result
	made   time.Time
	expiry *time.Timer
	// The last search that failed, and when it ended.
	failedWith Result
	failure    error
	failed     time.Time
}

// get calls search unless it has a result younger than life. However slow a search is, its result
// goes to nobody who asks over life and searchGrace after it began, since it may lack all that came later.
// Those who have waited for a search share its failure too, so that they do not each repeat it in turn.
func (c *recent[Result]) get(life time.Duration, search func() (Result, error)) (Result, error) {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failed.After(asked) {
		return c.failedWith, c.failure
	}
	if c.result != nil && asked.Sub(c.made) < life {
		return *c.result, nil
	}
	started := time.Now()
	result, err := search()
	if err != nil {
		if !errors.Is(err, context.Canceled) { // by its own client
			c.failedWith, c.failure, c.failed = result, err, time.Now()
		}
		return result, err
	}
	c.result, c.made = &result, started.Add(min(time.Since(started), searchGrace))
	if c.expiry == nil {
		c.expiry = time.AfterFunc(replayLife, c.forget)
	}
	c.expiry.Reset(replayLife)
	return result, nil
}

// forgetIf spares a result that a later search has put in the place of an outdated one.
func (c *recent[Result]) forgetIf(outdated func(Result) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.result != nil && outdated(*c.result) {
		c.result = nil
	}
}

func (c *recent[Result]) forget() { c.forgetIf(func(Result) bool { return true }) }
