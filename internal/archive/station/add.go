package station

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

const (
	// The rest after a scan is scanRestFactor times as long as the scan took, but between rescan and longestRest.
	// That leaves a watch time to see each file that stays for watchQuiet.
	rescan, longestRest = 500 * time.Millisecond, time.Second
	scanRestFactor      = 10
	// maxRereads is how often a file may change under an unchanged size and time.
	maxRereads = 3
	// retryFailed is when a watcher tries a file again.
	retryFailed = 30 * time.Second
)

// AddJob says what to add.
type AddJob struct {
	Telescope string
	Paths     []string
	// WorkDir is the folder in which the job was typed. Check sets it.
	WorkDir string
	// Receipt is the file that records what is archived. A file that it lists with the same bytes and time is
	// not added again, unless its copies are lost or it is to become the newest version again.
	Receipt string
	// Private are files and folders never to add, besides those that are known by their content.
	Private []string
	// Watch goes on adding new and changed files until the context ends.
	Watch bool
	// Exclude are patterns for the files and folders to leave out. Hidden ones are too, unless IncludeHidden is set.
	Exclude       []string
	IncludeHidden bool
	// IncludeUnsearched adds packed files that cannot be searched for secrets. They fail otherwise.
	IncludeUnsearched bool
	// Revert makes a file the newest again whose bytes a later version has replaced. Such a file fails otherwise.
	Revert bool
	// MaxUpload limits the rate of sending, unless it is zero.
	MaxUpload unit.Rate
	// Yield slows down for other traffic on the line. The origin needs none: its socket puts the stream first.
	Yield bool
	// Resumed says that the job was interrupted, and goes on by itself. A path may have gone since it began.
	Resumed bool
	// Archived is for such a job. It has the SHA-256, in hex, that the job last reported for each item.
	// Those files are not made the newest again, since somebody may have corrected them meanwhile.
	Archived map[string]string
}

// AddEvent is one line of a job's report.
type AddEvent struct {
	Event  string     `json:"event"` // progress, waiting, sent, archived, skipped, failed or done; from Plan, planned, unchanged or plan
	Item   string     `json:"item,omitempty"`
	SHA256 string     `json:"sha256,omitempty"`
	Size   *int64     `json:"size,omitempty"`
	Time   *time.Time `json:"time,omitempty"` // under which it is listed
	Error  string     `json:"error,omitempty"`
	// Warning says why a frame is not listed under the time in its header.
	Warning string `json:"warning,omitempty"`
	// Sent of Total new bytes have reached a keeper. Both count the files' own bytes, however they are packed.
	Sent  *int64 `json:"sent,omitempty"`
	Total *int64 `json:"total,omitempty"`
	// Left files are not archived: they have failed, or are still to be added.
	// It is in progress events, and in the event for the last file that was waiting.
	Left *int `json:"left,omitempty"`
	// Files of so many Bytes are archived, by this run or an earlier one.
	Files   *int64 `json:"files,omitempty"`
	Bytes   *int64 `json:"bytes,omitempty"`
	Receipt string `json:"receipt,omitempty"`
	// Stored is what one copy of those Bytes, or of a file's Size, takes on a keeper.
	Stored *int64 `json:"stored,omitempty"`
	// Unproven says that strangers are known to reach fewer than three hosts of some of those files.
	Unproven bool `json:"unproven,omitempty"`
	// Untrusted says that the origin named no trusted keeper when some of them were added, so their hosts may be one person's.
	Untrusted bool `json:"untrusted,omitempty"`
	// Link and Citation are those of an edition that the origin has published.
	Link     string `json:"link,omitempty"`
	Citation string `json:"citation,omitempty"`
}

