package origin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/httpapi"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/wait"
)

const (
	// askPeersFor is how long after a restart the origin waits for its keepers, if a viewer has come back. The stream must be back within 5 s.
	// If no earlier peer has answered by then, it tells the operator.
	askPeersFor = 2 * time.Second
	// keepCallersFor is how long callers wait for the peers' answer. They are refused after it, and ffmpeg exits when it is refused.
	keepCallersFor = 10 * time.Second
	// answerPoll is how often the origin looks for that answer meanwhile, and releasePoll how often after that.
	answerPoll, releasePoll = 10 * time.Millisecond, 250 * time.Millisecond
)

// secretHold guards each start but a broadcast's first. The disk may be old, and its token and stream key may have leaked and been
// replaced since. So they work for nobody, until peers or the operator have confirmed them.
// A caller on this computer is no exception: it may be the end of a tunnel, or an encoder that has run on since the show was ended.
type secretHold struct {
	gate

	// These six say what the start found. copied says that the folder has only the key, or is known to be a copy.
	// afterBoot says that the computer has restarted since the last run, as it does from a snapshot.
	copied, hadPeers, afterBoot bool
	// lastEpoch is that of the last run that the disk knows, and heldAfter that of the last from before the hold.
	lastEpoch, heldAfter uint32
	// vouched says that the operator had ended the archive's wait for its keepers before this start, so it cannot tell when they have answered.
	vouched bool
	// earlierPeers is recordState.KnownPeers as the start found it. Whoever comes later knows no more than the disk.
	earlierPeers []string

	keepersAnswered atomic.Bool
	// keptByOperator says that the hold was ended on the console, so peers may yet bring an older replacement.
	keptByOperator atomic.Bool
	// woken says that the hold was begun again after a leap of the clock. What the start found is then no longer its reason.
	woken atomic.Bool
	// unsaved says that the hold is over, and that the disk does not say so yet.
	unsaved atomic.Bool

	deciding sync.Mutex // held while the hold is declared or ended
	// answerable, if the operator has ended the hold, returns the telescopes that the peers' answer releases.
	answerable func() []string
	// printed is the token that was made for this process, if any.
	printed atomic.Value
	// firstEvent is the one that has it.
	firstEvent atomic.Pointer[daemon.Ready]

	// told is closed, by tell, once it is known which token the operator needs.
	told <-chan struct{}
	tell func()
}

func (h *secretHold) printedToken() string {
	token, _ := h.printed.Load().(string)
	return token
}

// onCopy reports whether the folder is a copy for which nobody has answered.
func (h *secretHold) onCopy() bool { return h.copied && h.isShut() && !h.woken.Load() }

var secretsHeld = health.Warning{
	Code: "secrets-held", Severity: health.Degraded,
	Text: "This origin's disk may be an old copy, so its token and stream key may have been replaced since. " +
		"Until its earlier peers have answered, it refuses both, and every encoder.",
	Advice: "Start its keepers or the other origin. Or, if you have replaced neither secret without this disk, choose \"Keep the old stream key\" on the console. " +
		"The token that was printed at this start works meanwhile.",
}

// latch returns a channel, and a function that closes it.
func latch() (<-chan struct{}, func()) {
	ctx, cancel := context.WithCancel(context.Background())
	return ctx.Done(), cancel
}

// holdOldSecrets must come before the archive opens, and before anybody can connect.
func (o *origin) holdOldSecrets() {
	h, last := &o.hold, o.record.current()
	h.told, h.tell = latch()
	h.asked, h.answered = latch()
	o.Go(o.confirmSecrets)
	newCopy := !o.FreshKey && archive.SecretsMayBeOld(o.Dir.Path)
	h.copied = newCopy || last.SecretsHeld && !last.HeldAfterRestart
	h.vouched = h.copied && !newCopy && !last.KeepersRead
	h.hadPeers, h.lastEpoch = last.HadPeers || o.secrets.noted.HadPeers, max(last.lastEpoch(), o.secrets.noted.LastEpoch)
	if h.heldAfter = h.lastEpoch; last.SecretsHeld {
		h.hadPeers, h.heldAfter = true, last.HeldAfterEpoch // those who have come since know no more than this disk
	}
	h.afterBoot = o.secrets.noted.AfterBoot && !o.reseated
	h.earlierPeers = last.KnownPeers
	if o.FreshKey {
		h.move(peersAnswered)
	}
	// A token of the copy's may have leaked like its other secrets.
	if !o.reseated && (archive.Restored(o.Dir.Path) || !archive.Begun(o.Dir.Path)) || o.secrets.key.Load().Chosen.Token != o.Key.Chosen.Token {
		o.forgetOwnTokens()
	}
	if newCopy {
		o.record.update(func(s *recordState) { s.KeepersRead = false })
	}
	if h.copied || last.SecretsHeld || o.FreshKey {
		o.declareHold()
	}
}

// declareHold tells the operator and later starts of the hold, unless it is over.
func (o *origin) declareHold() {
	h := &o.hold
	h.deciding.Lock()
	defer h.deciding.Unlock()
	defer h.tell()
	if h.state() == asking {
		o.declare(nobodyAnswered, !h.copied, h.heldAfter)
	}
}

// declare needs secretHold.deciding. It takes the hold's cause, and what the record is to say of it.
func (o *origin) declare(cause gateEvent, afterRestart bool, afterEpoch uint32) {
	o.record.update(func(s *recordState) {
		if !s.SecretsHeld || s.HeldSince.IsZero() {
			s.HeldSince = o.Hooks.Wall(time.Now()).UTC()
		}
		s.SecretsHeld, s.HeldAfterRestart, s.HeldAfterEpoch = true, afterRestart, afterEpoch
	})
	o.makeOwnToken()
	o.hold.move(cause)
	o.Health.Raise(secretsHeld)
}

