package rpc

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// Pieces that share a narrow line all arrive late, and their packets crowd out the handshakes and
// acknowledgements that keep connections alive. So a piece takes a turn before it is asked for or sent.
// A few may always be under way, and beyond those as many bytes as have lately arrived within lineMemory.
// That holds for the whole line, and for each peer, whose line may be the narrower one.
// Slow peers can hold every turn while the line itself is nearly empty. So a peer whose last piece was fast waits
// for no other, and one turn is kept for peers whose pace is unknown. On a narrow line no peer is fast.
const (
	lineMemory = 4 * time.Second
	// The pieces that may always be under way: in all, with one peer, and as spare copies of late pieces.
	leastOnLine, leastWithPeer, leastSpare = 7, 2, 2
	// A peer is fast if its last piece came at the rate of a whole one in fastPiece. That is remembered for paceMemory.
	fastPiece, paceMemory = 1500 * time.Millisecond, 2 * time.Minute
	// Spare copies get this share of what has lately arrived.
	spareShare = 0.25
	// leastTurnBytes is what the smallest piece counts as once it has arrived, for its call and its connection.
	leastTurnBytes = 32 << 10
)

// Line gives out the turns of the pieces that move in one direction. The zero value is ready, and it is safe for concurrent use.
type Line struct {
	ranks atomic.Uint64

	mu      sync.Mutex
	whole   load
	spare   int // the spare copies under way, which whole leaves out
	trying  int // 1 while the turn for a peer of unknown pace is in use, which whole leaves out too
	peers   map[Contact]*load
	waiting []*turn // by rank
}

// load is the use of a whole line, or one peer's part in it.
type load struct {
	underWay int     // pieces
	arrived  float64 // in whole pieces; it fades over lineMemory
	at       time.Time
	pace     peerPace
}

type peerPace int

const (
	unknownPace peerPace = iota
	slowPace
	fastPace
)

func (l *load) recent(now time.Time) float64 {
	if l.arrived == 0 {
		return 0
	}
	return l.arrived * math.Exp(-float64(now.Sub(l.at))/float64(lineMemory))
}

func (l *load) hasRoom(now time.Time, least int) bool {
	return float64(l.underWay-least) < l.recent(now)
}

// Transfer describes a piece that needs a turn.
type Transfer struct {
	Peer  Contact
	Bytes int
	// Rank orders those that wait, the lowest first, so that one job is finished before the next is begun.
	Rank uint64
	// Spare says that the piece is late, and under way from another peer too. It then waits only for other
	// spare copies, so that slow peers which fill the line cannot keep a fast one out.
	Spare bool
}

type turn struct {
	Transfer
	given chan struct{}
	trial bool // it is the turn for a peer of unknown pace
}

// NextRank returns the rank of a job that begins now.
func (l *Line) NextRank() uint64 { return l.ranks.Add(1) }

// Full reports whether the line as a whole keeps pieces waiting.
func (l *Line) Full(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.whole.hasRoom(now, leastOnLine)
}

// Outruns reports whether one peer is known to be fast, and another is not.
func (l *Line) Outruns(fast, other Contact) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.paceOf(fast) == fastPace && l.paceOf(other) != fastPace
}

// The caller of paceOf holds mu.
func (l *Line) paceOf(peer Contact) peerPace {
	if part := l.peers[peer]; part != nil {
		return part.pace
	}
	return unknownPace
}

// isSlow reports whether pieces are under way with a peer that has not shown a rate of about 400 kbps.
func (l *Line) isSlow(peer Contact, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	part := l.peers[peer]
	return part != nil && part.underWay > 0 && part.recent(now) < 0.75
}

// Carry waits for a turn, and then calls move, which must move the piece or fail.
func (l *Line) Carry(ctx context.Context, piece Transfer, move func() error) error {
	t := &turn{Transfer: piece, given: make(chan struct{})}
	l.join(t, task.Now(ctx))
	task.Recv(ctx, t.given)
	began, err := task.Now(ctx), ctx.Err()
	if err == nil {
		err = move()
	}
	var arrived float64
	took, share, pace := task.Since(ctx, began), float64(max(t.Bytes, leastTurnBytes))/store.PieceBytes, unknownPace
	if err == nil && float64(took) < share*float64(fastPiece) {
		pace = fastPace
	} else if took > fastPiece {
		pace = slowPace
	}
	if err == nil {
		// Of a slow piece, only a part came within lineMemory.
		arrived = share * float64(lineMemory) / float64(max(took, lineMemory))
	}
	l.leave(t, task.Now(ctx), arrived, pace)
	return err
}

func (l *Line) join(t *turn, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place := len(l.waiting)
	for place > 0 && l.waiting[place-1].Rank > t.Rank {
		place--
	}
	l.waiting = slices.Insert(l.waiting, place, t)
	l.giveTurns(now)
}

func (l *Line) leave(t *turn, now time.Time, arrived float64, pace peerPace) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting, t); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		return
	}
	l.count(t, -1)
	for _, part := range []*load{&l.whole, l.peers[t.Peer]} {
		part.arrived, part.at = part.recent(now)+arrived, now
	}
	l.peers[t.Peer].pace = cmp.Or(pace, l.peers[t.Peer].pace)
	maps.DeleteFunc(l.peers, func(_ Contact, part *load) bool { return part.underWay == 0 && now.Sub(part.at) > paceMemory })
	l.giveTurns(now)
}

// count adds to the pieces that are under way. The caller holds mu.
func (l *Line) count(t *turn, pieces int) {
	if l.peers == nil {
		l.peers = map[Contact]*load{}
	}
	if l.peers[t.Peer] == nil {
		l.peers[t.Peer] = new(load)
	}
	if l.peers[t.Peer].underWay += pieces; t.trial {
		l.trying += pieces
	} else if t.Spare {
		l.spare += pieces
	} else {
		l.whole.underWay += pieces
	}
}

// giveTurns starts each waiting piece for which there is room. The caller holds mu.
func (l *Line) giveTurns(now time.Time) {
	recent := l.whole.recent(now)
	l.waiting = slices.DeleteFunc(l.waiting, func(t *turn) bool {
		room := float64(l.whole.underWay-leastOnLine) < recent
		if t.Spare {
			room = float64(l.spare-leastSpare) < spareShare*recent
		}
		pace := l.paceOf(t.Peer)
		t.trial = !room && pace == unknownPace && l.trying == 0
		if peer := l.peers[t.Peer]; !room && !t.trial && pace != fastPace || peer != nil && !peer.hasRoom(now, leastWithPeer) {
			return false
		}
		l.count(t, 1)
		close(t.given)
		return true
	})
}
