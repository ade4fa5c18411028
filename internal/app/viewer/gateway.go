package viewer

import (
	"context"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/ownaddr"
	"umbra/internal/play"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

var gatewayPort = daemon.Port{Flag: "gateway", Host: "127.0.0.1"}

// openGateway serves HLS on a port of its own, which has no page, status or control. It returns the playlist's address.
func (v *viewer) openGateway() (string, error) {
	if v.cfg.Gateway == "" {
		return "", nil
	}
	listener, err := v.BindTCP(gatewayPort, v.cfg.Gateway)
	if err != nil {
		return "", err
	}
	variants := play.NewVariants(v.hub, v.smallHub, func() bool { return v.Peer.Status().Showing.Offered })
	full := variants.Gateways[chunk.Full]
	full.Fetch = func(ctx context.Context, last uint64) (*chunk.Chunk, error) {
		c, err := v.keeper.BridgedAfter(ctx, last)
		if err != nil {
			v.Log.Warn("the gateway skips seconds of the full picture, since the origin did not give them", "after", last, "err", err)
		}
		return c, err
	}
	v.Peer.DoViewer(func(node *tree.Viewer, _ unit.Instant) {
		node.OnBridged(func(b playout.Bridged) { full.NoteBridged(b.Seq) })
	})
	for picture, gateway := range variants.Gateways {
		v.Go(gateway.Run)
		v.Go(func(ctx context.Context) error { v.watchForOutages(ctx, gateway, chunk.Picture(picture)); return nil })
	}
	v.Go(func(ctx context.Context) error {
		return httpapi.Serve(ctx, listener, play.WithReplay(variants, v.keeper.Handler()), v.Log)
	})
	return "http://" + ownaddr.Shared(listener.Addr()).String() + "/live.m3u8", nil
}

// gatewaysSmallSink is nil unless this peer is a gateway, which needs both pictures all the time.
func (v *viewer) gatewaysSmallSink() playout.Sink {
	if v.cfg.Gateway == "" {
		return nil
	}
	return v.smallHub.Sink()
}

// originSilence is how long the origin must have left questions unanswered to count as away.
const originSilence = 2 * time.Second

// watchForOutages tells a stopped show from a fault of the gateway's own line: the origin is silent, and other peers are not.
// It tells a late source from a late gateway too: the origin's slices come in time. And it tells an origin whose counts have fallen.
func (v *viewer) watchForOutages(ctx context.Context, gateway *play.Gateway, picture chunk.Picture) {
	for heard := uint64(0); wait.For(ctx, time.Second); {
		s := v.Peer.Status()
		if s.Unanswered >= originSilence && s.Datagrams.Received > heard {
			gateway.NoteStopped()
		}
		if picture == chunk.Small { // one tree can fail while the other does not
			s.SignedAt = v.Peer.SmallSignedAt()
		}
		if s.OriginNow != 0 && s.OriginNow.Sub(s.SignedAt) < originSilence {
			gateway.NoteCurrent()
		}
		if listed := gateway.AboveStream(); listed != nil {
			v.Peer.DoViewer(func(node *tree.Viewer, now unit.Instant) { node.TellPlayed(now, listed) })
		}
		heard = s.Datagrams.Received
	}
}
