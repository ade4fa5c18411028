package transcripts

import (
	"math/rand/v2"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

const (
	reportEvery = 100 * time.Millisecond
	proofProbes = 12
)

// scripted is a peer that makes one request of a real node. If it gets the stream, it reports
// whatever rank it was given. It never moves, even when it is asked to.
type scripted struct {
	host     *host
	table    conn.Table
	conn     *conn.Conn
	attach   wire.Attach
	settles  bool   // it sends summaries
	proves   bool   // it shows its upload when asked
	pesters  bool   // it keeps the other end busy with bursts that are too short to prove anything
	greedy   bool   // it keeps saying that it lacks slices which it has been sent
	people   uint32 // that it counts in each second
	widest   uint32 // the most children that it says a peer below it has
	fed      bool
	reportAt unit.Instant
}

func newScripted(h, of *host, attach wire.Attach) *scripted {
	s := &scripted{host: h, attach: attach}
	s.table.Config = conn.Config{Network: h, Rand: rand.New(rand.NewPCG(uint64(h.net.now), 0)), Uplink: new(lane.Uplink), Closed: func(unit.Instant, *conn.Conn) {}}
	s.table.NAT = nat.New(h.id, wire.Open)
	s.conn = s.table.Dial(h.net.now, of.offer())
	return s
}

func (s *scripted) Receive(now unit.Instant, p *wire.Packet) {
	if c := s.table.Receive(now, p); c != nil {
		c.Arrived(now, p)
	}
	switch m := p.Msg.(type) {
	case *wire.Accept:
		if p.Local == s.conn.Name() {
			s.table.Send(now, s.conn, &s.attach)
		}
	case *wire.Reply:
		s.fed = m.Answer == wire.Granted && s.attach.Intent.Feeds()
	case *wire.Heartbeat:
		if m.Prove && s.proves {
			s.probe(now, proofProbes)
		}
	case *wire.Bye:
		s.fed = s.fed && p.Local != s.conn.Name() // others dial it too, in search of a standby
	}
}

func (s *scripted) Advance(now unit.Instant) unit.Instant {
	if !s.fed {
		return unit.Never
	}
	if now >= s.reportAt {
		s.reportAt = now.Add(reportEvery)
		s.table.Send(now, s.conn, &wire.Report{Feedback: s.conn.Feedback(now), Head: s.head(), Summary: s.summary()})
		if s.people > 0 {
			second := uint32(s.host.net.hosts[0].now() / unit.Instant(time.Second))
			s.table.Send(now, s.conn, &wire.Count{Complete: second, Tallies: []wire.Tally{{Second: second, People: wire.People{Watching: s.people}}}})
		}
		if s.pesters {
			s.probe(now, 2)
		}
	}
	return s.reportAt
}

func (s *scripted) probe(now unit.Instant, count int) {
	for left := count - 1; left >= 0; left-- {
		s.table.Send(now, s.conn, &wire.Probe{Left: uint16(left)})
	}
}

func (s *scripted) head() chunk.Pos {
	if w := s.host.net; s.greedy {
		return w.sliceAt(w.now.Add(-2*time.Second - w.now.Sub(start)%(2*time.Second)))
	}
	if s.host.newest == 0 {
		return s.attach.Head
	}
	return s.host.newest + 1
}

func (s *scripted) summary() *wire.Summary {
	if !s.settles {
		return nil
	}
	rank := s.attach.Rank
	totals := wire.Totals{Size: rank.Size, Slots: uint32(rank.Slots), Safe: uint32(rank.Slots), Widest: s.widest}
	totals.Classes[wire.OpenIPv4] = wire.ClassTotals{Viewers: rank.Size - 1, Fed: rank.Size - 1, Usual: totals.Slots}
	return &wire.Summary{Totals: totals, Rank: rank, Self: s.attach.Self}
}
