// Package sender is the process beside a telescope's encoder. It records each second, sends it to both origins,
// and keeps it until one of them says that it is archived or not wanted.
//
// That one rule delivers every picture. The live stream is only a shortcut: whatever it misses, for whatever reason,
// is still in the spool when the archive is asked.
//
//	encoders.go      what the encoder connects to
//	spool/           the seconds on disk, and folder.go which drive that is
//	origins.go       which connections there are, and dial.go how one is made
//	connection.go    one of them: its pings, and the origin's clock
//	strands.go       the QUIC connections that it consists of
//	live.go          what it sends for viewers
//	settle.go        what it asks and sends for the archive
//	leftovers.go     what fits into no second
//	status.go        what the user is told
//	uplink/          the messages, and receiver/ the origin's end
package sender

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/clock"
	"umbra/internal/base/health"
	"umbra/internal/base/machine"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
)

const (
	// memoryBytes is how much may wait in memory for a disk that is full: two minutes at 2 Mbps.
	memoryBytes = 32 << 20
	// stopPatience is how long a sender that was told to stop goes on without getting a second settled. That can take over 10 s while one origin is off.
	stopPatience = 15 * time.Second
	// startTime is how long after its start a sender that is refused gives up. Later it may be recording what cannot be taken again.
	startTime = 15 * time.Second
	// reachTime is how long after its start a sender with nothing to send waits for the origins to answer.
	reachTime = 5 * time.Second
	// pipeGrace is how long a pipe is still read after a signal. Ctrl-C reaches its encoder too, which then writes its last frames.
	pipeGrace = time.Second
	// lookEvery is how often the sender checks whether it is finished.
	lookEvery = 100 * time.Millisecond
)

// Config is a sender's settings.
type Config struct {
	Link invite.Link
	// Key is the telescope's. The encoder must show it too.
	Key  string
	Data string
	// Accepted is as in spool.Config.
	Accepted []uint64
	// RTMP and SRT are the addresses to listen on, or empty for none.
	RTMP, SRT   string
	Stdin       io.Reader // MPEG-TS, if not nil
	StdinIsFile bool      // so it is a recording
	// Wall turns a reading of time.Now into the wall clock's time.
	Wall func(time.Time) time.Time
	Log  *slog.Logger
	// OnReady is called once, and OnStatus then each second.
	OnReady  func(Ready)
	OnStatus func(Status)
}

// lacksSource reports whether there is no encoder, and no sender has used the folder. Whatever is owed is then elsewhere.
func (cfg Config) lacksSource() bool {
	lacks := func(name string) bool {
		_, err := os.Stat(filepath.Join(cfg.Data, name))
		return errors.Is(err, fs.ErrNotExist)
	}
	return lacks(spool.Folder) && lacks(folderIDFile) && cfg.RTMP == "" && cfg.SRT == "" && cfg.Stdin == nil
}

type sender struct {
	cfg     Config
	now     func() unit.Instant // the tape's clock
	started unit.Instant
	health  *health.Set
	spool   *spool.Spool
	// leftovers has what fits into no second.
	leftovers *leftovers.Folder
	offering  sync.Mutex // held while a connection offers them
	origins   origins
	// unrecorded is how much of the encoder's video never reached the spool. It is set when the recording ends.
	unrecorded time.Duration
}

// Run is the sender, until its inputs or ctx have ended and nothing more can be delivered. It returns nil only if nothing is owed or lost.
func Run(ctx context.Context, cfg Config) error {
	if cfg.lacksSource() {
		return fmt.Errorf("nothing has been recorded in %s: give --data the folder that the recording used", cfg.Data)
	}
	dir, err := openFolder(cfg.Data)
	if err != nil {
		return err
	}
	defer dir.close()
	s := &sender{cfg: cfg, now: steadyClock(cfg.Wall), health: health.NewSet(cfg.Log)}
	s.started = s.now()
	s.leftovers = leftovers.Open(dir.files(), cfg.Data, dir.id, s.health)
	dir.afterMove(s.leftovers.Moved)
	s.spool, err = spool.Open(spool.Config{
		FS: dir.files(), Folder: dir.check, Card: dir.id, HasMore: s.leftovers.FoundOn, NearlyFull: dir.nearlyFull, Now: s.now, Boot: s.boot(), MemoryBytes: memoryBytes,
		Broadcast: cfg.Link.ID(), Given: uplink.Fingerprint(cfg.Link.ID(), cfg.Key), Accepted: cfg.Accepted,
	})
	if err != nil {
		return fmt.Errorf("%s: %w", cfg.Data, err)
	}
	err = s.run(ctx)
	s.leftovers.Look()
	err = errors.Join(err, s.leftovers.Close())
	held := s.spool.Close()
	if held.LeftOut > 0 {
		cfg.Log.Info("some video was not wanted, and stays until you delete it or the disk is nearly full", "seconds", held.LeftOut, "folder", filepath.Join(cfg.Data, spool.LeftOutFolder))
	}
	s.warnOfCrowding(held)
	return errors.Join(err, s.verdict(held), s.leftoversVerdict())
}

