package viewer

import (
	"context"
	"errors"
	"fmt"

	"umbra/internal/app/fleet"
	"umbra/internal/app/peer"
	"umbra/internal/app/web"
	"umbra/internal/base/health"
	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/net/socket"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

// ParseUpload reads what a relay's connection can send.
func ParseUpload(text string) (unit.Rate, error) {
	rate, err := quantity.Rate(text)
	if err == nil && rate < leastUpload {
		return 0, errors.New("that is too little to feed anybody: give the connection's whole upload, such as 900Mbps")
	}
	return rate, err
}

// serveRelay adds a relay's page and its warning. Of the player's addresses it has only /played, for monitoring.
func (v *viewer) serveRelay() {
	v.Web.Handle("/", web.Handler(web.Relay))
	v.hub.RegisterPlayed(v.Web.ServeMux)
	v.EachSecond(func(_ context.Context, s peer.Status) {
		v.Health.RaiseIf(s.Reach == wire.Cone || s.Reach == wire.Symmetric, health.Warning{
			Code: "relay-not-open", Severity: health.Degraded,
			Text:   "No test call has reached this relay yet. Until one does, it cannot answer joiners, and some viewers cannot use it.",
			Advice: fmt.Sprintf("The test needs other viewers or relays. If this lasts while they are watching, open or forward UDP port %d.", v.Socket.Addr().Port()),
		})
	})
}

// joinFleet has a relay check in at the origins, so that the operator sees it.
func (v *viewer) joinFleet() {
	member := fleet.NewMember(fleet.MemberConfig{
		Key: v.Key.Private(), Broadcast: v.Link.Key, Name: v.cfg.Name, Version: v.Version, Pass: v.cfg.Pass, Send: v.Socket.Write,
		Duty: func() fleet.Duty {
			full := v.Peer.Status().Status
			duty := fleet.Duty{Full: full, Small: v.Peer.SmallStatus(), Resting: full.State == peer.Resting, HasTCP: v.Peer.ListensOnTCP(), Replay: v.keeper.ReplayLoad()}
			v.Peer.DoViewer(func(node *tree.Viewer, now unit.Instant) {
				duty.Origins, duty.Serves = node.OriginsToWriteTo(now), node.Serves()
			})
			return duty
		},
	})
	v.Socket.Divert(socket.Fleet, member.Receive)
	v.Go(member.Run)
}
