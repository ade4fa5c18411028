package httpapi

import (
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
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

// TokenGuard admits whoever shows the token.
func TokenGuard(token string) Guard {
	return func(r *http.Request) *Refusal {
		words := strings.Fields(r.Header.Get("Authorization"))
		if len(words) != 2 || !strings.EqualFold(words[0], "Bearer") ||
			subtle.ConstantTimeCompare([]byte(words[1]), []byte(token)) != 1 {
			return &Refusal{http.StatusUnauthorized, "this needs the origin's token, as 'Authorization: Bearer TOKEN'"}
		}
		return nil
	}
}

var crossOrigin = http.NewCrossOriginProtection()

// OwnerGuard admits programs on this machine and this peer's own page in a
// browser on this machine. Each of its three checks stops a different caller.
func OwnerGuard(r *http.Request) *Refusal {
	if client, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !client.Addr().IsLoopback() {
		return &Refusal{http.StatusForbidden, "settings can be changed only on the computer that runs umbra"}
	}
	// A page whose own name has been pointed at 127.0.0.1 passes for same-origin
	// in the browser, but still sends that name.
	host := (&url.URL{Host: r.Host}).Hostname()
	if ip, _ := netip.ParseAddr(host); !ip.IsLoopback() && !strings.EqualFold(host, "localhost") {
		return &Refusal{http.StatusForbidden, "to change settings, open this page as localhost or 127.0.0.1"}
	}
	if crossOrigin.Check(r) != nil {
		return &Refusal{http.StatusForbidden, "another web page may not change umbra's settings"}
	}
	return nil
}

// ConsoleURL is the origin's page with the token in the fragment, which a browser never sends or logs.
func ConsoleURL(base, token string) string { return base + "/#token=" + token }
