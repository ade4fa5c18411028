package receiver

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

var errMalformed = errors.New("the sender has broken the protocol")

// connection is one of a sender that has proved its key.
type connection struct {
	*Receiver
	conn  *quic.Conn
	pass  ingest.Pass
	feed  *feed
	began time.Time
}

// serve returns at the first error of any stream. The caller then closes the connection, which ends the others.
func (c *connection) serve(control *quic.Stream) error {
	failed := make(chan error, 3)
	c.running.Go(func() { failed <- c.answerPings(control) })
	c.running.Go(func() {
		for _, serve := range []func(io.ReadWriter) error{c.takeSteps, c.answerRequests} {
			stream, err := c.conn.AcceptStream(c.life)
			if err != nil {
				return // answerPings finds the same
			}
			c.running.Go(func() { failed <- serve(stream) })
		}
	})
	err := <-failed
	if closed, ok := errors.AsType[*quic.ApplicationError](err); ok && closed.ErrorCode == uplink.Leaving {
		c.noteLeft(c.feed.key)
	}
	return err
}

// now reads the clock of uplink.Pong.At.
func (c *connection) now() unit.Instant {
	return unit.Instant(c.began.UnixNano()).Add(time.Since(c.began))
}

// timeOf converts a date on that clock. No picture is from the future.
func (c *connection) timeOf(date unit.Instant) time.Time {
	return time.Now().Add(min(0, date.Sub(c.now())))
}

func (c *connection) pong(asked unit.Instant) uplink.Pong {
	acting, ended := c.cfg.Duty()
	return uplink.Pong{Asked: asked, At: c.now(), Next: *c.feed.next.Load(), Acting: acting, Chosen: c.pass.Chosen(), Ended: ended, Rate: c.cfg.Rate()}
}

func (c *connection) answerPings(control io.ReadWriter) error {
	var answer any = uplink.Welcome{Process: c.process, Backup: c.cfg.Backup, Telescope: c.pass.Telescope(), Pong: c.pong(0)}
	for {
		if err := uplink.Write(control, answer); err != nil {
			return err
		}
		ping, err := read[uplink.Ping](c, control, uplink.SmallMessage)
		if err != nil {
			return err
		}
		c.noteHeard(c.feed.key, c.conn.RemoteAddr().String(), ping.Backlog)
		answer = c.pong(ping.At)
	}
}

// read takes a message, unless the sender's key has been replaced or its telescope removed.
func read[M any](c *connection, from io.Reader, limit uint32) (M, error) {
	message, err := uplink.Read[M](from, limit)
	if err == nil && !c.pass.Valid() {
		err = ingest.ErrWrongKey
	}
	return message, err
}

func (c *connection) takeSteps(live io.ReadWriter) error {
	for {
		step, err := read[uplink.Step](c, live, uplink.LargeMessage)
		if err != nil {
			return err
		}
		if begins := step.At.Second != 0 && step.At.Step == 0; begins != (step.Start != nil) {
			return errMalformed
		}
		if step.Start != nil {
			step.Start.Made, step.Start.Sent = c.timeOf(step.Made), sent.ID{Tape: c.feed.key.tape, Number: step.At.Second}
		}
		if !c.feed.add(c.conn.Context(), queuedStep{step, c.pass}) {
			return context.Cause(c.conn.Context())
		}
	}
}

func (c *connection) answerRequests(archive io.ReadWriter) error {
	for {
		request, err := read[uplink.Request](c, archive, uplink.LargeMessage)
		if err != nil {
			return err
		}
		if err := c.answer(archive, request); err != nil {
			return err
		}
	}
}

func (c *connection) answer(to io.Writer, request uplink.Request) error {
	var seconds []sent.Second
	for _, s := range request.Seconds {
		if s.Tape == 0 || len(seconds) == uplink.MaxAsked {
			return errMalformed
		}
		seconds = append(seconds, sent.Second{
			ID: sent.ID{Tape: s.Tape, Number: s.Number}, Telescope: c.pass.Telescope(),
			Made: c.timeOf(s.Made), Span: s.Span, Lead: s.Lead, Pictures: s.Pictures,
		})
	}
	if len(request.Chunk) == 0 {
		return uplink.Write(to, c.fates(seconds))
	}
	if _, err := media.Parse(request.Chunk); err != nil || len(seconds) != 1 {
		return errMalformed
	}
	if err := c.cfg.Archive.AddLate(seconds[0], request.Chunk); err != nil {
		c.cfg.Log.Debug("a late second was not taken, so its sender will offer it again", "err", err)
	}
	return nil
}

// fates asks for no second that may yet go on air.
func (c *connection) fates(seconds []sent.Second) []sent.Fate {
	coming := make([]bool, len(seconds))
	for i, s := range seconds {
		coming[i] = c.mayGoOnAir(s)
	}
	fates := c.cfg.Archive.Fates(seconds)
	for i := range fates {
		if coming[i] {
			fates[i] = sent.Unknown
		}
	}
	return fates
}
