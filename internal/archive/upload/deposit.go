package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

// A deposit uploads shelves to three hosts and has the origin sign their entry, retrying whatever fails.
// Stations use it, and so does the origin itself.

const (
	// A Depositor picks from a sample of so many keepers, and draws a new sample after renewPauses pauses.
	candidates   = 48
	renewPauses  = 10
	maxReplacing = 8 // shelves of one entry that get a new holder at once
)

// Depositor is safe for concurrent use.
type Depositor struct {
	Uploader *Uploader
	Index    client.Index
	// Suggest, if set, gives Index more keepers to ask.
	Suggest func(...rpc.Contact)
	// SearchOrigin, if set, searches without waiting for any keeper, and reports whether that worked.
	SearchOrigin func(context.Context, catalogue.Filter, func(catalogue.Signed, []catalogue.Item)) bool
	// Register asks the origin to collect acks and sign.
	Register func(context.Context, *catalogue.Entry) (rpc.RegisterReply, error)
	// Revert has Register make files the newest again that a later version has replaced.
	Revert bool
	// Placed, if set, is told by Register of each place that an origin gives, before an entry can be signed there.
	Placed func(catalogue.Stamp)
	// CheckGrant, if set, asks the origin whether this station may still add.
	CheckGrant func(context.Context) error
	// OriginRun, if set, names the origin's present run, or gives zero if it does not answer promptly.
	OriginRun func(context.Context) catalogue.RunID
	// Counts, if set, says whether a keeper's copy counts. One beside the origin does not.
	Counts func(*placement.Keeper) bool
	// ReportFull, if set, tells the origin that too few keepers would take a shelf of this size.
	ReportFull func(ctx context.Context, size int64)
	// ReportDebt, if set, tells the origin what a job has yet to add.
	ReportDebt func(context.Context, rpc.Debt) error
	// AskedToLook, if set, is told by ReportDebt of the origin's request to examine all of the job's files.
	AskedToLook func(request unit.Instant)
	// Pause is the wait between tries. A step fails after Timeout without progress.
	Pause, Timeout time.Duration

	mu      sync.Mutex
	sample  []*placement.Keeper
	sampled time.Time
	trusted []*placement.Keeper // as the origin last named them
}

// PassOn gives AskedToLook the origin's request, if there is one.
func (d *Depositor) PassOn(request *rpc.LookRequest) {
	if request != nil && d.AskedToLook != nil {
		d.AskedToLook(request.Number)
	}
}

// PendingShelf is a shelf that is being deposited.
type PendingShelf struct {
	Manifest store.Manifest
	Read     PieceSource
	// Prefer are keepers that may have part of it from an earlier try.
	Prefer []*placement.Keeper
	// Begun, Progress and Waiting are optional. The first two are passed on to the Upload.
	Begun    func(*placement.Keeper)
	Progress func(bytes int64)
	Waiting  func(reason error)

	Pacer   *Pacer
	holders []*placement.Keeper
	refused []*placement.Keeper // whose acks the origin did not count
}

func (l *PendingShelf) wait(reason error) {
	if l.Waiting != nil {
		l.Waiting(reason)
	}
}

// Holders returns the keepers that have it so far.
func (l *PendingShelf) Holders() []*placement.Keeper { return l.holders }

func (l *PendingShelf) hostsMissing() int { return placement.Quorum - len(placement.Apart(l.holders)) }

// IsFinal reports whether trying again cannot help.
func IsFinal(err error) bool {
	_, source := errors.AsType[SourceError](err)
	return source || errors.Is(err, rpc.ErrRefused)
}

// ErrOffline says that nobody at all answers, which points at this computer's own connection.
var ErrOffline = errors.New("neither the origin nor any keeper answers: check this computer's internet connection")

// unlessOffline returns ErrOffline if no peer at all can be reached, and otherwise err.
func (d *Depositor) unlessOffline(ctx context.Context, err error) error {
	if _, _, probe := d.Index.Locate(ctx, nil, 0); errors.Is(probe, rpc.ErrUnreachable) || errors.Is(probe, client.ErrNobody) {
		return ErrOffline
	}
	return err
}

// keepers returns the sample of keepers, and those that already claim to hold the shelf.
func (d *Depositor) keepers(ctx context.Context, id store.ID, renew bool) (sample, claimants []*placement.Keeper, err error) {
	d.mu.Lock()
	sample = d.sample
	count := 0
	if age := task.Since(ctx, d.sampled); len(sample) == 0 || age > renewPauses*d.Pause || renew && age > d.Pause {
		count, d.sampled = candidates, task.Now(ctx)
	}
	d.mu.Unlock()
	present, holders, err := d.Index.Locate(ctx, []store.ShortID{id.Short()}, count)
	if err != nil {
		return sample, nil, err
	}
	if count > 0 {
		d.mu.Lock()
		d.sample, sample = present, present
		d.mu.Unlock()
	}
	// A keeper that claims the shelf counts only if it was heard from about as recently as those in the
	// sample.
	lately := time.Minute
	for _, k := range sample {
		lately = max(lately, k.Silence)
	}
	return sample, placement.Only(holders[0], func(k *placement.Keeper) bool { return k.Silence <= lately }), nil
}

