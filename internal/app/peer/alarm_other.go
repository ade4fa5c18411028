//go:build !linux

package peer

import "time"

// alarm is a one-shot timer for pacing.
type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) {
	return &alarm{timer: time.NewTimer(0), closed: make(chan struct{})}, nil
}

// set replaces the pending ring, if any. It must not be called after close.
func (a *alarm) set(wait time.Duration) { a.timer.Reset(wait) }

// serve calls ring once at first and then at each expiry, until close.
func (a *alarm) serve(ring func()) {
	for {
		select {
		case <-a.timer.C:
			ring()
		case <-a.closed:
			return
		}
	}
}

func (a *alarm) close() { close(a.closed) }
