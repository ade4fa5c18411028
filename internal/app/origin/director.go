package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// tellWithin is how long a control waits for the other origin to confirm a decision.
const tellWithin = time.Second

// director has the operator's decisions as the node last reported them, and writes them to the disk. It is safe for concurrent use.
type director struct {
	write func(decision.Set) error

	set atomic.Pointer[decision.Set]
	// Each holds a value while a change waits to be written, or to be carried out.
	unsaved, unapplied chan struct{}

	deciding sync.Mutex // held by a control from its checks to its decision
	saving   sync.Mutex // held across a write
	saved    uint64     // the digest of what was last written

	settings   settingExchange // origin.applying guards it
	reopening  reopening
	endingHere bool // while the node takes the operator's end; the peer's lock guards it

	programme atomic.Pointer[encodedNotes]
	nowMS     atomic.Int64 // on the broadcast's clock, to within a second
}

type encodedNotes struct {
	of        *decision.Set
	telescope string
	nowMS     int64
	text      []byte
}

func newDirector(set decision.Set, write func(decision.Set) error) *director {
	d := &director{write: write, unsaved: make(chan struct{}, 1), unapplied: make(chan struct{}, 1)}
	d.take(set)
	return d
}

func (d *director) decisions() decision.Set { return *d.set.Load() }

func (d *director) rate() unit.Rate { return d.decisions().Rate() }

// take never blocks.
func (d *director) take(set decision.Set) {
	d.set.Store(&set)
	signal(d.unsaved)
	signal(d.unapplied)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// notes returns the stream's notes while a telescope is on air.
func (d *director) notes(telescope string) []byte {
	set, nowMS := d.set.Load(), d.nowMS.Load()
	if e := d.programme.Load(); e != nil && e.of == set && e.telescope == telescope && e.nowMS == nowMS {
		return e.text
	}
	p := programmeOf(*set, nowMS).fitted()
	p.Telescope = telescope
	text := withVersions(p.notes(), *set)
	d.programme.Store(&encodedNotes{set, telescope, nowMS, text})
	return text
}

func (d *director) save() error {
	d.saving.Lock()
	defer d.saving.Unlock()
	set := d.decisions()
	if set.Digest() == d.saved {
		return nil
	}
	if err := d.write(set); err != nil {
		return err
	}
	d.saved = set.Digest()
	return nil
}

// run writes each change, and tries again until the disk takes it.
func (d *director) run(ctx context.Context) error {
	for {
		select {
		case <-d.unsaved:
			for d.save() != nil && wait.For(ctx, retryWrite) {
			}
		case <-ctx.Done():
			d.saveSoon()
			return nil
		}
	}
}

// saveSoon is save, but waits no longer than slowWrite.
func (d *director) saveSoon() error {
	result := make(chan error, 1)
	go func() { result <- d.save() }()
	select {
	case err := <-result:
		return err
	case <-time.After(slowWrite):
		return errors.New("the disk does not answer")
	}
}

// A draft is what a control is about to decide.
type draft struct {
	decision.Set // with the draft's own decisions
	now          unit.Instant
	made         []decision.Decision
}

func (d *draft) put(key decision.Key, value string) { d.putAfter(0, key, value) }

// putAfter dates a decision after another that it overrules, whatever the clock says.
func (d *draft) putAfter(after unit.Instant, key decision.Key, value string) {
	next := d.Next(max(d.now, after+1), key, value)
	d.Set, d.made = d.Merge(next), append(d.made, next)
}

func (d *draft) nowMS() int64 { return int64(d.now) / int64(time.Millisecond) }

func (d *draft) programme() programme { return programmeOf(d.Set, d.nowMS()) }

// decide carries out a control, unless that returns an error. The decision takes effect even if it cannot be saved.
func (o *origin) decide(control func(*draft) error) error {
	if err := o.settle(control); err != nil {
		return err
	}
	o.applyDecisions()
	err := o.director.saveSoon()
	if o.awaitOtherOrigin(); err != nil {
		return fmt.Errorf("the change is in effect, but %w, so a restart would undo it: %w", httpapi.ErrNotSaved, err)
	}
	return nil
}

func (o *origin) settle(control func(*draft) error) error {
	o.director.deciding.Lock()
	defer o.director.deciding.Unlock()
	d := draft{Set: o.director.decisions(), now: o.Peer.Status().OriginNow}
	known, before := d.Set, d.programme()
	if err := control(&d); err != nil {
		return err
	}
	for _, made := range d.made {
		if err := known.CheckRoom(made.Key); err != nil {
			return err
		}
	}
	if err := d.programme().checkGrowth(before); err != nil {
		return err
	}
	o.merge(d.made...)
	return nil
}

// merge gives decisions to the node.
func (o *origin) merge(decisions ...decision.Decision) {
	if len(decisions) > 0 {
		o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { node.Decide(decisions...) })
	}
}

// awaitOtherOrigin waits until a decision would outlast this computer, if the other origin answers.
func (o *origin) awaitOtherOrigin() {
	for began, untold := time.Now(), true; time.Since(began) < tellWithin; time.Sleep(10 * time.Millisecond) {
		if o.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) { untold = node.Untold(now) }); !untold {
			return
		}
	}
}

// takeDecisions is failover.BroadcasterConfig.OnDecisions.
func (o *origin) takeDecisions(set decision.Set) {
	known := o.director.decisions().OffAir()
	for _, off := range set.OffAir() {
		// Nothing is signed after an end that was made here, whatever an earlier run's clock has dated later.
		if !o.director.endingHere && o.keep != nil && !slices.ContainsFunc(known, func(k offair.Stretch) bool { return k.From == off.From }) {
			o.keep.OffAir(off)
		}
	}
	o.director.take(set)
	if ended, asOf := set.Ended(); ended != o.record.ended() || asOf > o.record.current().Decided {
		o.record.setEnded(ended, asOf)
		o.showEnded(ended)
	}
}

// followDecisions carries out those that the tree does not, as they come from either origin.
func (o *origin) followDecisions(ctx context.Context) error {
	tick := time.NewTicker(time.Second / 4)
	defer tick.Stop()
	for {
		select {
		case <-o.director.unapplied:
		case <-tick.C:
		case <-ctx.Done():
			return nil
		}
		o.applyDecisions()
	}
}

func (o *origin) applyDecisions() {
	o.applying.Lock()
	defer o.applying.Unlock()
	s := o.Peer.Status()
	o.director.nowMS.Store(int64(s.OriginNow) / int64(time.Second) * 1000)
	o.applySecrets()
	o.applyTelescopes()
	o.settleReopen(s)
	o.merge(o.cuts.follow(o.ingest, o.director.decisions(), s.OriginNow, !standsBy(s))...)
	if archived, recovering, open := o.keep.Settings(); open {
		o.merge(o.director.settings.exchange(o.director.decisions(), archived, recovering, o.keep.KeepSetting)...)
	}
	if archived, open := o.keep.Marks(); open {
		o.merge(o.marks.exchange(o.director.decisions(), archived, o.keep.Mark)...)
	}
}