// Place makes the shelf durable on a quorum of hosts. The keepers themselves
// make the further copies, once its entry exists.
func (d *Depositor) Place(ctx context.Context, l *PendingShelf) error {
	deadline := task.Now(ctx).Add(d.Timeout)
	var refusal error // the latest, from any try
	var placed int64
	progress := func(bytes int64) {
		if bytes > placed {
			placed, deadline = bytes, task.Now(ctx).Add(d.Timeout)
		}
		if l.Progress != nil {
			l.Progress(bytes)
		}
	}
	for try := 0; ; try++ {
		sample, claimants, lookup := d.keepers(ctx, l.Manifest.ID(), try > 0)
		var last error
		refused, busy := false, false
		added, err := d.Uploader.Run(ctx, Upload{
			Manifest: l.Manifest, Read: l.Read, Begun: l.Begun, Progress: progress, Pacer: l.Pacer,
			Want: l.hostsMissing(), Seeds: l.holders, Displace: true,
			Prefer: slices.Concat(d.oneTrusted(), claimants, l.Prefer), Candidates: sample, Avoid: l.refused,
			Renew: func(ctx context.Context) []*placement.Keeper {
				sample, _, _ := d.keepers(ctx, l.Manifest.ID(), true)
				return sample
			},
			Dropped: func(_ *placement.Keeper, err error) {
				busy = busy || errors.Is(err, rpc.ErrBusy) // it may be making room
				if last = err; errors.Is(err, rpc.ErrRefused) {
					refused, refusal = true, err
				}
			},
		})
		if l.holders = append(l.holders, added...); len(added) > 0 {
			deadline = task.Now(ctx).Add(d.Timeout)
		}
		if err == nil && l.hostsMissing() > 0 {
			continue // some of the holders are not known to be apart
		}
		if !errors.Is(err, ErrTooFew) {
			return err
		}
		d.Uploader.fallsShort()
		if !busy && !refused && lookup == nil && d.ReportFull != nil {
			d.ReportFull(ctx, l.Manifest.Size())
		}
		// One keeper's refusal may be a lie, so only the origin's ends the job.
		if refused && d.CheckGrant != nil {
			if err := d.CheckGrant(ctx); IsFinal(err) {
				return err
			}
		}
		err = fmt.Errorf("%w: %d of the %d hosts needed have it", err, placement.Quorum-l.hostsMissing(), placement.Quorum)
		switch {
		case lookup != nil && len(sample) == 0:
			err = lookup
		case refusal != nil:
			err = fmt.Errorf("%w; a keeper said: %v", err, refusal)
		case lookup != nil || errors.Is(last, rpc.ErrUnreachable):
			err = d.unlessOffline(ctx, err)
		}
		if task.Now(ctx).After(deadline) {
			return err
		}
		l.wait(err)
		if l.refused = nil; !task.Sleep(ctx, d.Pause) {
			return ctx.Err()
		}
	}
}

// Commit has the origin archive placed shelves, and replaces each holder
// whose ack it does not count. entry needs only its telescope and its files,
// and to Follow any earlier versions that are known.
func (d *Depositor) Commit(ctx context.Context, entry catalogue.Entry, pending []*PendingShelf) (rpc.RegisterReply, error) {
	deadline := task.Now(ctx).Add(d.Timeout)
	for try := 0; ; try++ {
		entry.Shelves = nil
		for _, l := range pending {
			s := catalogue.Shelf{ID: l.Manifest.ID(), Size: l.Manifest.Size()}
			for _, k := range placement.Apart(l.holders) {
				s.Holders = append(s.Holders, catalogue.Holder{Key: k.Key, Addr: k.Addr})
			}
			entry.Shelves = append(entry.Shelves, s)
		}
		reply, err := d.Register(ctx, &entry)
		switch {
		case err == nil && (reply.Entry != nil || len(reply.Withdrawn)+len(reply.Replaced) > 0), IsFinal(err), ctx.Err() != nil:
			return reply, errors.Join(err, ctx.Err())
		case err == nil && len(reply.Holders) == len(pending):
			if err := d.replace(ctx, pending, reply.Holders); err != nil {
				return reply, err
			}
			if err = errors.New("the origin cannot get acks from three hosts"); reply.NeedsTrusted {
				if err = errNoTrusted; !d.placeOnTrusted(ctx, pending, reply.Trusted) {
					pending[0].wait(err)
				}
			}
		case errors.Is(err, rpc.ErrBusy):
			deadline, try = task.Now(ctx).Add(d.Timeout), 1 // waiting for a turn is no failure
			pending[0].wait(errors.New("the origin is busy with other clients"))
		default:
			silent := errors.Is(err, rpc.ErrUnreachable)
			if err = fmt.Errorf("the origin is needed to add files: %w", err); silent {
				err = d.unlessOffline(ctx, err)
			}
			pending[0].wait(err)
		}
		if try >= placement.Quorum && task.Now(ctx).After(deadline) || try > 0 && !task.Sleep(ctx, d.Pause) {
			return reply, errors.Join(err, ctx.Err())
		}
	}
}

func (d *Depositor) replace(ctx context.Context, pending []*PendingShelf, counted [][]catalogue.Holder) error {
	group, ctx := task.WithGroup(ctx)
	group.SetLimit(maxReplacing)
	for i, l := range pending {
		l.holders = slices.DeleteFunc(l.holders, func(k *placement.Keeper) bool {
			if slices.ContainsFunc(counted[i], func(h catalogue.Holder) bool { return h.Key == k.Key }) {
				return false
			}
			d.Uploader.BackOff(k)
			l.refused = append(l.refused, k)
			return true
		})
		if l.hostsMissing() > 0 {
			group.Try(func() error { return d.Place(ctx, l) })
		}
	}
	return group.Wait()
}
