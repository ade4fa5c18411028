package registrar

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/stream/chunk"
)

const (
	// maxLive chunks wait for acks.
	maxLive = 32
	// liveTimeout is how long the committee has to acknowledge a chunk and its entry.
	liveTimeout = 6 * time.Second
	// retriers is how many chunks from the spool the origin sends the first copy of at once.
	retriers = 4
	// maxRetried chunks from the spool are on their way, including those that keepers are passing on.
	maxRetried = 16
)

// stream archives chunks. Keepers that watch the broadcast already get them from the tree, so the origin
// only asks them to store each one. If that fails, the chunk waits in the spool, and is then uploaded like
// a file.
type stream struct {
	*Registrar
	feed       *Feed
	spool      *spool
	onAirUntil atomic.Int64      // in node time
	counted    chunk.SliceHeader // what countPlayed last dealt with
	uncounted  uncounted

	mu        sync.Mutex
	committee placement.Committee
}

func newStream(r *Registrar, feed *Feed) *stream {
	return &stream{Registrar: r, feed: feed, spool: feed.spool.Load()}
}

func (s *stream) run(ctx context.Context) {
	group := task.NewGroup(ctx)
	defer group.Wait()
	group.SetLimit(maxLive)
	group.Go(func() { s.shelter(ctx) })
	group.Go(func() { s.summon(ctx) })
	group.Go(func() { s.salvage(ctx) })
	for {
		c, ok := task.Recv(ctx, s.feed.chunks)
		if !ok && len(s.feed.chunks) == 0 {
			return
		} else if !ok {
			c = <-s.feed.chunks // into the spool, for the next run
		}
		group.Go(func() { s.live(ctx, c) })
	}
}

func (s *stream) live(ctx context.Context, c queuedChunk) {
	s.onAirUntil.Store(int64(s.Now() + onAirTicks*s.Tick))
	item, held := spooledOf(c.Chunk), s.HoldsShow()
	var err error
	if !c.saved {
		err = s.spool.put(item, 0)
	}
	var holders []*placement.Keeper
	// Those who end a hold may also tell of an end of the show.
	if c.shown && s.outwaitHold(ctx) && !(held && s.isOffAir(item)) {
		round := s.ask(ctx, rpc.ChunkRef{Run: c.Run, Seq: c.Seq}, item)
		s.feed.keepsUp.Store(round.archived)
		if holders = placement.Distinct(round.acked); round.archived {
			return
		}
	}
	if err != nil {
		s.Log.Error("a chunk found too few keepers and cannot be kept here", "seq", c.Seq, "err", err)
	}
	s.spool.markIfUnsaved(item.File.Name, err != nil)
	s.feed.leaveWaiting(c.Chunk, err == nil, holders)
}

// outwaitHold reports whether the show may be archived, now or within half of liveTimeout. Keepers have a chunk
// from the tree for longer than that, so one that comes at the end of a hold need not be uploaded.
func (s *stream) outwaitHold(ctx context.Context) bool {
	for until := s.Now() + liveTimeout/2; s.HoldsShow(); {
		if s.Now() >= until || !task.Sleep(ctx, s.Tick/12) {
			return false
		}
	}
	return true
}

// ask has the committee store a chunk, and returns the finished round.
func (s *stream) ask(ctx context.Context, ref rpc.ChunkRef, item *spooled) *chunkRound {
	present, _ := s.View(nil)
	present = placement.Only(present, func(k *placement.Keeper) bool { return k.Machine != s.Machine })
	s.mu.Lock()
	members := s.committee.Next(present, item.File.Size, s.Env.Rand())
	s.mu.Unlock()
	members = s.withTrusted(members)

	ctx, cancel := task.WithTimeout(ctx, liveTimeout)
	defer cancel()
	t := &chunkRound{stream: s, item: item, manifest: store.Describe(item.Data), decided: make(chan struct{}), pending: len(members)}
	group := task.NewGroup(ctx)
	for _, k := range members {
		group.Go(func() {
			err := t.member(ctx, rpc.To(k), ref)
			if errors.Is(err, upload.ErrProof) {
				s.Log.Warn("a keeper acknowledged a chunk that it cannot show; its acks no longer count", "peer", k.Key)
				s.Roster.Distrust(s.Now(), k.Key)
			}
			if err != nil {
				s.Log.Debug("no ack for a chunk", "seq", ref.Seq, "peer", k.Key, "err", err)
				s.mu.Lock()
				defer s.mu.Unlock()
				s.committee.Failed(k.Key)
			}
		})
	}
	group.Wait()
	return t
}

// chunkRound tracks the archiving of one chunk: first the acks for its bytes, then the replication of its
// entry.
type chunkRound struct {
	*stream
	item     *spooled
	manifest store.Manifest
	decided  chan struct{} // closed once signed is set, or never will be

	mu                sync.Mutex
	pending           int // members that have not answered the first round
	acked, replicated []*placement.Keeper
	entry             *catalogue.Entry
	signed            catalogue.Signed
	archived          bool
}

