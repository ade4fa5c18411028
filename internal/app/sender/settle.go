package sender

import (
	"errors"
	"slices"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/wait"
	"umbra/internal/stream/sent"
)

const (
	// askEvery is the pause between questions while nothing is wanted.
	askEvery = 500 * time.Millisecond
	// sendFor is how long late seconds are sent before the next question.
	sendFor = 2 * time.Second
	// askedAtEnds is how many of the oldest seconds, and of the newest, each question names. They are the likeliest to be settled.
	askedAtEnds = 24
	// askedInTurn is how many of the others it names.
	askedInTurn = uplink.MaxAsked - 2*askedAtEnds
	// busyLag is the live stream's lag from which the line has no upload to spare.
	busyLag = 150 * time.Millisecond
	// latePiece is how much of a late second is sent between two looks at that lag.
	latePiece = 8 << 10
	// longestYield is how long a piece waits for a busy line. The questions wait behind it, so it must go in the end.
	longestYield = 300 * time.Millisecond
)

// settle asks the origin what has become of the seconds in the spool, for as long as that origin acts. It sends those that are wanted.
func (c *connection) settle() error {
	for turn := 0; c.ctx.Err() == nil; {
		if !c.state().Acting {
			wait.For(c.ctx, pingEvery)
			continue
		}
		if err := c.askAboutKeys(); err != nil {
			return err
		}
		c.compareClocks()
		if err := c.offerSound(); err != nil {
			return err
		}
		owed := c.spool.Status().Seconds
		if turn >= owed {
			turn = 0
		}
		wanted, err := c.ask(c.choose(turn, owed))
		if err != nil {
			return err
		}
		count, err := c.sendLate(wanted)
		if err != nil {
			return err
		}
		if count == len(wanted) {
			turn += askedInTurn
		}
		if count == 0 || count == len(wanted) {
			wait.For(c.ctx, askEvery)
		}
	}
	return c.ctx.Err()
}

// askAboutKeys finds out whose the tapes are that were recorded for this broadcast with another key, and that have met no origin.
func (c *connection) askAboutKeys() error {
	for {
		given, found := c.spool.OtherKey()
		if !found {
			return nil
		}
		if err := uplink.Write(c.toArchive, uplink.Request{Key: &uplink.KeyQuestion{Broadcast: c.cfg.Link.ID(), Fingerprint: given}}); err != nil {
			return err
		}
		anothers, err := uplink.Read[bool](c.archive, uplink.SmallMessage)
		if err != nil {
			return err
		}
		c.spool.ResolveKey(given, anothers)
	}
}

// choose returns the seconds for one question, oldest first.
func (c *connection) choose(turn, owed int) (chosen []spool.Second) {
	for _, s := range slices.Concat(c.spool.Owed(0, askedAtEnds), c.spool.Owed(turn, askedInTurn), c.spool.Owed(owed-askedAtEnds, askedAtEnds)) {
		if !slices.Contains(chosen, s) {
			chosen = append(chosen, s)
		}
	}
	return chosen
}

// ask gives the spool the fate of each second, and returns those that are wanted.
func (c *connection) ask(seconds []spool.Second) (wanted []sent.ID, _ error) {
	if len(seconds) == 0 {
		return nil, nil
	}
	if err := uplink.Write(c.toArchive, c.request(seconds, nil)); err != nil {
		return nil, err
	}
	fates, err := uplink.Read[[]sent.Fate](c.archive, uplink.SmallMessage)
	if err != nil {
		return nil, err
	}
	if len(fates) != len(seconds) {
		return nil, errors.New("the origin has answered another question")
	}
	// While both origins act, each has its own choice of telescope, and neither can speak for the other.
	split := slices.ContainsFunc(c.others(), func(other *connection) bool { return other.state().Acting })
	for i, fate := range fates {
		switch {
		case fate == sent.Unwanted && split:
			fate = sent.Unconfirmed
		case fate == sent.Wanted:
			wanted = append(wanted, seconds[i].ID)
		}
		c.spool.Settle(seconds[i].ID, fate)
	}
	return wanted, nil
}

// request dates seconds on the origin's clock.
func (c *connection) request(seconds []spool.Second, chunk []byte) uplink.Request {
	request, ahead, lead := uplink.Request{Chunk: chunk}, c.ahead(), c.state().Lead
	for _, s := range seconds {
		made := s.Made.Add(c.spool.Ahead(s.ID, ahead+lead) - lead)
		if s.Tape != c.spool.Tape() {
			// What an earlier start still held back must come before this one's seconds. Lead covers that hold.
			held := min(max(0, made.Sub(c.started.Add(ahead))), s.Lead)
			made, s.Lead = made.Add(-held), s.Lead-held
		}
		request.Seconds = append(request.Seconds, uplink.Second{
			Tape: s.Tape, Number: s.Number, Made: made, Span: s.Span, Lead: s.Lead, Pictures: s.Pictures, Print: s.Print,
			Late: s.Late, Took: s.Took, Delay: s.Delay, Undated: s.Undated, Accepted: s.Accepted, Former: c.spool.Former(s.ID, ahead+lead),
		})
	}
	return request
}

// sendLate sends the first of the seconds, as many as there is time and upload for, and returns how many.
func (c *connection) sendLate(wanted []sent.ID) (count int, _ error) {
	for began := time.Now(); count < len(wanted) && time.Since(began) < sendFor; count++ {
		c.awaitSpareUpload()
		if c.lag() > yieldAfter {
			break
		}
		second, chunk := c.spool.Read(wanted[count])
		if chunk == nil {
			continue
		}
		if err := c.sendYielding(c.request([]spool.Second{second}, chunk)); err != nil {
			return count, err
		}
	}
	return count, nil
}

// sendYielding sends a large request with the upload that the live stream leaves.
func (c *connection) sendYielding(request uplink.Request) error {
	for piece := range slices.Chunk(uplink.Frame(request), latePiece) {
		c.awaitSpareUpload()
		if _, err := c.toArchive.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// awaitSpareUpload waits while the live stream to either origin does. QUIC's priorities alone would let late seconds fill the modem's queue.
func (c *connection) awaitSpareUpload() {
	busy := func(c *connection) bool { return c.lag() > busyLag }
	for began := time.Now(); c.ctx.Err() == nil && time.Since(began) < longestYield && slices.ContainsFunc(c.origins.answering(), busy); {
		wait.For(c.ctx, pingEvery/4)
	}
}
