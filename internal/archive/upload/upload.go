package upload

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// An upload puts a shelf on more keepers. Each piece leaves its source
// once, for one of them, and the others are told to pull it from there. So the
// new holders share the work, and all finish soon after the source does.

// maxPushes is the most pieces that one Uploader sends at once, over all its shelves. That is enough to
// fill a path with a long round trip, and too few to overflow a home router's queue.
const maxPushes = 20

// ErrTooFew says that the candidates ran out.
var ErrTooFew = errors.New("too few keepers with room can be reached")

// Uploader sends shelves from this peer to keepers. It is safe for concurrent use.
type Uploader struct {
	endpoint *rpc.Endpoint
	grant    catalogue.Grant
	pushes   chan struct{}
	line     lineUse
	picker
}

// NewUploader returns an Uploader that presents grant, which only a station needs. It avoids a keeper that
// has failed for the time given.
func NewUploader(endpoint *rpc.Endpoint, grant catalogue.Grant, rest time.Duration) *Uploader {
	return &Uploader{endpoint: endpoint, grant: grant, pushes: make(chan struct{}, maxPushes), picker: newPicker(endpoint.Env, rest)}
}

// Endpoint is the one that the Uploader calls from.
func (s *Uploader) Endpoint() *rpc.Endpoint { return s.endpoint }

// Upload describes how one shelf is to be copied to more keepers. Run calls Read, Renew and Prepare from
// many goroutines, and the other functions from its own.
type Upload struct {
	Manifest store.Manifest
	Read     PieceSource
	// Warrant is what a keeper got with a shelf that has no entry. The origin and stations sign their own.
	Warrant *rpc.Warrant
	// Seeds hold the whole shelf already.
	Seeds []*placement.Keeper
	// Want is how many more holders to find.
	Want int
	// Prefer are tried first, in order: they may have some of it already. Then
	// keepers are drawn from Candidates, but none on a host of those to Avoid.
	Prefer, Candidates, Avoid []*placement.Keeper
	// Displace, for copies within the quorum, has full keepers asked to make room once no other is left.
	Displace bool
	// Patient spares this peer's upload: a late piece is waited for, and not sent in a second way.
	Patient bool
	// Renew, if set, gives newer Candidates. It is called while the only ones left have yet to answer.
	Renew func(context.Context) []*placement.Keeper
	// Prepare, if set, runs before a keeper is offered the shelf.
	Prepare func(context.Context, *placement.Keeper) error
	// Begun and Dropped, if set, are called for each keeper that starts to receive, and for each that
	// fails.
	Begun   func(*placement.Keeper)
	Dropped func(*placement.Keeper, error)
	// Progress, if set, is called with the number of bytes that are on at least one keeper.
	Progress func(bytes int64)

	Pacer *Pacer // nil for none
}

// Run returns the keepers on which the shelf is now durable, also on failure.
func (s *Uploader) Run(ctx context.Context, job Upload) ([]*placement.Keeper, error) {
	ctx, cancel := context.WithCancel(ctx)
	if e := s.endpoint; len(s.grant) > 0 || identity.KeyOf(e.Key) == e.Broadcast {
		job.Warrant = rpc.SignWarrant(e.Key, e.Broadcast, s.grant, job.Manifest.ID())
	}
	r := &uploadRun{Uploader: s, Upload: job, id: job.Manifest.ID(), ctx: ctx, results: make(chan func(), 1), calls: task.NewGroup(ctx), dropped: map[identity.Key]bool{}}
	defer r.calls.Wait()
	defer cancel()
	for _, k := range job.Seeds {
		r.targets = append(r.targets, &uploadTarget{keeper: k, seed: true, have: slices.Repeat([]bool{true}, job.Manifest.Pieces())})
	}
	for r.failure == nil {
		r.addTargets()
		r.schedule()
		if r.running == 0 || r.count(func(m *uploadTarget) bool { return m.committed }) >= r.Want {
			break
		}
		if apply, ok := task.RecvBy(ctx, r.results, r.nextLook()); ok {
			r.running--
			apply()
		} else {
			r.failure = ctx.Err()
			r.setAsideLate()
		}
	}
	for _, m := range r.late {
		s.release(m.keeper, rpc.ErrBusy) // it may only be slow, so it is passed over briefly
	}
	var holders []*placement.Keeper
	for _, m := range r.targets {
		if !m.seed {
			s.release(m.keeper, nil)
		}
		if m.committed {
			holders = append(holders, m.keeper)
		}
	}
	if r.failure == nil && len(holders) < job.Want {
		r.failure = ErrTooFew
	}
	return holders, r.failure
}

