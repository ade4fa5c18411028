package main

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACommandSaysThatItWaitsOnlyWhileKeepersAreBusy(t *testing.T) {
	for start, flags := range map[string]archiveFlags{"waiting: keepers are busy": {}, `{"event":"waiting","error":"keepers are busy`: {json: true}} {
		synctest.Test(t, func(t *testing.T) {
			var out strings.Builder
			var answers atomic.Int64
			stop := flags.reportBusy(t.Context(), &out, answers.Load)
			time.Sleep(time.Minute + time.Second)
			for range 50 {
				answers.Add(1)
				time.Sleep(time.Second)
			}
			time.Sleep(time.Hour)
			stop()
			if got := strings.Count(out.String(), start); got != 3 {
				t.Errorf("50 s of busy answers gave %d lines:\n%s", got, &out)
			}
		})
	}
}
