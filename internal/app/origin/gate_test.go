package origin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
)

// gatedOrigin has only what its guard needs. It has just started, on a disk with the tokens "shared" and "earlier".
func gatedOrigin() *origin {
	o := &origin{record: &record{changed: make(chan struct{}, 1)}}
	o.secrets.key.Store(&datadir.Key{Secrets: secrets{Token: "shared"}})
	o.record.state.OwnTokens = []ownToken{{SHA256: sha256Of("earlier")}, {SHA256: sha256Of("printed")}}
	o.hold.printed.Store("printed")
	o.hold.asked, o.hold.answered = latch()
	return o
}

func requestWith(ctx context.Context, token string) *http.Request {
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/source", nil)
	r.Header.Set("Authorization", "Bearer "+token)
	return r
}

// The model: the disk's tokens work just if somebody has answered since the last leap of the clock.
func TestTheDisksTokensWorkOnlyAfterAnAnswerInEveryOrderOfEvents(t *testing.T) {
	const kinds, length = 4, 5
	for order := range 1 << (2 * length) {
		o, answered := gatedOrigin(), false
		o.hold.answered() // so nobody waits
		for step := range length {
			event := gateEvent(order >> (2 * step) % kinds)
			o.hold.move(event)
			answered = event == operatorAnswered || event == peersAnswered || answered && event != clockLeapt
			for token, want := range map[string]bool{"shared": answered, "earlier": answered, "printed": true, "wrong": false} {
				if works := o.guard(requestWith(t.Context(), token)) == nil; works != want {
					t.Fatalf("in order %d, after step %d, the %s token works: %v", order, step, token, works)
				}
			}
		}
	}
}

func TestACallerIsJudgedWhenItsWaitIsOver(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(o *origin, leave func())
		want      *httpapi.Refusal
	}{
		"it stays":  {func(*origin, func()) {}, nil},
		"it leaves": {func(_ *origin, leave func()) { leave() }, httpapi.Abandoned},
		"its token is replaced": {func(o *origin, _ func()) {
			o.secrets.key.Store(&datadir.Key{Secrets: secrets{Token: "newer"}})
		}, httpapi.NoToken},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				o := gatedOrigin()
				ctx, leave := context.WithCancel(t.Context())
				defer leave()
				time.AfterFunc(time.Second, func() { c.meanwhile(o, leave) })
				time.AfterFunc(2*time.Second, func() { o.hold.move(peersAnswered) })
				if got := o.guard(requestWith(ctx, "shared")); got != c.want {
					t.Errorf("got %v, want %v", got, c.want)
				}
			})
		})
	}
}