func (t *chunkRound) member(ctx context.Context, to rpc.Contact, ref rpc.ChunkRef) error {
	ack, err := rpc.KeepChunk.Call(ctx, t.ackEndpoint, to, ref)
	id, k := t.checkAck(to, ack)
	if err == nil && (k == nil || id != t.manifest.ID()) {
		err = errors.New("its ack does not count")
	}
	if err != nil {
		t.answered(nil)
		return err
	}
	t.Hint(k.Key, id)
	t.uploader.Answered(k)
	t.answered(k)
	// The audit runs while the entry is sent, so it adds no delay.
	proved := make(chan error, 1)
	task.Go(ctx, func() { proved <- upload.Audit(ctx, t.ackEndpoint, to, t.manifest, upload.BytesSource(t.item.Data)) })
	if task.Take(ctx, t.decided); t.signed == nil {
		return task.Take(ctx, proved)
	}
	if err := errors.Join(t.Replicate(ctx, to, t.signed, membership.ReplicationPath{Small: t.ackEndpoint}), task.Take(ctx, proved)); err != nil {
		return err
	}
	if hosts := t.tookEntry(k); hosts != nil {
		counted, archived := t.conclude(ctx, t.signed, t.entry, [][]*placement.Keeper{hosts})
		if archived {
			t.spool.remove(t.item.File.Name) // at once, so that a restart finds only what is not archived
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.archived = archived
		t.acked = placement.Only(t.acked, func(k *placement.Keeper) bool { return !slices.Contains(hosts, k) || slices.Contains(counted[0], k) })
	}
	return nil
}

// tookEntry notes that a member has the entry. To the last of the holders that the entry names, it returns them all.
// Only they are bound to keep the chunk, so if one of them fails, it is deposited from the spool.
func (t *chunkRound) tookEntry(k *placement.Keeper) (holders []*placement.Keeper) {
	t.mu.Lock()
	defer t.mu.Unlock()
	named := t.entry.Shelves[0].Holders
	if !slices.ContainsFunc(named, func(h catalogue.Holder) bool { return h.Key == k.Key }) {
		return nil
	}
	if t.replicated = append(t.replicated, k); len(t.replicated) < len(named) {
		return nil
	}
	return t.replicated
}

// answered signs the entry at the ack that makes a quorum.
func (t *chunkRound) answered(k *placement.Keeper) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pending--; k != nil {
		t.acked = append(t.acked, k)
	}
	if t.entry != nil {
		return
	}
	if hosts := t.hostsOf(t.acked); len(hosts) >= placement.Quorum && !t.lacksTrusted(hosts) {
		t.entry = &catalogue.Entry{
			Telescope: catalogue.Stream, Files: []catalogue.File{t.item.File},
			Shelves: []catalogue.Shelf{{ID: t.manifest.ID(), Size: t.manifest.Size()}},
		}
		var err error
		if t.signed, err = t.sign(t.entry, 0, [][]*placement.Keeper{hosts}); err != nil {
			t.Log.Error("the catalogue cannot be written", "err", err)
		}
		close(t.decided)
	} else if t.pending == 0 {
		close(t.decided)
	}
}

// retry deposits the spool's chunks whenever three hosts have room.
// Keepers that relay the stream can need many seconds to pass a chunk on, so the next one starts as soon as one keeper has it.
func (s *stream) retry(ctx context.Context) {
	depositor := s.depositor(s.Tick)
	group := task.NewGroup(ctx)
	group.SetLimit(maxRetried)
	defer group.Wait()
	turns := make(chan struct{}, retriers)
	for ctx.Err() == nil && task.Send(ctx, turns, struct{}{}) {
		endTurn := sync.OnceFunc(func() { <-turns })
		file, ok := s.nextWaiting()
		if !ok {
			endTurn()
			task.Sleep(ctx, s.Tick/12)
			continue
		}
		group.Go(func() {
			defer endTurn()
			s.retryOne(ctx, depositor, file, endTurn)
		})
	}
}

func (s *stream) retryOne(ctx context.Context, depositor *upload.Depositor, file string, sent func()) {
	switch err := s.deposit(ctx, depositor, file, sent); {
	case err == nil:
		s.spool.remove(file)
	case errors.Is(err, errOtherBroadcast):
		s.Log.Warn("a waiting chunk is of another broadcast, so it is left alone", "file", spoolPath(file))
		s.spool.disown(file)
	case gone(err):
		if s.spool.lose(file) {
			s.Log.Error("a chunk that waited for keepers is lost, unless a keeper still has it", "chunk", file, "err", err)
		}
	default:
		s.spool.postpone(file)
		task.Sleep(ctx, s.Tick/3)
	}
}

func (s *stream) nextWaiting() (file string, ok bool) {
	if waiting, _ := s.spool.count(); waiting == 0 || s.HoldsShow() && !s.Closed() {
		return "", false
	}
	present, _ := s.View(nil)
	roomy := placement.Only(present, func(k *placement.Keeper) bool { return k.Free > 0 && k.Machine != s.Machine })
	tooFew := len(placement.Apart(roomy[:min(len(roomy), 64)])) < placement.Quorum || s.lacksTrusted(roomy)
	if tooFew && !s.Closed() {
		return "", false
	}
	return s.spool.next()
}

// deposit archives a waiting chunk. It calls sent once all its bytes have left the origin.
func (s *stream) deposit(ctx context.Context, depositor *upload.Depositor, file string, sent func()) error {
	item, err := s.spool.read(file)
	if err != nil {
		return err
	}
	if s.isOffAir(&item) {
		return s.setAside(&item)
	}
	load := &upload.PendingShelf{Manifest: store.Describe(item.Data), Read: upload.BytesSource(item.Data)}
	load.Progress = func(placed int64) {
		if placed == load.Manifest.Size() {
			sent()
		}
	}
	if s.Closed() {
		e := s.closedWith(&item, load.Manifest.ID()) // the spool may be a copy from before the chunk was archived
		if e == nil {
			return ErrClosed
		}
		s.unannounced.remove(e)
		return nil
	}
	s.feed.uploads.Add(1)
	err = depositor.Place(ctx, load)
	s.feed.uploads.Add(-1)
	if err != nil {
		return err
	}
	s.awaitWord(ctx, &item)
	return s.commitIfOnAir(ctx, &item, load)
}
