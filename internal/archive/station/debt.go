package station

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	// earlier are the unsettled jobs whose paths this one has. Each moves to takenUp once a scan has found the files that it had left.
	earlier []unsettledJob
	takenUp chan uint64
	sought  bool // some scan has been searched for those files
}

func (s *adder) newDebtReport() *debtReport {
	d := &debtReport{adder: s, unsettled: unsettledFile(s.Receipt + unsettledSuffix)}
	var known []uint64
	for _, path := range s.Paths {
		d.job.Paths = append(d.job.Paths, machine.LastingPathID(path))
		known = append(known, machine.LastingPathID(path), machine.PathID(path)) // the seventh release stored the second
	}
	slices.Sort(d.job.Paths)
	slices.Sort(known)
	d.earlier = slices.DeleteFunc(d.unsettled.read(), func(other unsettledJob) bool { return !other.isCoveredBy(known) })
	d.takenUp = make(chan uint64, len(d.earlier))
	run, samePaths := s.env.Rand().Uint64(), machine.PathID(append([]string{s.Receipt}, slices.Sorted(slices.Values(s.Paths))...)...)
	d.job.Folder = samePaths
	if slices.ContainsFunc(d.earlier, func(other unsettledJob) bool { return other.Folder == samePaths }) {
		d.job.Folder = run // or its first word would settle that job, though the paths may lead to another card now
	}
	d.word = rpc.Debt{Telescope: s.Telescope, Run: run, Folder: d.job.Folder}
	return d
}

// takeUp is given each scan once its files are awaited.
func (d *debtReport) takeUp(files []file) {
	if len(d.earlier) == 0 {
		return
	}
	d.sought = true
	scan := indexScan(files)
	for i, job := range d.earlier {
		if d.earlier[i].Left = slices.DeleteFunc(job.Left, func(f owedFile) bool { return f.isIn(scan) }); len(d.earlier[i].Left) == 0 {
			d.takenUp <- job.Folder
		}
	}
	d.earlier = slices.DeleteFunc(d.earlier, func(job unsettledJob) bool { return len(job.Left) == 0 })
}

var errLeftByEarlier = errors.New("an earlier run had yet to archive it, and it has since been changed, moved or left out. " +
	"'umbra archive close' waits until a run finds it as it was, or is given --give-up")

// reportUnfound names the files for which earlier jobs still owe, though this one has been through their paths.
func (d *debtReport) reportUnfound() {
	for _, job := range d.earlier {
		for i := 0; d.sought && i < len(job.Left); i++ {
			d.emit(AddEvent{Event: "skipped", Item: d.item(string(job.Left[i].Name)), Error: errLeftByEarlier.Error()})
		}
	}
}

// run reports until ctx ends.
func (d *debtReport) run(ctx context.Context) {
	for task.Sleep(ctx, d.depositor.Pause) {
		d.mu.Lock()
		left := d.countOwed()
		if d.word.End = d.look.answered; left > 0 || !d.Watch {
			d.word.End = d.look.asked // the closing need not wait for a look to be refused
		}
		if scanning := !d.look.began.IsZero() && d.env.Since(d.look.began) >= d.depositor.Pause; scanning || d.look.isDue() || !d.Watch {
			left = max(1, left) // it may not have found its files yet
		}
		d.mu.Unlock()
		d.tell(ctx, rpc.Running, left)
	}
}

// end says whether the same command has more to do. cutShort says that the job did not get through its files.
func (d *debtReport) end(ctx context.Context, cutShort bool) {
	state, left := rpc.Settled, d.countOwed()
	if !cutShort && d.unread+d.unreadable == 0 && left <= maxOwedFiles && !d.Watch {
		d.job.Paths = nil // the list has all that is left, so any job that finds those files answers for this one
	}
	if cutShort || left > 0 {
		state, left = rpc.Stopped, max(1, left)
	} else {
		d.noteNothingLeft()
	}
	d.tell(context.WithoutCancel(ctx), state, left)
}

// noteNothingLeft empties the lists of this job and of those that it has taken up. If the origin misses the last word,
// a later job can then answer for them, even when their archived files have been deleted.
func (d *debtReport) noteNothingLeft() {
	if d.word.Serial > 0 { // or it has no list, and the origin knows of no debt
		d.unsettled.replace(d.job.Folder, unsettledJob{Folder: d.job.Folder})
	}
	for range len(d.takenUp) {
		folder := <-d.takenUp
		d.unsettled.replace(folder, unsettledJob{Folder: folder})
		d.takenUp <- folder
	}
}

// tell gives the job's own word, and then settles the jobs that it has taken up. An origin that does not hear it goes on waiting.
func (d *debtReport) tell(ctx context.Context, state rpc.DebtState, left int) {
	if d.depositor.ReportDebt == nil {
		return
	}
	if state != rpc.Settled {
		d.job.Left = d.owedFiles()
		d.unsettled.replace(d.job.Folder, d.job)
	}
	ctx, cancel := task.WithTimeout(ctx, debtTimeout)
	defer cancel()
	d.word.Serial, d.word.State, d.word.Left = d.word.Serial+1, state, int64(left)
	for heard := d.send(ctx, d.word); heard && len(d.takenUp) > 0; {
		folder := <-d.takenUp
		if heard = d.send(ctx, rpc.Debt{Telescope: d.Telescope, Folder: folder, State: rpc.Settled}); !heard {
			d.takenUp <- folder
		}
	}
}

func (d *debtReport) send(ctx context.Context, word rpc.Debt) (heard bool) {
	if heard = d.depositor.ReportDebt(ctx, word) == nil; heard && word.State == rpc.Settled {
		d.unsettled.replace(word.Folder)
	}
	return heard
}

// countOwed adds to those of owed the files and folders of which the job cannot tell yet. The caller holds mu, or is the only task.
func (s *adder) countOwed() int { return len(s.owed()) + s.unread + s.unreadable }

// owed returns the files that wait, have failed or have gone. Secrets and others that a scan refuses are no debt, nor
// are bytes that the archive has as an earlier version. The caller holds mu, or is the only task.
func (s *adder) owed() []sighting {
	files := slices.Collect(maps.Values(s.left))
	for f := range s.failed {
		if _, waits := s.left[f]; !waits {
			files = append(files, sighting{file: f})
		}
	}
	return slices.DeleteFunc(append(files, s.vanished...), func(w sighting) bool { return w.size == unknownSize || s.withSecret[w.file] || s.replaced[w.file] })
}

// owedFiles returns the largest of those.
func (d *debtReport) owedFiles() (files []owedFile) {
	d.mu.Lock()
	waiting := slices.DeleteFunc(d.owed(), d.mayBeTemporary)
	d.mu.Unlock()
	slices.SortFunc(waiting, func(a, b sighting) int { return cmp.Or(cmp.Compare(b.size, a.size), cmp.Compare(b.path, a.path)) })
	for _, w := range waiting[:min(len(waiting), maxOwedFiles)] {
		files = append(files, owedFileOf(w))
	}
	return files
}
