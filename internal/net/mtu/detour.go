package mtu

import "time"

const (
	// detourFor is how long UDP is left alone. The viewer may have changed networks by then, and a new try costs it under 4 s.
	detourFor = 10 * time.Minute
	// tcpPatience is how long TCP may bring nothing before UDP is tried again.
	tcpPatience = 10 * time.Second
)

// Detour says whether a carrier must do without UDP, after a Watch has found against it. The zero value says no.
type Detour struct{ began, heard time.Time }

// Begin starts the detour.
func (d *Detour) Begin(now time.Time) { d.began, d.heard = now, now }

// HeardTCP notes that something has come over TCP.
func (d *Detour) HeardTCP(now time.Time) {
	if d.Holds(now) {
		d.heard = now
	}
}

// Holds reports whether UDP is to be left alone now.
func (d *Detour) Holds(now time.Time) bool {
	return now.Sub(d.began) < detourFor && now.Sub(d.heard) < tcpPatience
}
