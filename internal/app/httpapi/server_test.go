package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"umbra/internal/app/peer"
	"umbra/internal/base/health"
	"umbra/internal/tree"
)

// testServer has one control, /control/set, which counts its uses.
func testServer(guard Guard) (s *Server, uses *int) {
	uses = new(int)
	s = New(nil, guard, func() Status {
		status := StatusOf(peer.Status{Status: tree.Status{State: "live", Depth: 3, Children: make([]tree.ChildStatus, 2)}})
		status.Archive = map[string]any{"keeper": map[string]any{"disk_full": true}}
		status.Warnings = []health.Warning{{Code: "disk-full", Severity: health.Degraded}}
		return status
	})
	Control(s, "set", func(body struct{ Value int }) error {
		if body.Value < 0 {
			return errors.New("too small")
		}
		*uses++
		return nil
	})
	return s, uses
}

func ask(s *Server, method, url, from, body string, headers ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, url, strings.NewReader(body))
	r.RemoteAddr = from
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	return w
}

// No address or header stands in for the token, because a proxy on the same computer can send them all.
func TestOwnerGuard(t *testing.T) {
	const local, lan, owner = "127.0.0.1:5000", "192.168.1.9:5000", "Authorization: Bearer secret"
	for _, c := range []struct {
		name, from, host string
		headers          []string
		admitted         bool
	}{
		{"the owner's program", local, "127.0.0.1:80", []string{owner}, true},
		{"the owner on another computer", lan, "192.168.1.2:80", []string{owner}, true},
		{"a visitor through a proxy", local, "127.0.0.1:80", nil, false},
		{"a visitor's page through a proxy", local, "LocalHost:80", []string{"Sec-Fetch-Site: same-origin"}, false},
		{"a visitor through a tunnel on IPv6", "[::1]:5000", "[::1]:80", []string{"Origin: http://[::1]:80"}, false},
		{"a wrong token", local, "127.0.0.1:80", []string{owner + "s"}, false},
		{"another site", local, "127.0.0.1:80", []string{"Sec-Fetch-Site: cross-site"}, false},
		{"another local port", local, "localhost:80", []string{"Sec-Fetch-Site: same-site"}, false},
		{"another site, old browser", local, "127.0.0.1:80", []string{"Origin: http://example.org"}, false},
		{"a sandboxed frame", local, "127.0.0.1:80", []string{"Origin: null"}, false},
		{"a rebound name", local, "example.org:80", []string{"Sec-Fetch-Site: same-origin"}, false},
		{"a name that starts like loopback", local, "127.0.0.1.example.org", nil, false},
		{"a screen on the LAN", lan, "192.168.1.2:80", []string{"Sec-Fetch-Site: same-origin"}, false},
		{"a LAN host that claims to be local", lan, "localhost", []string{"X-Forwarded-For: 127.0.0.1"}, false},
	} {
		s, uses := testServer(OwnerGuard("secret"))
		w := ask(s, "POST", "http://"+c.host+"/control/set", c.from, `{"value":1}`, c.headers...)
		if (*uses == 1) != c.admitted || (w.Code == http.StatusForbidden) == c.admitted {
			t.Errorf("%s: status %d, %d uses", c.name, w.Code, *uses)
		}
		body := ask(s, "GET", "http://"+c.host+"/status", c.from, "", c.headers...).Body.String()
		if strings.Contains(body, `"can_control":true`) != c.admitted {
			t.Errorf("%s: %s", c.name, body)
		}
	}
	s, uses := testServer(OwnerGuard("secret"))
	if ask(s, "GET", "http://localhost/control/set", local, "", owner); *uses != 0 {
		t.Error("a GET changed a setting")
	}
}

func TestTokenGuard(t *testing.T) {
	for header, admitted := range map[string]bool{
		"Bearer secret": true, "bearer  secret ": true,
		"": false, "Bearer": false, "Bearer secre": false, "Bearer secrets": false, "Basic secret": false, "secret": false,
	} {
		s, uses := testServer(TokenGuard("secret"))
		w := ask(s, "POST", "/control/set", "127.0.0.1:1", "", "Authorization: "+header)
		if (*uses == 1) != admitted || (w.Code == http.StatusUnauthorized) == admitted {
			t.Errorf("%q: status %d, %d uses", header, w.Code, *uses)
		}
	}
}

func TestBadControlBodiesChangeNothing(t *testing.T) {
	s, uses := testServer(OwnerGuard("secret"))
	for _, body := range []string{"{", `{"valu":1}`, `{"value":"1"}`, `{"value":-1}`, strings.Repeat(" ", maxControlBytes) + "{}"} {
		if w := ask(s, "POST", "http://localhost/control/set", "127.0.0.1:1", body, "Authorization: Bearer secret"); w.Code != http.StatusBadRequest || *uses != 0 {
			t.Errorf("%.20q: status %d, %d uses", body, w.Code, *uses)
		}
	}
}

func TestMetricsFollowStatus(t *testing.T) {
	s, _ := testServer(OwnerGuard("secret"))
	body := ask(s, "GET", "/metrics", "", "").Body.String()
	for _, line := range []string{
		"umbra_depth 3\n", "umbra_children 2\n", `umbra_state{state="live"} 1`, "umbra_counters_gaps 0\n",
		"umbra_archive_keeper_disk_full 1\n", "go_goroutines ", "umbra_warnings 1\n", `umbra_warnings_active{code="disk-full",severity="degraded"} 1`,
	} {
		if !strings.Contains(body, "\n"+line) {
			t.Errorf("no %q in:\n%s", line, body)
		}
	}
}
