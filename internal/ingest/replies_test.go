package ingest

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEncoderThatWaitsForAHeldReplyGetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent bytes.Buffer
		replies := &heldReplies{to: &sent}
		sentAfter := func(read time.Duration) string {
			defer replies.hold()()
			time.Sleep(read)
			synctest.Wait()
			return sent.String()
		}
		done := replies.hold()
		replies.Write([]byte("ack"))
		done()
		for range 5 {
			if got := sentAfter(replyPatience / 2); got != "" {
				t.Fatalf("%q was sent to an encoder that still had bytes", got)
			}
		}
		if got := sentAfter(2 * replyPatience); got != "ack" {
			t.Errorf("a silent encoder got %q", got)
		}
	})
}