func (s *sender) boot() spool.Boot {
	id, err := machine.Boot()
	sinceBoot, _ := clock.Uptime()
	if err != nil || sinceBoot == 0 {
		return spool.Boot{}
	}
	return spool.Boot{ID: id, At: s.now().Add(-sinceBoot)}
}

// steadyClock counts the computer's sleep, and ignores that its time is set.
func steadyClock(wall func(time.Time) time.Time) func() unit.Instant {
	var mu sync.Mutex
	steady := clock.New(wall)
	return func() unit.Instant {
		mu.Lock()
		defer mu.Unlock()
		now, _ := steady.Read(time.Now())
		return now
	}
}

func (s *sender) run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	recording, stopRecording := context.WithCancel(sending)
	defer stopRecording()
	defer context.AfterFunc(ctx, func() {
		if s.cfg.Stdin != nil {
			wait.For(recording, pipeGrace)
		}
		stopRecording()
	})()

	record, ready, err := s.listenForEncoders(recording)
	if err != nil {
		return err
	}
	s.cfg.OnReady(ready)
	recorded := make(chan error, 1)
	running.Go(func() { recorded <- record() })
	running.Go(func() { s.reachOrigins(sending) })
	running.Go(func() { s.report(sending) })
	return s.awaitEnd(ctx, recorded)
}

// awaitEnd waits for the recording to end, and then for the spool to empty. It waits only while that makes progress
// after an error or a signal, or if all that is left needs an origin which may be gone for good.
// With an empty spool it still gives the origins time to answer, since they keep the archive open until they hear that it is empty.
func (s *sender) awaitEnd(ctx context.Context, recorded <-chan error) (failure error) {
	var held spool.Status
	var progressAt time.Time
	var sounds int
	for began := time.Now(); ; {
		select {
		case failure = <-recorded:
			recorded, progressAt = nil, time.Now()
			s.announceEnd(failure)
		case <-time.After(lookEvery):
		}
		if refusal := s.origins.refusedByAll(); refusal != nil && (recorded == nil || time.Since(began) < startTime) {
			return errors.Join(failure, refusal)
		}
		last, lastSounds := held, sounds
		held, sounds = s.spool.Status(), s.leftovers.Undelivered()
		if held.Seconds < last.Seconds || sounds < lastSounds || held.Unconfirmed > last.Unconfirmed {
			progressAt = time.Now()
		}
		stopped, reached := failure != nil || ctx.Err() != nil, len(s.origins.answering())
		hurried := stopped || held.Unconfirmed == held.Seconds
		// Sound alone can be waiting for an origin that is off only while another answers.
		if !stopped && held.Seconds == 0 && sounds > 0 && (reached == 0 || reached >= len(s.cfg.Link.Origins)) {
			progressAt = time.Now()
		}
		done := held.Seconds+sounds == 0 && (reached >= len(s.cfg.Link.Origins) || time.Since(began) > reachTime)
		if recorded == nil && (done || hurried && time.Since(progressAt) > stopPatience) {
			if done && reached == 0 {
				s.cfg.Log.Warn("no origin has heard that this sender is done: if 'umbra archive close' waits for it, run it again once the origin can be reached")
			}
			return failure
		}
	}
}

func (s *sender) announceEnd(failure error) {
	owed := s.spool.Status().Seconds
	if owed == 0 {
		return
	}
	if failure != nil {
		s.cfg.Log.Error("the recording has failed", "err", failure)
	}
	s.cfg.Log.Info("the recording has ended, and umbra exits once the rest is archived", "waiting_s", owed)
}