// emitOnceTold returns a daemon.Options.Emit whose first event has a token that works.
func (o *origin) emitOnceTold(emit func(any)) (wrapped func(any), announced <-chan struct{}) {
	announced, done := latch()
	return func(event any) {
		ready, isReady := event.(daemon.Ready)
		if !isReady {
			<-announced
			emit(event)
			return
		}
		o.hold.firstEvent.Store(new(ready))
		go func() {
			defer done()
			<-o.hold.told
			ready.Token = o.shownToken()
			emit(ready)
		}()
	}, announced
}

// endHold lets callers in. Only the peers answer for the telescopes too.
func (o *origin) endHold(answer gateEvent) {
	h := &o.hold
	h.deciding.Lock()
	defer h.deciding.Unlock()
	switch {
	case answer == peersAnswered && h.answerable != nil:
		o.releaseTelescopes(h.answerable()...)
		h.answerable = nil
	case answer == operatorAnswered && h.isShut():
		h.keptByOperator.Store(true)
		o.holdTelescopes()
	}
	if h.state() == held {
		h.unsaved.Store(true)
	}
	h.move(answer)
	h.tell()
	o.Health.Clear(secretsHeld.Code)
}

// saveEndOfHold records that for later starts. Callers do not wait for the disk, which may hang.
func (o *origin) saveEndOfHold() error {
	o.noteRun()
	if !o.hold.unsaved.Load() {
		return nil
	}
	if err := o.keep.KeepSecrets(); err != nil && o.hold.copied && !o.hold.vouched { // an archive that is vouched for has nothing to record
		return fmt.Errorf("the secrets are in use, but %w yet, so a restart would hold them again: %w", httpapi.ErrNotSaved, err)
	}
	o.record.update(func(s *recordState) {
		s.SecretsHeld, s.HeldSince, s.KeepersRead, s.HeldAfterRestart, s.HeldAfterEpoch = false, time.Time{}, false, false, 0
	})
	o.record.awaitWrite()
	o.hold.unsaved.Store(false)
	return nil
}

// confirmSecrets ends the hold once the peers have answered. What those know is put in force first.
func (o *origin) confirmSecrets(ctx context.Context) error {
	h, began := &o.hold, time.Now()
	defer h.tell()
	defer h.answered()
	defer context.AfterFunc(ctx, func() { h.tell(); h.answered() })() // the loop may hang with the disk
	defer time.AfterFunc(keepCallersFor, h.answered).Stop()
	if h.state() == confirmed {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	heldSince := o.record.current().HeldSince
	calls.Go(func() { o.askKeepers(ctx, heldSince) })

	for heard := false; !heard || h.unsaved.Load(); {
		poll, patient := answerPoll, time.Since(began) < askPeersFor
		if time.Since(began) > keepCallersFor {
			poll = releasePoll
		}
		if h.onCopy() && !h.vouched && o.keep.InformedBy().Keepers && !o.record.current().KeepersRead {
			o.record.update(func(s *recordState) { s.KeepersRead = s.SecretsHeld })
		}
		if heard = heard || o.peersHaveConfirmed(patient); heard {
			o.catchUpBriefly(began)
			o.endHold(peersAnswered)
		} else if !patient {
			o.declareHold()
		}
		o.saveEndOfHold() // if this fails, the next round tries again
		if !wait.For(ctx, poll) {
			break
		}
	}
	return nil
}

// catchUpBriefly puts the peers' decisions in force. That may hang with the disk, for which only a copy waits to the end.
func (o *origin) catchUpBriefly(began time.Time) {
	caughtUp, done := latch()
	go func() {
		defer done()
		o.director.CatchUp()
	}()
	var late <-chan time.Time
	if !o.hold.copied {
		late = time.After(max(askPeersFor-time.Since(began), releasePoll))
	}
	select {
	case <-caughtUp:
	case <-late:
	}
}

// awaitRelease reports whether a copy's hold is over. It is false only if ctx has ended.
func (h *secretHold) awaitRelease(ctx context.Context) bool {
	for h.onCopy() && wait.For(ctx, answerPoll) {
	}
	return ctx.Err() == nil
}

// skipWhileHeld throws away an MPEG-TS stream until a copy's hold is over, and returns the rest.
func (h *secretHold) skipWhileHeld(ctx context.Context, stream io.Reader) io.Reader {
	const packetBytes = 188
	last := make(chan []byte, 1)
	go func() { // nothing can interrupt a read of the standard input
		packet, n := make([]byte, packetBytes), 0
		for err := error(nil); err == nil && h.onCopy() && ctx.Err() == nil; {
			n, err = io.ReadFull(stream, packet)
		}
		last <- packet[:n]
	}()
	select {
	case packet := <-last:
		return io.MultiReader(bytes.NewReader(packet), stream)
	case <-ctx.Done():
		return stream
	}
}

// routeVouching adds the controls by which the operator answers for what no peer can.
func (o *origin) routeVouching() {
	httpapi.Direct(o.Web, "keep-secrets", func(httpapi.Call, struct{}) error {
		o.endHold(operatorAnswered)
		return o.saveEndOfHold()
	})
	httpapi.Direct(o.Web, "keep-telescope", o.keepTelescope)
	httpapi.Direct(o.Web, "vouch", func(httpapi.Call, struct{}) error { return o.keep.Vouch() })
}
