package origin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/wait"
	"umbra/internal/tree/decision"
)

const (
	// askPeersFor is how long after any start callers wait for the origin to ask its peers whether the secrets were replaced.
	// The stream must be back within 5 s, even if every peer is off.
	askPeersFor = 2 * time.Second
	// askPeersForCopy takes its place at a start from a copy. Callers are then refused after it, and ffmpeg exits when it is refused.
	askPeersForCopy = 10 * time.Second
	// answerPoll is how often it looks for their answer meanwhile.
	answerPoll = 10 * time.Millisecond
	// releasePoll is how often an origin that holds its secrets looks after that.
	releasePoll = 250 * time.Millisecond
)

// secretHold guards an origin that starts from its key alone, or from a copy. Its token and stream key may have leaked and been
// replaced since. So they work for nobody, until the other origin, the keepers or the operator have confirmed them.
// A caller on this computer is no exception: it may be the end of a tunnel, or an encoder that has run on since the show was ended.
type secretHold struct {
	on atomic.Bool
	// vouched says that the operator had ended the archive's wait for its keepers before this start, so it cannot tell when they have answered.
	vouched bool
	// lastWord says that no keeper which is off can know of a later end or secret.
	lastWord atomic.Bool
	// keptByOperator says that the hold was ended on the console, so peers may yet bring an older replacement.
	keptByOperator atomic.Bool
	// unsaved says that the hold is over, and that the disk does not say so yet.
	unsaved atomic.Bool
	// printed is the token that was made for this process, if any.
	printed string
	// asked is closed once the peers have answered, or have had their time. A snapshot of a whole disk looks like a plain restart, so each start asks.
	asked    <-chan struct{}
	answered func() // closes asked
}

var secretsHeld = health.Warning{
	Code: "secrets-held", Severity: health.Degraded,
	Text: "This origin started from a copy, so its token and stream key may have been replaced since. " +
		"Until it hears from the other origin or its keepers, it refuses both, and every encoder.",
	Advice: "If you have replaced neither since the copy was made, and removed no telescope, choose \"Keep the old stream key\" on the console. The token that was printed at this start works meanwhile.",
}

// holdOldSecrets must come before the archive opens, and before anybody can connect.
func (o *origin) holdOldSecrets() {
	asking, answered := context.WithCancel(context.Background())
	o.hold.asked, o.hold.answered = asking.Done(), answered
	o.Go(o.confirmSecrets)
	last, copied := o.record.current(), !o.FreshKey && archive.SecretsMayBeOld(o.Dir.Path)
	held := copied || last.SecretsHeld
	o.hold.vouched = held && !copied && !last.KeepersRead
	o.hold.on.Store(held)
	o.Health.RaiseIf(held, secretsHeld)
	// A token of the copy's may have leaked like its other secrets.
	if !o.reseated && (archive.Restored(o.Dir.Path) || !archive.Begun(o.Dir.Path)) || o.secrets.key.Load().Chosen.Token != o.Key.Chosen.Token {
		o.forgetOwnTokens()
	}
	if held {
		o.record.update(func(s *recordState) {
			if !s.SecretsHeld || s.HeldSince.IsZero() {
				s.HeldSince = o.Hooks.Wall(time.Now()).UTC()
			}
			s.SecretsHeld, s.KeepersRead = true, s.KeepersRead && !copied
		})
		o.makeOwnToken()
	}
}

// releaseSecrets ends the hold, and then records that for later starts. Callers do not wait for the disk, which may hang.
func (o *origin) releaseSecrets() error {
	if o.hold.on.Load() {
		o.hold.unsaved.Store(true)
		o.hold.on.Store(false)
		o.hold.answered()
	}
	defer o.Health.Clear(secretsHeld.Code)
	if !o.hold.unsaved.Load() {
		return nil
	}
	if err := o.keep.KeepSecrets(); err != nil && !o.hold.vouched { // an archive that is vouched for has nothing to record
		return fmt.Errorf("the secrets are in use, but %w yet, so a restart would hold them again: %w", httpapi.ErrNotSaved, err)
	}
	o.record.update(func(s *recordState) { s.SecretsHeld, s.HeldSince, s.KeepersRead = false, time.Time{}, false })
	o.record.awaitWrite()
	o.hold.unsaved.Store(false)
	return nil
}

