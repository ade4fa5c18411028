package socket

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Each writer stands for one connection of a keeper that is limited to 100 kbps.
func TestAnAnswerDoesNotWaitBehindOtherConnectionsBulk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, bulkWriters, fullBytes, answerBytes, answers = 12_500, 6, 1200, 300, 50
		l, began := newLimiter(), time.Now()
		l.set(rate)
		var writers sync.WaitGroup
		done := make(chan struct{})
		for range bulkWriters {
			writers.Go(func() {
				for {
					select {
					case <-done:
						return
					default:
					}
					if !l.wait(fullBytes, 1) {
						t.Error("a full datagram was dropped")
					}
				}
			})
		}
		oneFull := time.Duration(Cost(fullBytes, 1)) * time.Second / rate
		for range answers {
			time.Sleep(230 * time.Millisecond)
			asked := time.Now()
			if ok := l.wait(answerBytes, 1); !ok || time.Since(asked) > oneFull {
				t.Errorf("an answer waited for %v, and one full datagram takes %v", time.Since(asked), oneFull)
				break
			}
		}
		close(done)
		writers.Wait()
		if sent, allowed := float64(l.sent.Load()), rate*(time.Since(began)+2*ackCredit).Seconds(); sent > allowed {
			t.Errorf("%.0f bytes left, and the limit allows %.0f", sent, allowed)
		}
	})
}
