package sim

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"umbra/internal/tuning"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// Everyone must be back this many seconds after the last fault, where capacity allows.
const recoveryLimit = 15

// NotBack is the kind of violation that a crowd which does not recover is given.
const NotBack = "not-back-in-time"

// TwoRuns is the kind that a crowd is given which still follows two origins by then.
const TwoRuns = "two-runs-at-the-end"

// DemandRecovery adds a violation to r if an honest viewer was not playing within
// 8 s of live 15 s after the faults and the churn had stopped. Capacity allows it,
// and demanded is true, if the crowd was within 85% of the safe slots from then on.
func DemandRecovery(s *scenario.Scenario, r *report.Report) (demanded bool) {
	calm := calmFrom(s, r)
	if calm+recoveryLimit >= r.DurationS {
		return false
	}
	demandArchiving(s, r, calm)
	if r.Recovery.RunsAtEnd > 1 {
		r.ViolationCount++
		r.Violations = append(r.Violations, report.Violation{Kind: TwoRuns, AtS: r.DurationS, Evidence: fmt.Sprintf("calm from %.1f s, and viewers ended on %d runs", calm, r.Recovery.RunsAtEnd)})
	}
	for _, second := range r.Timeline[int(calm)+1:] {
		if 100*second.Running > 85*second.SafeSlots {
			return false
		}
	}
	rec := r.Recovery
	if back := max(rec.LastFaultS+rec.BackWithinS, rec.LastSlowJoinS); back > calm+recoveryLimit || rec.WaitingAtEnd > 0 {
		if back == rec.LastSlowJoinS || rec.WaitingAtEnd > 0 {
			rec.Slowest = rec.SlowestJoiner
		}
		r.ViolationCount++
		r.Violations = append(r.Violations, report.Violation{
			Kind: NotBack, Process: rec.Slowest, AtS: calm + recoveryLimit,
			Evidence: fmt.Sprintf("calm from %.1f s, and the last viewer was back at %.1f s; %d behind and %d waiting at the end",
				calm, back, rec.BehindAtEnd, rec.WaitingAtEnd),
		})
	}
	return true
}

// calmFrom returns the second by which the faults, the churn and the arrivals had stopped.
func calmFrom(s *scenario.Scenario, r *report.Report) float64 {
	calm := r.Recovery.LastFaultS
	if s.Churn != nil {
		calm = max(calm, s.Churn.During[1])
	}
	for _, c := range s.Crowds {
		calm = max(calm, c.Arrive[1])
	}
	return calm
}

// Outcome is the verdict on one random scenario.
type Outcome struct {
	Report           *report.Report
	RecoveryDemanded bool
}

// RunRandom plays the scenarios that generate makes of count seeds, one on each worker. It
// calls done for each, one call at a time and in no set order.
func RunRandom(ctx context.Context, generate func(seed uint64) *scenario.Scenario, first uint64, count, workers int, values *tuning.Values, done func(Outcome)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var taken atomic.Int64
	var mu sync.Mutex
	var running sync.WaitGroup
	for range workers {
		running.Go(func() {
			for i := taken.Add(1) - 1; i < int64(count); i = taken.Add(1) - 1 {
				s := generate(first + uint64(i))
				r, err := Run(ctx, s, Options{Workers: 1, Tuning: values})
				if err != nil {
					fail(err)
					return
				}
				outcome := Outcome{r, DemandRecovery(s, r)}
				mu.Lock()
				done(outcome)
				mu.Unlock()
			}
		})
	}
	running.Wait()
	return context.Cause(ctx)
}
