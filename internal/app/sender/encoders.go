package sender

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"umbra/internal/ingest"
	"umbra/internal/net/ownaddr"
)

// Ready says where the encoder sends to. The addresses contain the key.
type Ready struct {
	Event   string `json:"event"`
	Role    string `json:"role"`
	Data    string `json:"data"`
	RTMPURL string `json:"rtmp_url,omitempty"`
	SRTURL  string `json:"srt_url,omitempty"`
}

// listenForEncoders binds the ports. record then takes encoders until ctx ends, an input fails, or no input is left.
func (s *sender) listenForEncoders(ctx context.Context) (record func() error, _ Ready, _ error) {
	in := ingest.New(ingest.Config{Sink: ingest.Recorder(s.spool), Leftovers: sortedLeftovers{s.leftovers, s}, Key: s.cfg.Key, Rate: s.origins.streamRate, Health: s.health, Log: s.cfg.Log})
	ready := Ready{Event: "ready", Role: "sender", Data: s.cfg.Data}
	var inputs []func(context.Context) error
	if s.cfg.RTMP != "" {
		listener, err := net.Listen("tcp", s.cfg.RTMP)
		if err != nil {
			return nil, ready, fmt.Errorf("--rtmp: %w", err)
		}
		context.AfterFunc(ctx, func() { listener.Close() }) // in case it is never served
		ready.RTMPURL = in.RTMPURL(ownaddr.Shared(listener.Addr()).String())
		inputs = append(inputs, func(ctx context.Context) error { return in.ServeRTMP(ctx, listener) })
	}
	if s.cfg.SRT != "" {
		listener, err := in.ListenSRT(s.cfg.SRT)
		if err != nil {
			return nil, ready, fmt.Errorf("--srt: %w", err)
		}
		ready.SRTURL = in.SRTURL(ownaddr.Shared(listener.Addr()).String())
		inputs = append(inputs, listener.Serve)
	}
	if s.cfg.Stdin != nil {
		inputs = append(inputs, func(ctx context.Context) error { return s.readStdin(ctx, in) })
	}
	return func() error {
		group, reading := errgroup.WithContext(ctx)
		for _, serve := range inputs {
			group.Go(func() error { return serve(reading) })
		}
		err := group.Wait()
		if ctx.Err() != nil {
			err = nil
		}
		s.unrecorded = in.Lost()
		return err
	}, ready, nil
}

func (s *sender) readStdin(ctx context.Context, in *ingest.Ingest) error {
	read := in.ReadTS
	if s.cfg.StdinIsFile {
		read = in.PlayRecording
	}
	if s.cfg.RTMP == "" && s.cfg.SRT == "" {
		s.health.Mute("encoder-offline") // the end of the pipe is the end of the show, and the status line tells of a stall
	}
	err := read(ctx, s.cfg.Stdin)
	if errors.Is(err, ingest.ErrReplaced) {
		return nil
	}
	if err == nil && in.Status().Chunks == 0 {
		return errors.New("standard input has ended without a picture: check the encoder's command")
	}
	return err
}
