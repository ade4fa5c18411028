package origin

import (
	"context"
	"net"
	"strings"

	"umbra/internal/ingest"
	"umbra/internal/net/ownaddr"
)

// listenForEncoders starts listening for encoders.
func (o *origin) listenForEncoders() error {
	o.ingest = ingest.New(ingest.Config{
		Sink: o.source.newFeed(nil), Key: o.secrets.StreamKey, Rate: o.cfg.Rate, Health: o.Health, Log: o.Log,
	})
	if !strings.EqualFold(o.cfg.RTMP, Off) {
		listener, err := o.BindTCP(rtmpPort, o.cfg.RTMP)
		if err != nil {
			return err
		}
		o.ingestURLs.RTMP = o.ingest.RTMPURL(ownaddr.Shared(listener.Addr()).String())
		o.Go(func(ctx context.Context) error { return o.ingest.ServeRTMP(ctx, listener) })
	}
	if o.cfg.Stdin != nil {
		o.Go(func(ctx context.Context) error {
			defer o.cfg.Stdin.Close()
			// Only the operator ends an event, so the origin outlives its input.
			if err := o.ingest.ReadTS(ctx, o.cfg.Stdin); ctx.Err() == nil {
				o.Log.Info("standard input is no longer read", "reason", err)
			}
			return nil
		})
	}
	if o.cfg.SRT == "" || strings.EqualFold(o.cfg.SRT, Off) {
		return nil
	}
	return o.Bind(srtPort, o.cfg.SRT, func(addr string) (net.Addr, error) {
		listener, err := o.ingest.ListenSRT(addr)
		if err != nil {
			return nil, err
		}
		o.ingestURLs.SRT = o.ingest.SRTURL(ownaddr.Shared(listener.Addr()).String())
		o.Go(listener.Serve)
		return listener.Addr(), nil
	})
}
