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
	word rpc.Debt
}

// newDebtReport lets a later job answer for this one only if it adds the same paths.
func (s *adder) newDebtReport() *debtReport {
	work := machine.PathID(append([]string{s.Receipt}, slices.Sorted(slices.Values(s.Paths))...)...)
	return &debtReport{s, rpc.Debt{Telescope: s.Telescope, Run: s.env.Rand().Uint64(), Folder: work}}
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
	state, left := rpc.Settled, len(d.left)+d.unread
	if cutShort || d.Watch && left > 0 {
		state, left = rpc.Stopped, max(1, left)
	}
	d.tell(context.WithoutCancel(ctx), state, left)
}

func (d *debtReport) tell(ctx context.Context, state rpc.DebtState, left int) {
	if d.depositor.ReportDebt == nil {
		return
	}
	ctx, cancel := task.WithTimeout(ctx, debtTimeout)
	defer cancel()
	d.word.Serial, d.word.State, d.word.Left = d.word.Serial+1, state, int64(left)
	d.depositor.ReportDebt(ctx, d.word) // an origin that does not hear it goes on waiting for this job
}

// noteScan takes the time at which a look for new files began, or zero once it has ended.
func (s *adder) noteScan(began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began.IsZero() || s.scanBegan.IsZero() {
		s.scanBegan = began
	}
}
