package sender

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

// sortedLeftovers is an ingest.Leftovers that marks the sound from off air, so that it counts as no debt.
type sortedLeftovers struct {
	*leftovers.Folder
	sender *sender
}

// Keep is given only sound that came after the last second began.
func (l sortedLeftovers) Keep(name string, data []byte, of ingest.SoundSource) {
	now, lastMade := l.sender.now(), l.sender.spool.LastMade()
	if l.sender.offAirSince(lastMade) {
		l.Folder.Keep(leftovers.OffAirPrefix+name, data)
		return
	}
	sound := leftovers.Sound{Name: name, From: min(cmp.Or(lastMade, now), now.Add(-time.Since(of.Since))), To: now}
	if began, named := ingest.SoundBegan(name); named {
		sound.Began = now.Add(-time.Since(began))
	}
	l.KeepSound(sound, data)
}

// offerSound has the origin archive the sound that it knows to be from on air. Only one connection does that at a time.
func (c *connection) offerSound() (err error) {
	if !c.offering.TryLock() {
		return nil
	}
	defer c.offering.Unlock()
	ask := func(sound uplink.Sound) (fate sent.Fate) {
		if err == nil {
			err = c.sendYielding(uplink.Request{Sound: &sound})
		}
		if err == nil {
			fate, err = uplink.Read[sent.Fate](c.archive, uplink.SmallMessage)
		}
		return fate
	}
	c.leftovers.Deliver(func(s leftovers.Sound, read func() []byte) sent.Fate {
		if s.To == 0 {
			return sent.Doubtful // an earlier start has kept it, so no origin can check its time
		}
		sound := uplink.Sound{Name: s.Name, From: s.From.Add(c.ahead()), To: s.To.Add(c.ahead())}
		if fate := ask(sound); fate != sent.Wanted {
			return fate
		}
		if sound.Data = read(); sound.Data == nil {
			return sent.Unknown
		}
		sound.From = max(s.From, s.Began).Add(c.ahead()) // all of its time is wanted, and this dates the file
		return ask(sound)
	})
	return err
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
