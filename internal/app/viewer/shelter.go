package viewer

import (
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
	v.EachSecond(func(_ context.Context, s peer.Status) { server.Resting.Store(s.State == peer.Resting) })
	return server.Budget, server.Close
}
