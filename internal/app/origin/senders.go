package origin

import (
	"github.com/quic-go/quic-go"

	"umbra/internal/app/sender/receiver"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/unit"
	"umbra/internal/tree/failover"
)

// sendersProtocol lets `umbra send` in on the origin's UDP port. Nothing is served before takeSenders has run.
func (o *origin) sendersProtocol() *rpc.Guest {
	return &rpc.Guest{Protocol: uplink.Protocol, Serve: func(conn *quic.Conn) { o.senders.Serve(conn) }}
}

func (o *origin) takeSenders() error {
	o.senders = receiver.New(receiver.Config{
		Ingest: o.ingest, Archive: o.lateArchive(), Sounds: o.leftovers.sounds, Debts: o.keep, Rate: o.director.Rate, Log: o.Log,
		Clocks: o.lastClocks, Admitted: o.shelter.AddSender,
		Duty: func() (acting, ended bool, date unit.Instant) {
			o.Peer.DoOrigin(func(node *failover.Broadcaster, local unit.Instant) {
				acting, date = node.Acting() != nil, node.Date(local)
			})
			return acting, o.record.ended(), date
		},
	})
	o.Go(o.senders.Run)
	return nil
}

// lastClocks returns uplink.Pong.Clocks.
func (o *origin) lastClocks() (clocks [2]uint64) {
	o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { clocks[0] = node.ClockRun() })
	for _, c := range o.record.current().Clocks {
		if c.Run != clocks[0] {
			clocks[1] = c.Run
		}
	}
	return clocks
}
