package httpapi

import (
	"crypto/subtle"
	"net/http"
	"strings"
)

// Guard decides who may use the controls. It returns nil to admit a request.
type Guard func(*http.Request) *Refusal

// Refusal is a guard's answer to a request that it does not admit.
type Refusal struct {
	code   int
	reason string
}

func (r *Refusal) write(w http.ResponseWriter) {
	if r.code == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	// Closing spares the server from reading an endless body before it answers.
	w.Header().Set("Connection", "close")
	http.Error(w, r.reason, r.code)
}

// NoToken is an origin's answer to a request that lacks its token.
var NoToken = &Refusal{http.StatusUnauthorized, "this needs the origin's token, as 'Authorization: Bearer TOKEN'"}

// HeldToken is its answer while it cannot tell which of its tokens have been replaced.
var HeldToken = &Refusal{http.StatusUnauthorized, "until its earlier peers have answered, this origin takes only the token that it prints at this start"}

// Abandoned is the answer to a request whose sender has left while a guard kept it waiting.
var Abandoned = &Refusal{http.StatusGone, "nothing was done: this request had to wait, and its sender gave up meanwhile"}

// HasLeft reports whether the sender of a request is known to have hung up.
func HasLeft(r *http.Request) bool { return r.Context().Err() != nil || hasHungUp(connOf(r).socket) }

// TokenGuard admits whoever shows the origin's token.
func TokenGuard(token string) Guard { return requireToken(token, NoToken) }

// OwnerGuard admits whoever shows a viewer's or keeper's token. Where a request comes from proves
// nothing: a web server or a tunnel on the same computer passes strangers' requests on from loopback.
func OwnerGuard(token string) Guard {
	return requireToken(token, &Refusal{http.StatusForbidden,
		"only the owner may change settings: open the secret address that umbra printed, or send its token as 'Authorization: Bearer TOKEN'"})
}

func requireToken(token string, refusal *Refusal) Guard {
	return func(r *http.Request) *Refusal {
		if shown := TokenOf(r); shown == "" || subtle.ConstantTimeCompare([]byte(shown), []byte(token)) != 1 {
			return refusal
		}
		return nil
	}
}

// TokenOf returns the token that a request shows, or nothing.
func TokenOf(r *http.Request) string {
	words := strings.Fields(r.Header.Get("Authorization"))
	if len(words) != 2 || !strings.EqualFold(words[0], "Bearer") {
		return ""
	}
	return words[1]
}

// OwnerURL is a page's address with the token in the fragment, which a browser never sends or logs.
func OwnerURL(base, token string) string { return base + "/#token=" + token }
