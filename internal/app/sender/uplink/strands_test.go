package uplink

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

type slowWriter struct {
	io.Writer
	each time.Duration
}

func (w slowWriter) Write(p []byte) (int, error) {
	time.Sleep(w.each)
	return w.Writer.Write(p)
}

func TestStrandsOfUnequalSpeedKeepTheOrderAndAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spreader, gatherer := NewSpreader(t.Context()), NewGatherer(t.Context())
		for _, each := range []time.Duration{10, 11, 13, 17, 29} {
			from, to := io.Pipe()
			context.AfterFunc(t.Context(), func() { from.Close() })
			go spreader.Carry(slowWriter{to, each * time.Millisecond})
			go gatherer.Collect(from)
		}
		const pieces = 300
		want, got, began := make([]byte, pieces*pieceBytes-1), make([]byte, pieces*pieceBytes-1), time.Now()
		rand.NewChaCha8([32]byte{}).Read(want)
		go spreader.Write(want)
		_, err := io.ReadFull(gatherer, got)
		if took := time.Since(began); err != nil || !bytes.Equal(got, want) || took > pieces*10*time.Millisecond/2 {
			t.Errorf("after %v the error is %v, and the bytes are the same: %v", took, err, bytes.Equal(got, want))
		}
	})
}
