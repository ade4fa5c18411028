package receiver

import (
	"maps"
	"slices"
	"time"

	"umbra/internal/app/sender/uplink"
)

// silentAfter is how long a sender may send no Ping and still count as connected.
const silentAfter = 2 * time.Second

// Sender is what the origin last heard from a telescope's sender.
type Sender struct {
	Telescope string `json:"telescope"`
	From      string `json:"from"`
	// State is "connected", "silent", or "stopped" for one that said so as it exited.
	State   string `json:"state"`
	SilentS int    `json:"silent_s"`
	uplink.Backlog
}

type heard struct {
	uplink.Ping
	from string
	at   time.Time
}

func (r *Receiver) noteHeard(telescope string, last heard) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.senders[telescope] = last
}

// Senders lists the newest sender of each telescope that has had one since the origin started.
func (r *Receiver) Senders() []Sender {
	list := []Sender{}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(r.senders)) {
		last := r.senders[name]
		state, silence := "connected", time.Since(last.at)
		if last.Leaving {
			state = "stopped"
		} else if silence > silentAfter {
			state = "silent"
		}
		list = append(list, Sender{name, last.from, state, int(silence.Seconds()), last.Backlog})
	}
	return list
}
