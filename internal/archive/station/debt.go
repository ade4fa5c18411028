package station

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/machine"
	"umbra/internal/base/task"
)

// debtTimeout is how long the origin may take to hear what is left. An exit waits no longer than that.
const debtTimeout = 3 * time.Second

// debtReport tells the origin how many files a job has left, so that the archive is not closed under it.
type debtReport struct {
	*adder
	word      rpc.Debt
	job       unsettledJob
	unsettled unsettledFile
}

// newDebtReport lets a later job answer for this one only if it adds all of its paths.
func (s *adder) newDebtReport() *debtReport {
	paths := slices.Sorted(slices.Values(s.Paths))
	job := unsettledJob{machine.PathID(append([]string{s.Receipt}, paths...)...), paths}
	d := &debtReport{s, rpc.Debt{Telescope: s.Telescope, Run: s.env.Rand().Uint64(), Folder: job.Folder}, job, unsettledFile(s.Receipt + unsettledSuffix)}
	if s.depositor.ReportDebt != nil {
		d.unsettled.add(job)
	}
	return d
}

// run reports until ctx ends.
func (d *debtReport) run(ctx context.Context) {
	for task.Sleep(ctx, d.depositor.Pause) {
		d.mu.Lock()
		left := len(d.left) + d.unread + len(d.failed)
		if scanning := !d.scanBegan.IsZero() && d.env.Since(d.scanBegan) >= d.depositor.Pause; scanning || !d.Watch {
			left = max(1, left) // it may not have found its files yet
		}
		d.mu.Unlock()
		d.tell(ctx, rpc.Running, left)
	}
}

// end says whether the same command has more to do. cutShort says that the job did not get through its files.
func (d *debtReport) end(ctx context.Context, cutShort bool) {
	ctx, left := context.WithoutCancel(ctx), len(d.left)+d.unread
	if cutShort || d.Watch && left > 0 {
		d.tell(ctx, rpc.Stopped, max(1, left))
		return
	}
	heard := d.settle(ctx, d.job, left)
	for _, earlier := range d.unsettled.read() {
		if heard && d.job.covers(earlier) {
			heard = d.settle(ctx, earlier, left)
		}
	}
}

// settle answers for all runs of a job, and reports whether the origin has heard that.
func (d *debtReport) settle(ctx context.Context, job unsettledJob, left int) (heard bool) {
	d.word.Folder = job.Folder
	if heard = d.tell(ctx, rpc.Settled, left); heard {
		d.unsettled.remove(job)
	}
	return heard
}

// tell reports whether the origin has heard it. One that has not goes on waiting for this job.
func (d *debtReport) tell(ctx context.Context, state rpc.DebtState, left int) bool {
	if d.depositor.ReportDebt == nil {
		return false
	}
	ctx, cancel := task.WithTimeout(ctx, debtTimeout)
	defer cancel()
	d.word.Serial, d.word.State, d.word.Left = d.word.Serial+1, state, int64(left)
	return d.depositor.ReportDebt(ctx, d.word) == nil
}

// noteScan takes the time at which a look for new files began, or zero once it has ended.
func (s *adder) noteScan(began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began.IsZero() || s.scanBegan.IsZero() {
		s.scanBegan = began
	}
}
