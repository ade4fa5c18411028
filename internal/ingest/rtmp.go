package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"umbra/internal/ingest/rtmp"
)

const (
	// Before it has shown the key, a connection gets this much time and this many bytes.
	greetingTime  = 10 * time.Second
	greetingBytes = 64 << 10

	// idleLimit drops an encoder that has sent nothing at all. Takeover does not wait for it.
	idleLimit = time.Minute
	// rejectTime lets a refused encoder read why, before closing resets the connection.
	rejectTime  = time.Second
	acceptRetry = 100 * time.Millisecond
)

// RTMPURL is the address, key included, for an encoder that reaches the listener at addr.
func (in *input) RTMPURL(addr string) string { return "rtmp://" + addr + "/live/" + in.key() }

// ServeRTMP takes encoders from ln until ctx ends. It then closes ln and their connections, and
// returns nil once the Sink is no longer in use.
func (in *Ingest) ServeRTMP(ctx context.Context, ln net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { ln.Close() })

	var waiting unauthenticated
	for {
		conn, err := ln.Accept()
		switch {
		case err == nil:
			waiting.add(conn)
			running.Go(func() { in.serveRTMPConn(ctx, conn, &waiting) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accepting RTMP: %w", err)
		default: // such as running out of descriptors, which must not end the broadcast
			in.log.Warn("accepting RTMP", "err", err)
			time.Sleep(acceptRetry)
		}
	}
}

func (in *Ingest) serveRTMPConn(ctx context.Context, conn net.Conn, waiting *unauthenticated) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	src := source{"RTMP", conn.RemoteAddr().String()}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := &heldReplies{to: conn}
	limited := &io.LimitedReader{R: conn, N: greetingBytes}
	conn.SetDeadline(time.Now().Add(greetingTime))
	var peer *rtmp.Conn
	var publish bool
	var address []string
	err := contain(func() (err error) {
		if peer, err = rtmp.NewConn(struct {
			io.Reader
			io.Writer
		}{limited, replies}); err == nil {
			publish, address, err = peer.Request()
		}
		return err
	})
	// The key may be anywhere in the address, so that it makes no difference how that was split
	// between OBS's Server and Stream Key.
	showsKeyOf := func(i *input) bool { return publish && slices.ContainsFunc(address, i.hasKey) }
	var input *input
	if err == nil {
		input = in.admit(src, showsKeyOf)
	}
	if err == nil && input == nil {
		reject(conn, peer, "authentication failed")
		peer = nil
	}
	waiting.remove(conn)
	if err != nil && limited.N < greetingBytes && ctx.Err() == nil { // one that sent nothing is only a port check
		in.health.RaiseFor(connectionFailed(src, fmt.Errorf("it did not get as far as publishing by RTMP (%w)", err)), eventShownFor)
	}
	if err != nil || peer == nil {
		return
	}
	key := input.key()
	input.awaitPlaceInLine(ctx)
	conn.SetDeadline(time.Now().Add(idleLimit))
	peer.Accept()

	session := input.newSession(ctx, src, func() { conn.Close() })
	session.key = key
	session.reconnects, replies.pauses = true, &session.bytes.pauses
	session.bytes.start(session.ctx, patientReader{conn})
	limited.R, limited.N = session.bytes, math.MaxInt64
	err = session.readRTMP(func() (rtmp.Message, error) {
		conn.SetWriteDeadline(time.Now().Add(idleLimit))
		if session.queue.waits() || session.turn.held.Load() || time.Since(session.pace.lastHeld) < repliesHeldFor {
			defer replies.hold()()
		} else {
			replies.release()
		}
		message, err := peer.Read(func(server []string, name string) error { return in.mayPublishAgain(input, server, name) })
		return message, replies.cause(err)
	})
	if r, ok := errors.AsType[*Refusal](err); ok {
		replies.release()
		reject(conn, peer, r.Error())
	}
}

// mayPublishAgain refuses a later stream of a connection unless it shows the key that let the connection in, and no other input's.
func (in *Ingest) mayPublishAgain(own *input, server []string, name string) error {
	address := append(slices.Clip(server), name)
	if in.find(func(i *input) bool { return slices.ContainsFunc(address, i.hasKey) != (i == own) }) != nil {
		return keyChanged()
	}
	return nil
}

// patientReader gives each read idleLimit.
type patientReader struct{ conn net.Conn }

func (r patientReader) Read(p []byte) (int, error) {
	r.conn.SetReadDeadline(time.Now().Add(idleLimit))
	return r.conn.Read(p)
}

// reject tells the encoder why it is refused, and gives it time to read that.
func reject(conn net.Conn, peer *rtmp.Conn, reason string) {
	defer time.AfterFunc(rejectTime, func() { conn.Close() }).Stop()
	peer.Reject(reason)
	io.Copy(io.Discard, conn)
}
