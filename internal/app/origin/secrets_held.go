package origin

import (
	"crypto/rand"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"

	"umbra/internal/app/httpapi"
	"umbra/internal/archive"
	"umbra/internal/base/health"
)

// secretHold guards an origin that starts from its key alone, or from a copy. Its token and stream key may have leaked and been
// replaced since. So they work only from this computer, until the other origin, the keepers or the operator have confirmed them.
type secretHold struct {
	on atomic.Bool
	// ownToken is made for this run, so that the operator can reach the console meanwhile. It works for as long as standsFor is the token.
	ownToken, standsFor string
	informed            bool // as of the last applySecrets
}

var secretsHeld = health.Warning{
	Code: "secrets-held", Severity: health.Degraded,
	Text: "This origin started from a copy, so its token and stream key may have been replaced since. " +
		"Until it hears from the other origin or its keepers, it takes them only from this computer.",
	Advice: "If you have replaced neither since the copy was made, choose \"Keep the old stream key\" on the console. The token that was printed at this start works from anywhere.",
}

// holdOldSecrets must come before the archive opens, and before anybody can connect.
func (o *origin) holdOldSecrets() {
	if !o.FreshKey && archive.SecretsMayBeOld(o.Dir.Path) {
		o.hold.ownToken, o.hold.standsFor = rand.Text(), o.secrets.current().Token
		o.hold.on.Store(true)
		o.Health.Raise(secretsHeld)
	}
}

// releaseSecrets ends the hold.
func (o *origin) releaseSecrets() error {
	if !o.hold.on.Load() {
		return nil
	}
	if err := o.keep.KeepSecrets(); err != nil {
		return err
	}
	o.hold.on.Store(false)
	o.Health.Clear(secretsHeld.Code)
	return nil
}

// releaseOnceInformed ends the hold one round of applying decisions after the archive has heard enough. What it heard is in force by then.
func (o *origin) releaseOnceInformed() {
	if o.hold.informed {
		o.releaseSecrets() // if this fails, the next round tries again
	}
	o.hold.informed = o.hold.on.Load() && o.keep.Informed()
}

// bars reports whether the hold shuts out a caller, given its host and port.
func (h *secretHold) bars(from string) bool {
	caller, _ := netip.ParseAddrPort(from)
	return h.on.Load() && !caller.Addr().Unmap().IsLoopback()
}

// shownToken is the token to give the operator.
func (o *origin) shownToken() string {
	token := o.secrets.current().Token
	if token == o.hold.standsFor {
		return o.hold.ownToken
	}
	return token
}

// proxyHeaders show that a web server on this computer has passed a request on for somebody else.
var proxyHeaders = []string{"Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"}

// guard admits a request to the controls.
func (o *origin) guard(r *http.Request) *httpapi.Refusal {
	refusal := httpapi.TokenGuard(o.shownToken())(r)
	proxied := slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header.Get(name) != "" })
	if refusal == nil || o.hold.bars(r.RemoteAddr) || proxied && o.hold.on.Load() {
		return refusal
	}
	return httpapi.TokenGuard(o.secrets.current().Token)(r)
}

// routeVouching adds the controls by which the operator answers for what no peer can.
func (o *origin) routeVouching() {
	httpapi.Control(o.Web, "keep-secrets", func(struct{}) error { return o.releaseSecrets() })
	httpapi.Control(o.Web, "vouch", func(struct{}) error { return o.keep.Vouch() })
}
