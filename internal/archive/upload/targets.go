package upload

import (
	"slices"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A roster shows a dead keeper as present for half a minute, and a dial takes seconds to fail. So an upload
// dials another keeper for each that is late, and offers the shelf to those that answer first.

// lateAfter is how long a keeper may take to answer before another is dialled as well.
const lateAfter = time.Second

func (r *uploadRun) count(matches func(*uploadTarget) bool) (count int) {
	for _, m := range r.targets {
		if !m.seed && matches(m) {
			count++
		}
	}
	return count
}

// addTargets dials keepers until the job has as many as it wants, or the candidates run out.
func (r *uploadRun) addTargets() {
	for len(r.targets)-len(r.Seeds) < r.Want {
		k, preferred := r.next()
		if k == nil {
			r.renewCandidates()
			return
		}
		r.startUpload(k)
		m := &uploadTarget{keeper: k, preferred: preferred, lateAt: r.env.Now().Add(lateAfter), pullFailures: map[*uploadTarget]int{}}
		r.targets = append(r.targets, m)
		r.start(func() error {
			_, err := rpc.Held.Call(r.ctx, r.endpoint, rpc.To(k), nil) // an open connection alone may lead to a dead keeper
			return err
		}, func(err error) { r.dialled(m, err) })
	}
}

// renewCandidates looks for keepers that have started since the job did, for as long as some are late.
func (r *uploadRun) renewCandidates() {
	if r.Renew == nil || r.renewing || len(r.late) == 0 {
		return
	}
	var candidates []*placement.Keeper
	r.renewing = true
	r.start(func() error {
		if task.Sleep(r.ctx, lateAfter) {
			candidates = r.Renew(r.ctx)
		}
		return nil
	}, func(error) { r.Candidates, r.renewing = candidates, false })
}

func (r *uploadRun) next() (k *placement.Keeper, preferred bool) {
	taken := slices.Clone(r.Avoid)
	for _, m := range slices.Concat(r.targets, r.late) {
		taken = append(taken, m.keeper)
	}
	usable := func(k *placement.Keeper) bool {
		return !r.dropped[k.Key] && !r.inBackoff(k) && !slices.ContainsFunc(taken, func(t *placement.Keeper) bool { return placement.SameHost(k, t) })
	}
	for len(r.Prefer) > 0 {
		if k, r.Prefer = r.Prefer[0], r.Prefer[1:]; usable(k) {
			return k, true
		}
	}
	k = r.Choose(placement.Only(r.Candidates, func(k *placement.Keeper) bool { return !r.dropped[k.Key] }), taken, r.Manifest.Size())
	if k == nil && r.Displace {
		if full := placement.Only(placement.MayMakeRoom(r.Candidates, r.Manifest.Size()), usable); len(full) > 0 {
			k = full[0]
		}
	}
	return k, false
}

// nextLate returns when the next target that is being dialled becomes late, or zero if there is none.
func (r *uploadRun) nextLate() time.Time {
	for _, m := range r.targets { // they are in the order of dialling
		if !m.lateAt.IsZero() {
			return m.lateAt
		}
	}
	return time.Time{}
}

func (r *uploadRun) setAsideLate() {
	r.targets = slices.DeleteFunc(r.targets, func(m *uploadTarget) bool {
		late := !m.lateAt.IsZero() && !r.env.Now().Before(m.lateAt)
		if late {
			r.late = append(r.late, m)
		}
		return late
	})
}

// dialled offers the shelf to a keeper that has answered, unless enough others answered sooner.
func (r *uploadRun) dialled(m *uploadTarget, err error) {
	isIt := func(other *uploadTarget) bool { return other == m }
	r.targets, r.late = slices.DeleteFunc(r.targets, isIt), slices.DeleteFunc(r.late, isIt)
	switch {
	case r.ctx.Err() != nil:
		r.failure = r.ctx.Err()
		r.release(m.keeper, nil)
	case err != nil:
		r.drop(m.keeper, err)
	case r.count(func(other *uploadTarget) bool { return other.lateAt.IsZero() }) >= r.Want:
		r.release(m.keeper, nil)
	default:
		m.lateAt, r.targets = time.Time{}, append(r.targets, m)
		r.offer(m)
	}
}

// offer has a keeper begin to receive the shelf.
func (r *uploadRun) offer(m *uploadTarget) {
	k := m.keeper
	var have []bool
	r.start(func() (err error) {
		if r.Prepare != nil {
			if err := r.Prepare(r.ctx, k); err != nil {
				return err
			}
		}
		if len(r.grant) > 0 && r.endpoint.WasShutOut(k.Addr) { // it then refuses the shelf, unless it has been proven since
			if _, err := rpc.ReportShutOut.Call(r.ctx, r.endpoint, rpc.To(k), r.grant); err != nil {
				return err
			}
		}
		have, err = rpc.Begin.Call(r.ctx, r.endpoint, rpc.To(k), rpc.BeginRequest{Manifest: r.Manifest, Grant: r.grant, Warrant: r.Warrant})
		if err == nil && len(have) != r.Manifest.Pieces() {
			err = rpc.ErrRefused
		}
		return err
	}, func(err error) {
		if r.dropIfFailed(m, err) {
			m.have, m.coming, m.begun = have, make([]bool, len(have)), true
			if r.Begun != nil {
				r.Begun(k)
			}
		}
	})
}
