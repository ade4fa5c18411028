package origin

import (
	"context"
	"io"
	"net"
	"strings"

	"umbra/internal/app/daemon"
	"umbra/internal/app/peer"
	"umbra/internal/ingest"
	"umbra/internal/net/ownaddr"
)

// listening is where encoders connect. An address is empty if that listener is off.
type listening struct{ rtmp, srt string }

// ingestURLs are the addresses that encoders send to. They contain the keys.
type ingestURLs struct {
	Key        string             `json:"key"`
	RTMP       string             `json:"rtmp_url"`
	SRT        string             `json:"srt_url"`
	Telescopes []daemon.Telescope `json:"telescopes"`
}

func (o *origin) ingestURLs() ingestURLs {
	urls := ingestURLs{Telescopes: []daemon.Telescope{}}
	for _, t := range o.ingest.Telescopes() {
		if rtmp, srt := o.ingest.Addresses(t.Name, o.listening.rtmp, o.listening.srt); t.Name == "" {
			urls.Key, urls.RTMP, urls.SRT = o.ingest.Key(""), rtmp, srt
		} else {
			urls.Telescopes = append(urls.Telescopes, daemon.Telescope{Name: t.Name, Key: o.ingest.Key(t.Name), RTMPURL: rtmp, SRTURL: srt})
		}
	}
	return urls
}

// listenForEncoders starts listening for encoders.
func (o *origin) listenForEncoders() error {
	epochs := o.savedEpochs()
	o.ingest = ingest.New(ingest.Config{
		Sink: o.source.newFeed(nil), CutOff: o.setAsideCutOff, Leftovers: o.leftovers, Key: o.secrets.current().StreamKey, Bars: o.hold.bars, Holds: o.holdsTelescope, Rate: o.director.Rate, Health: o.Health, Log: o.Log,
		Late: o.offerQueued(), Epochs: epochs,
	})
	o.keepEpochs(epochs)
	o.EachSecond(func(_ context.Context, p peer.Status) { o.ingest.SetPaired(p.Origin.Pair != nil) })
	if !strings.EqualFold(o.cfg.RTMP, Off) {
		listener, err := o.BindTCP(rtmpPort, o.cfg.RTMP)
		if err != nil {
			return err
		}
		o.listening.rtmp = ownaddr.Shared(listener.Addr()).String()
		o.Go(func(ctx context.Context) error { return o.ingest.ServeRTMP(ctx, listener) })
	}
	if o.cfg.Stdin != nil {
		read := o.ingest.ReadTS
		if o.cfg.StdinIsFile {
			read = o.ingest.PlayRecording
		}
		o.Go(func(ctx context.Context) error {
			defer o.cfg.Stdin.Close()
			// The peers may know of an end. A backup must not hold its encoder up, since that may feed both origins.
			var stream io.Reader = o.cfg.Stdin
			if o.isBackup && !o.cfg.StdinIsFile {
				stream = o.hold.skipWhileHeld(ctx, stream)
			}
			if !o.hold.awaitRelease(ctx) {
				return nil
			}
			// Only the operator ends an event, so the origin outlives its input.
			err := read(ctx, stream)
			if ctx.Err() == nil {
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
		o.listening.srt = ownaddr.Shared(listener.Addr()).String()
		o.Go(listener.Serve)
		return listener.Addr(), nil
	})
}