// confirmSecrets lets callers in as the peers answer. What those know is put in force first.
func (o *origin) confirmSecrets(ctx context.Context) error {
	patience := askPeersFor
	if o.hold.on.Load() {
		patience = askPeersForCopy
		var seeking sync.WaitGroup
		defer seeking.Wait()
		held, released := context.WithCancel(ctx)
		defer released()
		restored := o.record.current().HeldSince
		seeking.Go(func() { o.hold.lastWord.Store(o.keep.AwaitLastWord(held, restored)) })
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for asking.Err() == nil && !o.hasHeardPeers() && !o.hold.unsaved.Load() {
		wait.For(asking, answerPoll)
	}
	context.AfterFunc(asking, o.hold.answered) // the next step may hang with the disk
	o.applyAnswers()
	o.hold.answered()
	for (o.hold.on.Load() || o.hold.unsaved.Load()) && wait.For(ctx, releasePoll) {
		o.applyAnswers()
	}
	return nil
}

func (o *origin) hasHeardPeers() bool {
	if o.hold.on.Load() {
		return o.peersHaveConfirmed()
	}
	return o.FreshKey || o.keep.HeardKnownPeers() || o.director.AgreesWithOther()
}

// peersHaveConfirmed does not count the operator's vouching for the archive at either origin, which says nothing about secrets.
func (o *origin) peersHaveConfirmed() bool {
	by, other := o.keep.InformedBy(), o.director.Decisions().Get(holdKey(!o.isBackup)).Value
	if by.Other && other == heldThoughVouched { // the archive may have taken that origin's word in place of the keepers'
		return false
	}
	return by.Other && other == "" || by.Keepers && o.hold.lastWord.Load() && !o.hold.vouched
}

// holdKey has a value while the origin that it names holds its secrets.
func holdKey(backup bool) decision.Key { return decision.KeyOf("hold", strconv.FormatBool(backup)) }

// The values of holdKey say whether that origin's archive still waits for its keepers.
const heldAndWaiting, heldThoughVouched = "waiting", "vouched"

// tellOfHold keeps this origin's holdKey up to date.
func (o *origin) tellOfHold() {
	set, key, value := o.director.Decisions(), holdKey(o.isBackup), heldAndWaiting
	switch {
	case !o.hold.on.Load():
		value = ""
	case o.hold.vouched || o.keep.InformedBy().Operator:
		value = heldThoughVouched
	}
	if set.Get(key).Value != value {
		o.director.Merge(set.Next(0, key, value))
	}
}

func (o *origin) applyAnswers() {
	if o.hold.on.Load() && !o.hold.vouched && o.keep.InformedBy().Keepers && !o.record.current().KeepersRead {
		o.record.update(func(s *recordState) { s.KeepersRead = s.SecretsHeld })
	}
	informed := o.peersHaveConfirmed()
	o.director.CatchUp()
	if informed || o.hold.unsaved.Load() {
		o.releaseSecrets() // if this fails, the next call tries again
	}
}

// bars reports whether the secrets on the disk are refused. Just after the start it waits, and they may change meanwhile.
func (h *secretHold) bars() bool {
	<-h.asked
	return h.on.Load()
}

// awaitRelease reports whether the hold is over. It is false only if ctx has ended.
func (h *secretHold) awaitRelease(ctx context.Context) bool {
	for h.on.Load() && wait.For(ctx, answerPoll) {
	}
	return ctx.Err() == nil
}

// skipWhileHeld throws away an MPEG-TS stream until the hold is over, and returns the rest.
func (h *secretHold) skipWhileHeld(ctx context.Context, stream io.Reader) io.Reader {
	const packetBytes = 188
	last := make(chan []byte, 1)
	go func() { // nothing can interrupt a read of the standard input
		packet, n := make([]byte, packetBytes), 0
		for err := error(nil); err == nil && h.on.Load() && ctx.Err() == nil; {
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

// guard admits a request to the controls.
func (o *origin) guard(r *http.Request) *httpapi.Refusal {
	token := httpapi.TokenOf(r)
	isValid := func() bool { return httpapi.TokenGuard(o.secrets.current().Token)(r) == nil || o.isOwnToken(token) }
	// A token from the disk waits until the peers have been asked, and may have been replaced by then.
	// One that was printed since the restore is no copy's, and the operator needs it to end the hold.
	if isValid() && (o.isOwnToken(token) && (o.hold.on.Load() || token == o.hold.printed) || !o.hold.bars()) && isValid() {
		return nil
	}
	return httpapi.NoToken
}

// routeVouching adds the controls by which the operator answers for what no peer can.
func (o *origin) routeVouching() {
	httpapi.Direct(o.Web, "keep-secrets", func(httpapi.Call, struct{}) error {
		if o.hold.on.Load() {
			o.hold.keptByOperator.Store(true)
		}
		return o.releaseSecrets()
	})
	httpapi.Direct(o.Web, "vouch", func(httpapi.Call, struct{}) error { return o.keep.Vouch() })
}
