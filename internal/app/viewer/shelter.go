package viewer

import (
	"cmp"
	"context"

	"umbra/internal/app/peer"
	"umbra/internal/app/shelter"
	"umbra/internal/base/unit"
	"umbra/internal/net/forward"
)

// forwardForOrigins has a relay forward for the origins that call it with its pass. It returns tree.Config.Shelters, and what ends the forwarding.
func (v *viewer) forwardForOrigins() (budget func() unit.Rate, stop func()) {
	if !v.cfg.Relay {
		return nil, func() {}
	}
	server := shelter.NewServer(shelter.ServerConfig{Socket: v.Socket, Broadcast: v.Link.Key, Pass: forward.Pass(v.cfg.Pass), Log: v.Log})
	v.shelter = server
	server.SetLimit(v.mostToSend())
	v.EachSecond(func(_ context.Context, s peer.Status) {
		server.Resting.Store(s.State == peer.Resting)
		server.SetLimit(v.mostToSend())
	})
	return server.Budget, server.Close
}

// mostToSend returns the lower of the user's limit and the declared upload, or zero if there is neither.
func (v *viewer) mostToSend() unit.Rate {
	limit, declared := v.settings.read().MaxUpload, v.cfg.Upload
	return min(cmp.Or(limit, declared), cmp.Or(declared, limit))
}