// adder is the state of one job.
type adder struct {
	AddJob
	env       task.Env
	link      invite.Link
	depositor *upload.Depositor
	receipt   *ReceiptWriter
	placed    *placed
	buf       []byte                    // for reading files, which one task does at a time
	originRun catalogue.RunID           // zero if the origin did not answer
	activity  map[fileLocation]activity // of the files that are left to add, and of those that were added lately
	pacer     *upload.Pacer
	records   catalogue.Records
	listed    map[entryKey][]*catalogue.Entry // the telescope's entries that the archive had when the job began
	holders   holderSets
	untrusted atomic.Bool

	folders    folders
	readDir    func(path string) ([]fs.DirEntry, error) // sorted by name
	revisitFor time.Duration                            // see revisitBudget

	sent, total atomic.Int64
	unsent      atomic.Int64 // shelves of this pass that have not wholly left

	mu           sync.Mutex // guards what follows, and keeps events in order
	emit         func(AddEvent)
	versions     map[string][]catalogue.Item // the receipt's, by name
	known        map[string][]catalogue.Item // all versions of those names, whichever receipt they were added with
	registered   map[string]bool             // the names that this job has had an entry signed for
	read         map[file]version            // the files that were found, and that this job has read
	withSecret   map[file]bool               // those in which only the search of the whole file found one
	searched     map[file]error              // what the search for secrets gave, for the files of recent scans
	unread       int                         // files that a watch has yet to compare with the receipt
	unreadable   int                         // files and folders of which the last scan could learn nothing
	doubted      map[string]bool             // see doubt
	withdrawn    map[version]bool            // as the origin said when this job added them
	replaced     map[file]bool               // those that the origin has refused, since they would undo a correction
	reported     map[version]bool
	left         map[file]sighting // files to add
	failed       map[file]time.Time
	rereads      map[file]int
	troubles     map[fileLocation]string // the last event of each file that had one
	met          map[fileLocation]bool   // the files in troubles that the current scan has seen
	vanished     []sighting              // files that went before they were archived
	files, bytes int64
	stored       int64
	look         look
	waited       time.Time
}

// Check fails for a job that cannot be done, and makes its paths mean the same from any working folder.
func (j *AddJob) Check() (err error) {
	if err := catalogue.CheckTelescope(j.Telescope); err != nil {
		return err
	}
	if j.WorkDir, err = filepath.Abs(j.WorkDir); err != nil {
		return err
	}
	for i, path := range j.Paths {
		if _, err := os.Stat(path); err != nil && !j.Resumed {
			return err
		}
		j.Paths[i] = j.fromWorkDir(path)
	}
	j.Receipt = j.fromWorkDir(j.Receipt)
	return j.checkExcludes()
}

func newAdder(ctx context.Context, job AddJob, receipt *Receipt, emit func(AddEvent)) *adder {
	s := &adder{
		readDir: os.ReadDir, revisitFor: revisitBudget, doubted: map[string]bool{},
		searched: map[file]error{}, withSecret: map[file]bool{}, replaced: map[file]bool{}, listed: map[entryKey][]*catalogue.Entry{},
		AddJob: job, env: task.Of(ctx), emit: emit, buf: make([]byte, blockBytes), read: map[file]version{},
		versions: map[string][]catalogue.Item{}, known: map[string][]catalogue.Item{}, registered: map[string]bool{}, reported: map[version]bool{}, withdrawn: map[version]bool{},
		left: map[file]sighting{}, failed: map[file]time.Time{}, rereads: map[file]int{}, troubles: map[fileLocation]string{}, met: map[fileLocation]bool{},
	}
	for _, e := range receipt.Entries {
		if e.Telescope == job.Telescope {
			s.learn(e)
		}
	}
	return s
}

// Add runs a job. It fails if any file was not archived; running it again goes
// on from where it stopped.
func Add(ctx context.Context, job AddJob, link invite.Link, depositor *upload.Depositor, emit func(AddEvent)) (err error) {
	if err := job.Check(); err != nil {
		return err
	}
	before, writer, err := OpenReceipt(job.Receipt, identity.Key(link.Key))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	s := newAdder(ctx, job, before, emit)
	s.link, s.depositor, s.receipt, s.placed = link, depositor, writer, readPlaced(job.Receipt+placedSuffix)
	depositor.Placed, depositor.AskedToLook, depositor.Revert = s.placed.addPlace, s.noteRequest, job.Revert
	s.pacer = upload.NewPacer(depositor.Uploader.Endpoint(), job.MaxUpload, job.Yield)
	s.suggestHolders(before.Entries)
	reporter := task.NewGroup(ctx)
	reporting, stop := context.WithCancel(ctx)
	reporter.Go(func() {
		for task.Sleep(reporting, time.Second) {
			s.progress()
		}
	})
	debt := s.newDebtReport()
	s.noteScan(s.env.Now())
	reporter.Go(func() { debt.run(reporting) })
	err = s.passes(ctx, debt)
	stop()
	reporter.Wait()
	debt.reportUnfound()
	defer debt.end(ctx, err != nil && !s.Watch)
	return s.finish(ctx, err)
}

