package viewer

// This file joins the process's stores and its page to the node's part in the past.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/archive/archived"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/play/mixer"
	"umbra/internal/play/past"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/pictures"
	"umbra/internal/tree/timeshift"
)

// fetchLimit is how long a page waits for one answer. A node that rests gives none.
const fetchLimit = 10 * time.Second

// A page that has fetched nothing for fetchPause begins anew. It may have been reloaded, and have played live meanwhile.
const fetchPause = 2 * time.Second

// A server spends at most one part in listingPart of its time on listing the archive, which changes each second during the show.
const listingPart = 100

// keepPast makes the stores, and returns what the node is to be given. That is nil for a keeper, which keeps no past.
// A server keeps the whole show in both pictures. A viewer keeps what its player gets, and beside that what it only passes on.
func (v *viewer) keepPast(out *output) *timeshift.Config {
	if v.cfg.Headless && !v.cfg.Relay {
		return nil
	}
	var lender *past.Lender
	cfg := &timeshift.Config{Seconds: past.ViewerSeconds, OpenEntry: func(entry []byte, parts [][]byte) (*chunk.Chunk, error) {
		return archived.ChunkOf(identity.Key(v.Link.Key), entry, parts)
	}}
	if v.cfg.Relay {
		v.past, cfg.Seconds = past.NewServerStore(v.Dir.Path), past.ServerSeconds
		lender = past.NewLender(nil, v.past)
		lender.Archive = v.lendArchive()
	} else {
		v.past, v.fetcher = past.NewStore(v.Dir.Path), &fetcher{viewer: v, answers: make(chan timeshift.Answer, 1)}
		lender = past.NewLender(v.past, v.past.Companion())
		out.past, cfg.Answer, v.fetcher.beside = v.past, v.fetcher.answer, lender.Beside
		v.Go(lender.Beside.Run)
		v.EachSecond(func(context.Context, peer.Status) { v.fetcher.lend() })
	}
	lender.Loaded = func(picture chunk.Picture, seq uint64, c *chunk.Chunk, oldest uint64) {
		v.Peer.DoViewer(func(node *tree.Viewer, _ unit.Instant) {
			if c != nil {
				node.Past().Loaded(picture, c)
			} else {
				node.Past().Lost(picture, seq, oldest)
			}
		})
	}
	cfg.Store = withKeeper{lender, v.keeper}
	v.Go(v.past.Run)
	v.Go(lender.Run)
	return cfg
}

// lendArchive tells the node which seconds the archive has, and returns what reads them.
func (v *viewer) lendArchive() func(context.Context, chunk.Picture, uint64) (*chunk.Chunk, error) {
	lending, due := v.keeper.Lending(), time.Time{}
	v.EachSecond(func(ctx context.Context, _ peer.Status) {
		began := time.Now()
		if began.Before(due) {
			return
		}
		if show, changed := lending.List(ctx); changed {
			v.Peer.DoViewer(func(node *tree.Viewer, _ unit.Instant) {
				for picture, seconds := range show {
					node.Past().SetArchived(chunk.Picture(picture), seconds)
				}
			})
			due = began.Add(time.Since(began) * listingPart)
		}
	})
	return lending.Read
}

// withKeeper also gives the small picture to the keeper, which then need not fetch it for the replay.
type withKeeper struct {
	*past.Lender
	keeper *archive.Peer
}

func (s withKeeper) Keep(picture chunk.Picture, c *chunk.Chunk, fetched bool) bool {
	if picture == chunk.Small && !fetched {
		s.keeper.Small(c)
	}
	return s.Lender.Keep(picture, c, fetched)
}

// fetcher is the past.Peers of the viewer's pages. The node has one wish at a time, so they take turns.
type fetcher struct {
	viewer  *viewer
	beside  *past.Store // has what was fetched
	turn    sync.Mutex
	answers chan timeshift.Answer
	beganAt atomic.Pointer[time.Time] // when a page began to fetch, or nil
	// answeredAt is guarded by turn.
	answeredAt time.Time
}

func (f *fetcher) answer(a timeshift.Answer) {
	select {
	case f.answers <- a:
	default:
	}
}

func (f *fetcher) Fetch(ctx context.Context, picture chunk.Picture, at chunk.Moment, inHand time.Duration) past.Fetched {
	return f.ask(ctx, func(node *pictures.Viewer, now unit.Instant) {
		node.WantPast(now, wire.PastPlace{Moment: at, Picture: picture}, inHand)
	})
}

// ask waits for its turn, makes a wish, and waits for the answer.
func (f *fetcher) ask(ctx context.Context, wish func(*pictures.Viewer, unit.Instant)) past.Fetched {
	f.turn.Lock()
	defer f.turn.Unlock()
	if ctx.Err() != nil {
		return past.Fetched{Busy: true}
	}
	if f.beganAt.Load() == nil || time.Since(f.answeredAt) > fetchPause {
		f.beganAt.Store(new(time.Now()))
	}
	defer func() { f.answeredAt = time.Now() }()
	f.viewer.Peer.Do(func(node tree.Node, now unit.Instant) {
		select {
		case <-f.answers: // to a page that no longer waited
		default:
		}
		wish(node.(*pictures.Viewer), now)
	})
	f.lend()
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	select {
	case a := <-f.answers:
		return past.Fetched{Pick: mixer.Pick{Chunk: a.Chunk, Picture: a.Picture, AfterEnd: a.AfterBreak}, Busy: a.Busy, Next: a.Next}
	case <-ctx.Done():
		return past.Fetched{Busy: true}
	}
}

// lend lets the viewer's slot carry the past, unless another player or the archive needs the live video.
func (f *fetcher) lend() {
	began := f.beganAt.Load()
	if began == nil {
		return
	}
	const lastSegment = 500 * time.Millisecond // the page may have been loading one
	free := f.viewer.hub.Unwatched(began.Add(lastSegment)) && f.viewer.settings.read().Keep == 0
	f.viewer.Peer.DoViewer(func(node *tree.Viewer, now unit.Instant) {
		fetching, _ := node.Past().Fetching()
		if node.LookBack(free && fetching); node.HasLentSlot(now) {
			f.viewer.hub.ForgetStale()
		}
	})
}

// Stop frees the holder's upload, and asks for the live video again.
func (f *fetcher) Stop() {
	f.beganAt.Store(nil)
	f.viewer.Peer.DoViewer(func(node *tree.Viewer, now unit.Instant) {
		node.LookBack(false)
		node.Past().Stop(now)
	})
}
