package sim

import (
	"sync"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/timeshift"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/scenario"
)

const (
	// A viewer's store has the last 15 minutes, and a server's the whole show. Where nobody goes back, a few seconds show that this costs nothing.
	viewerKeeps, serverKeeps, unusedKeeps = 900, 6 * 3600, 8
	// loadTime is what a store takes to read a chunk.
	loadTime = 5 * time.Millisecond
	// The page fills its video up to playerAhead past the playhead.
	playerAhead = 8 * time.Second
)

// pastChunks has one copy of each chunk that any store holds, by its signature.
type pastChunks struct{ sync.Map }

type storeKey struct {
	picture chunk.Picture
	seq     uint64
}

// pastStore is a process's timeshift.Store, and the page that looks back.
type pastStore struct {
	p         *process
	inBrowser bool
	kept      map[storeKey]*chunk.Chunk // nil if nobody goes back in this scenario
	played    map[int]shown             // by the source's index
	look      *look                     // nil while the screen is live
}

type shown struct {
	picture chunk.Picture
	*chunk.Chunk
}

// look is the page's player for the past. It takes each second from its own store, or else from the node.
type look struct {
	at       wire.PastPlace
	lastSeq  uint64
	next     int           // the source's chunk that is due
	runsOut  time.Duration // when it will have played what it has; zero before the first picture
	toTheEnd bool          // it came for the replay
	mayJump  bool          // it has been told that the next seconds are missing
}

func (p *process) pastConfig(kind scenario.Kind) *timeshift.Config {
	p.past = &pastStore{p: p, inBrowser: kind.InBrowser()}
	cfg := &timeshift.Config{Store: p.past, Seconds: unusedKeeps, Answer: func(a timeshift.Answer) {
		l := p.past.look
		p.after(0, func() { p.past.onAnswer(l, a) })
	}}
	if p.host.sim.scenario.WatchesThePast() {
		p.past.kept, p.past.played, cfg.Seconds = map[storeKey]*chunk.Chunk{}, map[int]shown{}, viewerKeeps
		if kind == scenario.Relay {
			cfg.Seconds = serverKeeps
		}
	}
	return cfg
}

func (s *pastStore) Keep(picture chunk.Picture, c *chunk.Chunk, _ bool) bool {
	if s.kept != nil {
		shared, _ := s.p.host.sim.pastChunks.LoadOrStore(c.Sig, c)
		s.kept[storeKey{picture, c.Seq}] = shared.(*chunk.Chunk)
	}
	return true
}

func (s *pastStore) Load(picture chunk.Picture, seq uint64) {
	s.p.after(loadTime, func() {
		s.p.viewer.Full.Past().Loaded(picture, s.kept[storeKey{picture, seq}])
		s.p.advance()
	})
}

// notePlayed takes a chunk for the live screen.
func (s *pastStore) notePlayed(picture chunk.Picture, c *chunk.Chunk, index int) {
	if _, has := s.played[index]; s.played != nil && (!has || picture == chunk.Full) {
		s.played[index] = shown{picture, s.kept[storeKey{picture, c.Seq}]}
	}
}

// GoBack implements director.PastWorld.
func (s *simulation) GoBack(spec director.Process, to, lasts time.Duration) {
	s.onProcess(spec, func(p *process) {
		if p.past.look != nil || len(p.past.played) == 0 || p.quitting {
			return
		}
		p.past.goBack(check.SawGoBack, to)
		p.after(lasts, p.past.returnToLive)
	})
}

// Replay implements director.PastWorld.
func (s *simulation) Replay(spec director.Process, from time.Duration) {
	s.onProcess(spec, func(p *process) {
		kind := check.SawGoBack
		if spec.Replays {
			kind = check.SawReplay
		}
		p.past.goBack(kind, from)
		p.past.look.toTheEnd = true
	})
}

func (s *pastStore) goBack(kind check.Kind, to time.Duration) {
	index := int(to / time.Second)
	s.look = &look{next: index, at: wire.PastPlace{Moment: chunk.Moment{Time: firstChunkAt.Add(check.Due(index) + time.Second/2)}}}
	s.p.observe(check.Observation{Kind: kind, Index: index})
	s.p.viewer.Full.LookBack(s.inBrowser) // a program waits until it fetches
	s.fill(s.look)
}

func (s *pastStore) returnToLive() {
	s.look = nil
	s.p.observe(check.Observation{Kind: check.SawReturn})
	s.p.viewer.Full.LookBack(false)
	s.p.viewer.Full.Past().Stop(s.p.now())
	s.p.advance()
}

// fill gets the player its next seconds, until it has enough or must wait for the node.
func (s *pastStore) fill(l *look) {
	p := s.p
	for l == s.look {
		inHand := max(0, l.runsOut-p.host.now)
		if inHand > playerAhead {
			p.after(inHand-playerAhead, func() { s.fill(l) })
			break
		}
		if own, has := s.played[l.next]; has && own.Seq > l.lastSeq {
			s.show(l, own, false)
			continue
		}
		p.viewer.Full.LookBack(true)
		p.viewer.WantPast(p.now(), l.at, inHand)
		break
	}
	p.advance()
}

func (s *pastStore) onAnswer(l *look, a timeshift.Answer) {
	if l != s.look {
		return
	}
	if a.Chunk != nil {
		l.mayJump = l.mayJump || a.Gap
		s.show(l, shown{a.Picture, a.Chunk}, true)
	} else if a.Next != 0 {
		l.at, l.mayJump = wire.PastPlace{Moment: chunk.Moment{Time: a.Next}}, true
	} else if !a.Busy && l.toTheEnd && l.runsOut != 0 {
		s.p.viewer.Full.Past().Stop(s.p.now()) // it has had the show's last second
		return
	}
	s.fill(l)
}

func (s *pastStore) show(l *look, c shown, fromPeer bool) {
	p, source := s.p, s.p.host.sim.memo.source
	if c.picture == chunk.Small {
		source = p.host.sim.smallMemo.source
	}
	index := source.Identify(c.Parts...)
	if l.mayJump && index > l.next {
		p.observe(check.Observation{Kind: check.SawPastGap, Index: index})
	}
	p.observe(check.Observation{Kind: check.SawPast, Picture: c.picture, Seq: c.Seq, Size: int(c.Size), Index: index, FromPeer: fromPeer})
	if fromPeer {
		p.countWatched(c.picture, int(c.Size))
	}
	l.at, l.next, l.mayJump = wire.PastPlace{Moment: c.Moment(), Picture: c.picture}, index+1, false
	l.lastSeq = c.Seq
	l.runsOut = max(l.runsOut, p.host.now) + time.Second
}