func (s *adder) passes(ctx context.Context, debt *debtReport) error {
	// A scan can miss what is renamed under it. This one makes sure that a single run has two.
	files, pause := s.timedScan(true)
	s.awaitNew(files)
	endLookout := s.lookOut(ctx, files, pause)
	err := s.compareWithArchive(ctx)
	if endLookout(); err != nil {
		return err
	}
	for {
		request, due := s.beginLook()
		files, pause := s.timedScan(due || !s.Watch)
		s.reportGone(files)
		s.forgetAllBut(files)
		s.awaitNew(files)
		endLookout := s.lookOut(ctx, files, pause)
		left := s.unarchived(ctx, files, max(pause, watchQuiet))
		endLookout()
		s.stopAwaiting(files, left)
		debt.takeUp(files)
		s.endLook(request)
		s.noteArchived(files, left)
		quiet, busy := s.sort(left)
		if len(quiet) > 0 {
			endLookout := s.lookOut(ctx, files, pause)
			complete, err := s.pass(ctx, quiet)
			endLookout()
			if s.placed.close(complete); err != nil && (!s.Watch || upload.IsFinal(err) && !errors.Is(err, rpc.ErrRefusedForNow)) {
				return err
			}
			if complete && len(quiet) == len(left) && !s.Watch {
				return nil
			}
			pause = 0
		} else if s.unread > 0 {
			pause = 0
		} else if len(busy) > 0 {
			s.waiting(busy[0])
			pause = rescan
		} else if !s.Watch {
			return nil
		}
		if !task.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// timedScan also returns the rest that is due before the next scan.
func (s *adder) timedScan(thorough bool) (files []file, pause time.Duration) {
	started := s.env.Now()
	files = s.walkPaths(thorough)
	return files, min(max(rescan, scanRestFactor*s.env.Since(started)), longestRest)
}

func (s *adder) finish(ctx context.Context, err error) error {
	if s.Watch && errors.Is(err, context.Canceled) {
		err = nil // that is how a watch ends
		s.lookOnceMore(ctx)
	}
	failed := s.unfinished()
	s.progress()
	unproven := s.holders.someUnproven(ctx, s.depositor)
	s.emit(AddEvent{Event: "done", Files: &s.files, Bytes: &s.bytes, Stored: &s.stored, Receipt: s.Receipt, Unproven: unproven, Untrusted: s.untrusted.Load()})
	switch {
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted: run the same command again to go on")
	case errors.Is(err, rpc.ErrRefused):
		return err
	case err != nil:
		return fmt.Errorf("%w\nNothing is lost: run the same command again to go on", err)
	case failed > 0:
		return fmt.Errorf("not archived: %d of the files", failed)
	}
	return nil
}

// unfinished counts the files that have failed, or are still to be added. The
// caller holds mu, or is the only task.
func (s *adder) unfinished() int {
	count := len(s.vanished) + s.unread
	for _, event := range s.troubles {
		if event == "failed" {
			count++
		}
	}
	for f := range s.left {
		if s.troubles[f.source()] != "failed" {
			count++
		}
	}
	return count
}

func (s *adder) item(name string) string { return s.Telescope + "/" + name }

// report says that a file is archived. It has been read, and the caller holds mu.
func (s *adder) report(f file) {
	sum := s.read[f].hash
	s.reported[s.read[f]] = true
	_, wasLeft := s.left[f]
	delete(s.left, f)
	delete(s.failed, f)
	delete(s.rereads, f)
	s.forgetVanished(f)
	delete(s.troubles, f.source())
	stored := f.size
	for _, it := range s.inReceipt(f) {
		stored = it.Stored() // the last is the latest
	}
	s.files, s.bytes, s.stored = s.files+1, s.bytes+f.size, s.stored+stored
	event := AddEvent{Event: "archived", Item: s.item(f.name), SHA256: hex.EncodeToString(sum[:]), Size: &f.size, Stored: &stored, Time: new(time.Unix(0, s.read[f].time).UTC())}
	event.Warning = f.timeWarning(s.read[f].time)
	if wasLeft && len(s.left) == 0 {
		event.Left = new(s.unfinished())
	}
	s.emit(event)
}

// trouble reports a file as failed or skipped, once and not on every scan.
func (s *adder) trouble(at fileLocation, event string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.met[at] = true; s.troubles[at] != event {
		s.troubles[at] = event
		item := at.path // a path that was given, and cannot be found, has no name yet
		if at.name != "" {
			item = s.item(at.name)
		}
		s.emit(AddEvent{Event: event, Item: item, Error: err.Error()})
	}
}

func (s *adder) fail(f file, err error) {
	s.trouble(f.source(), "failed", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed[f] = s.env.Now()
	delete(s.left, f)
}

func (s *adder) waiting(reason error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.env.Since(s.waited) > 10*time.Second {
		s.waited = s.env.Now()
		s.emit(AddEvent{Event: "waiting", Error: reason.Error()})
	}
}

func (s *adder) progress() { s.measure("progress") }

func (s *adder) measure(event string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.emit(AddEvent{Event: event, Sent: new(s.sent.Load()), Total: new(s.total.Load()), Left: new(s.unfinished())})
}
