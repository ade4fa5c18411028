package receiver

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/ingest"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

// keyAnswerTime keeps one telescope's sender from trying guesses at another's key faster than by connecting.
const keyAnswerTime = 250 * time.Millisecond

var errMalformed = errors.New("the sender has broken the protocol")

// connection is one of a sender that has proved its key.
type connection struct {
	*Receiver
	id            uint64
	conn          *quic.Conn // its first strand
	pass          ingest.Pass
	feed          *feed
	account       account
	began         time.Time
	live, archive *uplink.Gatherer
}

// serve returns once the connection must end.
func (c *connection) serve(control *quic.Stream) error {
	c.spawn(c.takeSteps)
	c.running.Go(func() {
		if answers := c.collect(c.conn); answers != nil {
			c.spawn(func() error { return c.answerRequests(answers) })
		}
	})
	return c.answerPings(control)
}

// serveStrand takes a further strand, for as long as it and the first one last.
func (c *connection) serveStrand(strand *quic.Conn, control *quic.Stream) error {
	if err := uplink.Write(control, uplink.Welcome{}); err != nil {
		return err
	}
	c.running.Go(func() { c.collect(strand) })
	select {
	case <-c.conn.Context().Done():
	case <-strand.Context().Done():
	}
	return nil
}

// collect starts to read a strand's live and archive streams. It returns the latter, or nil if the strand has ended first.
func (c *connection) collect(strand *quic.Conn) (archive *quic.Stream) {
	for _, into := range []*uplink.Gatherer{c.live, c.archive} {
		stream, err := strand.AcceptStream(c.life)
		if err != nil {
			return nil
		}
		c.spawn(func() error { return into.Collect(stream) })
		archive = stream
	}
	return archive
}

// spawn starts a task whose end is the connection's.
func (c *connection) spawn(task func() error) {
	c.running.Go(func() { c.hangUp(c.conn, task()) })
}

// now reads the clock of uplink.Pong.At.
func (c *connection) now() unit.Instant {
	return unit.Instant(c.began.UnixNano()).Add(time.Since(c.began))
}

// timeOf converts a date on that clock.
func (c *connection) timeOf(date unit.Instant) time.Time {
	return time.Now().Add(date.Sub(c.now()))
}

func (c *connection) pong(asked unit.Instant) uplink.Pong {
	acting, ended, date := c.cfg.Duty()
	now := c.now()
	return uplink.Pong{Asked: asked, At: now, Lead: date.Sub(now), Clocks: c.cfg.Clocks(), Next: *c.feed.next.Load(), Acting: acting, Chosen: c.pass.Chosen() && !c.feed.tape.Waits(), Ended: ended, Rate: c.cfg.Rate()}
}

func (c *connection) answerPings(control io.ReadWriter) error {
	var answer any = uplink.Welcome{Process: c.process, Running: time.Since(c.started), Connection: c.id, Telescope: c.pass.Telescope(), Pong: c.pong(0)}
	for {
		if err := uplink.Write(control, answer); err != nil {
			return err
		}
		ping, err := read[uplink.Ping](c, control, uplink.SmallMessage)
		if err != nil {
			return err
		}
		c.noteHeard(c.pass.Telescope(), heard{ping, c.conn.RemoteAddr().String(), time.Now()})
		pong := c.pong(ping.At)
		c.reportDebt(ping, pong)
		answer = pong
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

func (c *connection) takeSteps() error {
	for {
		step, err := read[uplink.Step](c, c.live, uplink.LargeMessage)
		if err != nil {
			return err
		}
		if begins := step.At.Second != 0 && step.At.Step == 0; begins != (step.Start != nil) {
			return errMalformed
		}
		if step.Start != nil {
			step.Start.Made, step.Start.Sent = c.timeOf(min(step.Made, c.now())), sent.ID{Tape: c.feed.key.tape, Number: step.At.Second}
		}
		if !c.feed.add(c.conn.Context(), queuedStep{step, c.pass}) {
			return context.Cause(c.conn.Context())
		}
	}
}

func (c *connection) answerRequests(answers io.Writer) error {
	for {
		request, err := read[uplink.Request](c, c.archive, uplink.LargeMessage)
		if err != nil {
			return err
		}
		if err := c.answer(answers, request); err != nil {
			return err
		}
	}
}

func (c *connection) answer(to io.Writer, request uplink.Request) error {
	if q := request.Key; q != nil {
		wait.For(c.conn.Context(), keyAnswerTime)
		return uplink.Write(to, c.cfg.Ingest.IsAnothersKey(c.pass, func(key string) bool { return uplink.Fingerprint(q.Broadcast, key) == q.Fingerprint }))
	}
	if s := request.Sound; s != nil {
		sound := sent.Sound{Name: s.Name, Telescope: c.pass.Telescope(), From: c.timeOf(s.From), To: c.timeOf(min(s.To, c.now()))}
		if len(s.Data) == 0 {
			return uplink.Write(to, c.cfg.Sounds.FateOfSound(sound))
		}
		return uplink.Write(to, c.cfg.Sounds.AddSound(sound, s.Data))
	}
	var seconds []sent.Second
	for _, s := range request.Seconds {
		if s.Tape == 0 || len(seconds) == uplink.MaxAsked {
			return errMalformed
		}
		seconds = append(seconds, sent.Second{
			ID: sent.ID{Tape: s.Tape, Number: s.Number}, Telescope: c.pass.Telescope(),
			Made: c.timeOf(s.Made), Span: s.Span, Lead: s.Lead, Pictures: s.Pictures, Print: s.Print,
			Late: s.Late, Took: s.Took, Delay: s.Delay, Undated: s.Undated, Accepted: s.Accepted, Former: s.Former,
		})
	}
	if len(request.Chunk) == 0 {
		c.account.noteAsked(seconds)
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
