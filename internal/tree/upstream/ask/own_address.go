package ask

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// AskOwnAddress is for a viewer that only replays, and so asks for no place. It learns its address from one server, and its NAT from a second.
func (a *Asker) AskOwnAddress(now unit.Instant) {
	if a.compared || now < a.addressDue {
		return
	}
	servers := a.Servers()
	for i := range servers {
		if to := servers[(a.addressTries+i)%len(servers)]; to != a.observer {
			a.addressTries++
			a.addressDue = now.Add(min(tuning.FirstRetry<<min(a.addressTries, 8), tuning.LastRetry) + a.setupTime())
			a.send(now, question{to: to, purpose: wire.ToLookAround})
			return
		}
	}
}
