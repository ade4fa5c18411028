package registrar

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// The two origins of a broadcast keep in touch directly, whichever acts. They swap reports, and read each other's
// roster and catalogue. So neither depends on keepers, or on the link that keepers have, to learn what the other knows.
const (
	// They swap reports so many times in a tick, which keeps their connection open, and read each other once.
	confersPerTick = 3
	// A call to the other origin is given up after partnerTimeout, since the operator may be waiting for it.
	partnerTimeout = 4 * time.Second
	// The other origin is in touch for inTouchFor after a report.
	inTouchFor = 2 * partnerTimeout
	// Up to fewWaiting chunks are reported by name.
	fewWaiting = 16
)

var errNoPartner = errors.New("the other origin does not answer")

// partner is the other origin, as its last report showed it. The zero value is ready for concurrent use.
type partner struct {
	mu      sync.Mutex
	at      rpc.Contact // zero until it has been heard
	heardAt time.Duration
	report  rpc.Report
}

// other returns the other origin's last report, and whether that is recent.
func (r *Registrar) other() (at rpc.Contact, report rpc.Report, inTouch bool) {
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.at, p.report, p.at.Addr.IsValid() && r.Now()-p.heardAt < inTouchFor
}

// hear takes in a report, unless it is this origin's own: a link names both.
func (r *Registrar) hear(from rpc.Contact, report rpc.Report) (other bool) {
	if report.Run == r.checkpointer.runID() {
		return false
	}
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	p.at, p.heardAt, p.report = from, r.Now(), report
	return true
}

func (r *Registrar) report() rpc.Report {
	report := rpc.Report{
		Run: r.checkpointer.runID(), Recovering: r.recovering.Load(),
		FewWaiting: r.stream.spool.namesIfFew(fewWaiting), Unannounced: r.unannounced.positions(rpc.MaxReported),
	}
	report.Waiting, report.Lost, report.Dropped = r.unarchived()
	return report
}

// servePartner answers the calls that only the other origin makes.
func (r *Registrar) servePartner() {
	rpc.Confer.Handle(r.Mux, func(_ context.Context, from rpc.Contact, report rpc.Report) (rpc.Report, error) {
		r.hear(from, report)
		return r.report(), nil
	})
	rpc.Replicate.Handle(r.Mux, func(ctx context.Context, from rpc.Contact, request rpc.ReplicateRequest) (uint32, error) {
		if from.Key != r.Self {
			return 0, rpc.ErrRefused
		}
		return r.AnswerReplicate(ctx, from, request)
	})
}

// confer swaps reports with the other origin, and returns where it answered. The one that acts waits to be found, unless it
// is the backup, whose link always names the other. So an origin with no backup makes no call.
func (r *Registrar) confer(ctx context.Context) (rpc.Contact, error) {
	last, _, inTouch := r.other()
	var tries []rpc.Contact
	if !inTouch && (r.Standby || r.Mux.Standby.Load()) {
		tries = r.Network.Origins()
	}
	if last.Addr.IsValid() && !slices.Contains(tries, last) {
		tries = append(tries, last)
	}
	ctx, stop := task.WithTimeout(ctx, partnerTimeout)
	defer stop()
	answered, calls := make([]bool, len(tries)), task.NewGroup(ctx)
	for i, to := range tries {
		calls.Go(func() {
			if report, err := rpc.Confer.Call(ctx, r.Endpoint, to, r.report()); err == nil && r.hear(to, report) {
				answered[i] = true
				stop()
			}
		})
	}
	calls.Wait()
	if i := slices.Index(answered, true); i >= 0 {
		return tries[i], nil
	}
	return rpc.Contact{}, errNoPartner
}

// keepInTouch swaps reports for as long as the origin runs.
func (r *Registrar) keepInTouch(ctx context.Context) {
	for ok := true; ok; ok = task.Sleep(ctx, r.Tick/confersPerTick) {
		if _, err := r.confer(ctx); err != nil {
			r.forgetArchivedOfPartner()
		}
	}
}

// readPartner reads the other origin's roster and catalogue. An origin with an empty disk has recovered once it has all
// the entries of one that has recovered, whichever keepers are off.
func (r *Registrar) readPartner(ctx context.Context) {
	for task.Sleep(ctx, r.Tick/confersPerTick) {
		at, report, inTouch := r.other()
		if !inTouch || r.Gossip.ReadOrigin(ctx, at) != nil {
			continue
		}
		// The report must be of the run that was read, and from before the reading.
		if _, after, _ := r.other(); !report.Recovering && after.Run == report.Run {
			r.endRecovery()
		}
		task.Sleep(ctx, r.Ticks(1)-r.Tick/confersPerTick)
	}
}

// tellPartner puts a record into the other origin's catalogue. An origin that acts does not wait for one that
// is out of touch, since that one reads the keepers before it acts.
func (r *Registrar) tellPartner(ctx context.Context, record catalogue.Signed) error {
	if _, _, inTouch := r.other(); !inTouch && !r.Mux.Standby.Load() {
		return errNoPartner
	}
	at, err := r.confer(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := task.WithTimeout(ctx, partnerTimeout)
	defer cancel()
	return r.Replicate(ctx, at, record, membership.ReplicationPath{Small: r.Endpoint})
}

// forgetArchivedOfPartner corrects the report of an origin that has fallen silent. It may have archived
// its waiting chunks just after, and this origin may have got them from keepers.
func (r *Registrar) forgetArchivedOfPartner() {
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.report.FewWaiting) == 0 {
		return
	}
	var filter catalogue.Filter
	for _, name := range p.report.FewWaiting {
		filter.Wanted = append(filter.Wanted, catalogue.Stream+"/"+name)
	}
	matcher, err := filter.Matcher()
	if err != nil {
		return
	}
	// After an error the rest stay counted, until the next look.
	_ = r.Catalogue.Search(nil, matcher, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			p.report.FewWaiting = slices.DeleteFunc(slices.Clone(p.report.FewWaiting), func(name string) bool { return name == it.Name })
		}
		return true
	})
	p.report.Waiting = int64(len(p.report.FewWaiting))
}

// hintHolders counts the holders that the other origin's new entry names, as that origin does, until their own records can say so.
func (r *Registrar) hintHolders(e *catalogue.Entry) {
	signed := time.Unix(0, e.Added)
	if e.Telescope == catalogue.Stream {
		signed = time.Unix(0, e.Files[0].Time)
	}
	// An entry that comes while the origin catches up may be of any age.
	if !r.Freshness.InTouch() && r.Env.Wall().Sub(signed) > r.Ticks(membership.SettleTicks) {
		return
	}
	for _, s := range e.Shelves {
		for _, h := range s.Holders {
			r.Hint(h.Key, s.ID)
		}
	}
}