// uploadRun is the state of one job. Only Run's goroutine touches it: calls go out
// through start, and their results come back as functions.
type uploadRun struct {
	*Uploader
	Upload
	id       store.ID
	ctx      context.Context
	targets  []*uploadTarget
	late     []*uploadTarget // still being dialled, and no longer counted on
	dropped  map[identity.Key]bool
	results  chan func()
	calls    *task.Group
	running  int
	renewing bool
	placed   int64
	failure  error
}

func (r *uploadRun) start(call func() error, then func(error)) {
	r.running++
	r.calls.Go(func() {
		err := call()
		task.Send(r.ctx, r.results, func() { then(err) })
	})
}

// dropIfFailed removes a target whose call failed, and reports whether the target is still in use.
func (r *uploadRun) dropIfFailed(m *uploadTarget, err error) bool {
	if _, ours := errors.AsType[SourceError](err); ours || r.ctx.Err() != nil {
		r.failure = errors.Join(r.ctx.Err(), err)
		return false
	}
	if i := slices.Index(r.targets, m); err != nil && i >= 0 {
		r.targets = slices.Delete(r.targets, i, i+1)
		r.drop(m.keeper, err)
	}
	return slices.Contains(r.targets, m)
}

// drop keeps a keeper that failed out of the rest of the job.
func (r *uploadRun) drop(k *placement.Keeper, err error) {
	r.dropped[k.Key] = true
	if errors.Is(err, store.ErrFull) && r.Displace {
		r.release(k, rpc.ErrBusy) // it may be able to make room soon
	} else {
		r.release(k, err)
	}
	if r.Dropped != nil {
		r.Dropped(k, err)
	}
}

func (r *uploadRun) push(ctx context.Context, to *placement.Keeper, piece int) error {
	if !task.Send(ctx, r.pushes, struct{}{}) {
		return ctx.Err()
	}
	defer func() { <-r.pushes }()
	_, length := r.Manifest.Span(piece)
	return r.endpoint.Up.Carry(ctx, rpc.Transfer{Peer: rpc.To(to), Bytes: length}, func() error {
		return r.timed(length, func() error { return r.send(ctx, to, piece) })
	})
}

func (r *uploadRun) send(ctx context.Context, to *placement.Keeper, piece int) error {
	if r.Pacer != nil {
		if !r.Pacer.enter(ctx) {
			return ctx.Err()
		}
		defer r.Pacer.leave()
	}
	p, err := r.Read.piece(r.id, piece)
	if err != nil {
		return err
	}
	stream := p.Stream()
	if r.Pacer != nil {
		stream.Bytes = r.Pacer.pace(ctx, bytes.NewReader(p.Data))
	}
	_, err = rpc.Put.Call(ctx, r.endpoint, rpc.To(to), stream)
	// The keeper checks every piece, so this peer checks its own copy only if the keeper reports damage.
	if errors.Is(err, store.ErrDamaged) && r.Manifest.Check(piece, p.Data) != nil {
		return SourceError{store.ErrDamaged}
	}
	if err == nil {
		p.Release()
	}
	return err
}

func (r *uploadRun) commit(k *placement.Keeper) error {
	if _, err := rpc.Commit.Call(r.ctx, r.endpoint, rpc.To(k), r.id); err != nil {
		return err
	}
	return Audit(r.ctx, r.endpoint, rpc.To(k), r.Manifest, r.Read)
}
