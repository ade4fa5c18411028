package origin

// The gate is the one place that says whether what the disk brought may be used: the token, earlier printed tokens,
// the stream key, the servers' pass and a new --reopen. secrets_held.go moves it from state to state.

import (
	"context"
	"net/http"
	"sync/atomic"

	"umbra/internal/app/httpapi"
)

// A gateState says who has answered for the disk.
type gateState int32

const (
	// asking is the state after a start, while the peers have yet to answer.
	asking gateState = iota
	// held says that no peer has answered in time, and that the operator has been told.
	held
	// kept says that the operator has answered for the token and the stream key. Each telescope needs a word of its own.
	kept
	// confirmed says that the peers have answered, or that the broadcast is new.
	confirmed
)

// A gateEvent is what moves the gate.
type gateEvent int

const (
	nobodyAnswered gateEvent = iota
	operatorAnswered
	peersAnswered
	// clockLeapt stands for the signs of a snapshot with the computer's memory.
	clockLeapt
)

func (s gateState) isOpen() bool { return s == kept || s == confirmed }

// after returns the state to which an event leads.
func (s gateState) after(e gateEvent) gateState {
	switch {
	case e == peersAnswered:
		return confirmed
	case e == operatorAnswered && !s.isOpen():
		return kept
	case e == clockLeapt, e == nobodyAnswered && s == asking:
		return held
	}
	return s
}

// gate is safe for concurrent use, except that two calls of move must not overlap.
type gate struct {
	current atomic.Int32
	// asked is closed, by answered, once callers need wait no longer.
	asked    <-chan struct{}
	answered func()
}

func (g *gate) state() gateState { return gateState(g.current.Load()) }
func (g *gate) isOpen() bool     { return g.state().isOpen() }
func (g *gate) isShut() bool     { return !g.isOpen() }

func (g *gate) move(e gateEvent) {
	next := g.state().after(e)
	if g.current.Store(int32(next)); next.isOpen() {
		g.answered()
	}
}

// await keeps a caller waiting while the peers are asked, unless it leaves. It reports whether the caller has had to wait.
func (g *gate) await(ctx context.Context) (waited bool) {
	select {
	case <-g.asked:
		return false
	default:
	}
	select {
	case <-g.asked:
	case <-ctx.Done():
	}
	return true
}

// bars is ingest.Config.Bars.
func (g *gate) bars() bool {
	g.await(context.Background())
	return g.isShut()
}

// guard admits a request to the controls. One that has to wait is judged when its wait is over.
func (o *origin) guard(r *http.Request) *httpapi.Refusal {
	token := httpapi.TokenOf(r)
	if token == "" {
		return httpapi.NoToken
	}
	if o.hasValidToken(r) && !o.wasPrintedInHold(token) && o.hold.await(r.Context()) && httpapi.HasLeft(r) {
		return httpapi.Abandoned
	}
	// The gate is read first, since the peers' secrets are put in force before it opens.
	switch open := o.hold.isOpen(); {
	case o.hasValidToken(r) && (open || o.wasPrintedInHold(token)):
		return nil
	case open:
		return httpapi.NoToken
	}
	return httpapi.HeldToken
}

// hasValidToken reports whether a request has a token that is not known to have been replaced.
func (o *origin) hasValidToken(r *http.Request) bool {
	return httpapi.TokenGuard(o.secrets.current().Token)(r) == nil || o.isOwnToken(httpapi.TokenOf(r))
}
