package station

import (
	"context"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/machine"
	"umbra/internal/base/task"
)

// debtTimeout is how long the origin may take to hear what is left. An exit waits no longer than that.
const debtTimeout = 3 * time.Second

// reportDebt tells the origin how many files are left until ctx ends, and then that the job is over. So the archive is not closed under a job.
func (s *adder) reportDebt(ctx context.Context) {
	if s.depositor.ReportDebt == nil {
		return
	}
	word := rpc.Debt{Telescope: s.Telescope, Run: s.env.Rand().Uint64(), Folder: machine.PathID(s.Receipt)}
	tell := func(ctx context.Context) {
		ctx, cancel := task.WithTimeout(ctx, debtTimeout)
		defer cancel()
		word.Serial++
		s.depositor.ReportDebt(ctx, word) // an origin that does not hear it goes on waiting for this job
	}
	for task.Sleep(ctx, s.depositor.Pause) {
		s.mu.Lock()
		word.Left = int64(len(s.left) + s.unread)
		s.mu.Unlock()
		if !s.Watch {
			word.Left = max(1, word.Left) // it may not have found its files yet
		}
		tell(ctx)
	}
	word.State = rpc.Settled
	tell(context.WithoutCancel(ctx))
}
