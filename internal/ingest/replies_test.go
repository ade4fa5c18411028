package ingest

import (
	"bytes"
	"io"
	"sync/atomic"
	"syscall"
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

func TestRepliesStayHeldWhileTheReadingPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent bytes.Buffer
		replies := &heldReplies{to: &sent, pauses: new(atomic.Int64)}
		gone := func() bool {
			replies.mu.Lock()
			defer replies.mu.Unlock()
			return sent.Len() > 0
		}
		defer replies.hold()()
		replies.Write([]byte("ack"))
		for range 3 * replyPatience / roomPoll {
			replies.pauses.Add(1)
			time.Sleep(roomPoll)
		}
		during := gone()
		time.Sleep(3 * replyPatience)
		if during || !gone() {
			t.Errorf("sent during the pause: %v, and after it: %v", during, gone())
		}
	})
}

func TestAResetThatAReplyHasMetIsNoCleanEnd(t *testing.T) {
	far, near := io.Pipe()
	far.CloseWithError(syscall.ECONNRESET)
	replies := &heldReplies{to: near}
	replies.hold()()
	replies.Write([]byte("ack"))
	replies.release()
	if err := replies.cause(io.EOF); err != syscall.ECONNRESET || replies.cause(nil) != nil {
		t.Errorf("the input ends with %v", err)
	}
}
