package origin

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/wait"
	"umbra/internal/tree/decision"
)

const (
	// askPeersFor is how long after any start callers on other computers wait for the origin to ask its peers whether the secrets were replaced.
	// The stream must be back within 5 s, even if every peer is off.
	askPeersFor = 2 * time.Second
	// answerPoll is how often it looks for their answer meanwhile.
	answerPoll = 10 * time.Millisecond
	// releasePoll is how often an origin that holds its secrets looks after that.
	releasePoll = 250 * time.Millisecond
)

// secretHold guards an origin that starts from its key alone, or from a copy. Its token and stream key may have leaked and been
// replaced since. So they work only from this computer, until the other origin, the keepers or the operator have confirmed them.
type secretHold struct {
	on atomic.Bool
	// vouched says that the archive had stopped waiting for its keepers before this start, so it cannot tell when they have answered.
	vouched bool
	// keptByOperator says that the hold was ended on the console, so peers may yet bring an older replacement.
	keptByOperator atomic.Bool
	// printed is the token that was made for this run, if any.
	printed string
	// asked is closed once the peers have answered, or askPeersFor is over. A snapshot of a whole disk looks like a plain restart, so each start asks.
	asked <-chan struct{}
}

var secretsHeld = health.Warning{
	Code: "secrets-held", Severity: health.Degraded,
	Text: "This origin started from a copy, so its token and stream key may have been replaced since. " +
		"Until it hears from the other origin or its keepers, it takes them only from this computer.",
	Advice: "If you have replaced neither since the copy was made, choose \"Keep the old stream key\" on the console. The token that was printed at this start works from anywhere.",
}

// holdOldSecrets must come before the archive opens, and before anybody can connect.
func (o *origin) holdOldSecrets() {
	asking, answered := context.WithCancel(context.Background())
	o.hold.asked = asking.Done()
	o.Go(func(ctx context.Context) error { return o.confirmSecrets(ctx, answered) })
	last, copied := o.record.current(), !o.FreshKey && archive.SecretsMayBeOld(o.Dir.Path)
	held := copied || last.SecretsHeld
	o.hold.vouched = held && !copied
	o.hold.on.Store(held)
	o.Health.RaiseIf(held, secretsHeld)
	// A token of the copy's may have leaked like its other secrets.
	if archive.Restored(o.Dir.Path) || !archive.Begun(o.Dir.Path) || o.secrets.key.Load().Chosen.Token != o.Key.Chosen.Token {
		o.forgetOwnTokens()
	}
	if held {
		o.record.update(func(s *recordState) { s.SecretsHeld = true })
		o.makeOwnToken()
	}
}

// releaseSecrets ends the hold.
func (o *origin) releaseSecrets() error {
	if !o.hold.on.Load() {
		return nil
	}
	if err := o.keep.KeepSecrets(); err != nil && !o.hold.vouched { // an archive that is vouched for has nothing to record
		return err
	}
	o.record.update(func(s *recordState) { s.SecretsHeld = false })
	o.record.awaitWrite()
	o.hold.on.Store(false)
	o.Health.Clear(secretsHeld.Code)
	return nil
}

// confirmSecrets lets callers in as the peers answer. What those know is put in force first.
func (o *origin) confirmSecrets(ctx context.Context, answered func()) error {
	asking, cancel := context.WithTimeout(ctx, askPeersFor)
	defer cancel()
	for asking.Err() == nil && !o.hasHeardPeers() {
		wait.For(asking, answerPoll)
	}
	context.AfterFunc(asking, answered) // the next step may hang with the disk
	o.applyAnswers()
	answered()
	for o.hold.on.Load() && wait.For(ctx, releasePoll) {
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
	by, other := o.keep.InformedBy(), o.director.Decisions().Get(holdKey(o.cfg.Backup == nil)).Value
	if by.Other && other == heldThoughVouched { // the archive may have taken that origin's word in place of the keepers'
		return false
	}
	return by.Other && other == "" || by.Keepers && !o.hold.vouched
}

// holdKey has a value while the origin that it names holds its secrets.
func holdKey(backup bool) decision.Key { return decision.KeyOf("hold", strconv.FormatBool(backup)) }

// The values of holdKey say whether that origin's archive still waits for its keepers.
const heldAndWaiting, heldThoughVouched = "waiting", "vouched"

// tellOfHold keeps this origin's holdKey up to date.
func (o *origin) tellOfHold() {
	set, key, value := o.director.Decisions(), holdKey(o.cfg.Backup != nil), heldAndWaiting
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
	informed := o.peersHaveConfirmed()
	o.director.CatchUp()
	if informed {
		o.releaseSecrets() // if this fails, the next call tries again
	}
}

// isLocal reports whether a caller is on this computer, given its host and port.
func isLocal(from string) bool {
	caller, _ := netip.ParseAddrPort(from)
	return caller.Addr().Unmap().IsLoopback()
}

// barsRemote reports whether callers on other computers are shut out. Just after the start it waits, and the secrets may change meanwhile.
func (h *secretHold) barsRemote() bool {
	<-h.asked
	return h.on.Load()
}

// bars is ingest.Config.Bars.
func (h *secretHold) bars(from string) bool { return !isLocal(from) && h.barsRemote() }

// proxyHeaders show that a web server on this computer has passed a request on for somebody else.
var proxyHeaders = []string{"Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"}

// guard admits a request to the controls.
func (o *origin) guard(r *http.Request) *httpapi.Refusal {
	proxied := slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header.Get(name) != "" })
	local := isLocal(r.RemoteAddr) && !proxied
	isShared := func() bool { return httpapi.TokenGuard(o.secrets.current().Token)(r) == nil }
	token := httpapi.TokenOf(r)
	// A token from the disk waits until the peers have been asked, and may have been replaced by then.
	barred := !local && (isShared() || o.isOwnToken(token) && token != o.hold.printed) && o.hold.barsRemote()
	if !barred && (isShared() || o.isOwnToken(token)) {
		return nil
	}
	return httpapi.NoToken
}

// routeVouching adds the controls by which the operator answers for what no peer can.
func (o *origin) routeVouching() {
	httpapi.Control(o.Web, "keep-secrets", func(struct{}) error {
		o.hold.keptByOperator.Store(o.hold.on.Load())
		return o.releaseSecrets()
	})
	httpapi.Control(o.Web, "vouch", func(struct{}) error { return o.keep.Vouch() })
}
