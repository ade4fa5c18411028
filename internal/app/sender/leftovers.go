package sender

import (
	"fmt"
	"path/filepath"
	"slices"

	"umbra/internal/app/leftovers"
	"umbra/internal/base/unit"
)

// sortedLeftovers is an ingest.Leftovers that marks the sound from off air, so that it counts as no debt.
type sortedLeftovers struct {
	*leftovers.Folder
	sender *sender
}

// Keep is given only sound that came after the last second began.
func (l sortedLeftovers) Keep(name string, data []byte) {
	if l.sender.offAirSince(l.sender.spool.LastMade()) {
		name = leftovers.OffAirPrefix + name
	}
	l.Folder.Keep(name, data)
}

// offAirSince reports whether an origin that acts has been saying "ended" from some time on, and no other disagrees.
func (s *sender) offAirSince(since unit.Instant) bool {
	answering := s.origins.answering()
	return slices.ContainsFunc(answering, func(c *connection) bool { return c.state().Acting }) &&
		!slices.ContainsFunc(answering, func(c *connection) bool { return c.endedAt() > since })
}

// leftoversVerdict is verdict for what fits into no second.
func (s *sender) leftoversVerdict() error {
	if !s.leftovers.WaitingAnywhere() {
		return nil
	}
	return fmt.Errorf("some sound or pictures fit into no second, so they are only in %s, on the card that was there then: play those files, since they may be from off air, "+
		"add any that you want with 'umbra archive add', delete them, and run 'umbra send' again", filepath.Join(s.cfg.Data, leftovers.Name))
}
