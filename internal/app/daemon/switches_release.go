//go:build !lab

package daemon

// switches is empty: only a lab build can misbehave or have a wrong clock.
type switches struct{}

func (*switches) startSwitches() error { return nil }
func (*Daemon) serveSwitches()         {}
