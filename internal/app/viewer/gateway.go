package viewer

import (
	"context"

	"umbra/internal/app/daemon"
	"umbra/internal/app/httpapi"
	"umbra/internal/net/ownaddr"
	"umbra/internal/play"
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
	gateway := play.NewGateway(v.hub)
	v.Go(gateway.Run)
	v.Go(func(ctx context.Context) error { return httpapi.Serve(ctx, listener, gateway, v.Log) })
	return "http://" + ownaddr.Shared(listener.Addr()).String() + "/live.m3u8", nil
}
