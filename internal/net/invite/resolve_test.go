package invite

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// A reply is what a name server says for one family, and how long it takes. No address is a timeout.
type reply struct {
	after time.Duration
	ip    string
}

func fakeResolver(replies map[string]reply) *resolver {
	return newResolver(func(_ context.Context, network, host string) ([]netip.Addr, error) {
		r, known := replies[network+" "+host]
		if time.Sleep(r.after); r.ip == "" {
			return nil, &net.DNSError{Name: host, Err: "no answer", IsNotFound: !known, IsTimeout: known}
		}
		return []netip.Addr{netip.MustParseAddr(r.ip)}, nil
	})
}

func TestSlowAndPartialAnswersAreUsed(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		replies      map[string]reply
		took         time.Duration
		first, later string
	}{
		"a dead first server":  {map[string]reply{"ip4 a": {15 * s, "192.0.2.1"}}, 15 * s, "[192.0.2.1:1]", "[192.0.2.1:1]"},
		"no answer for IPv6":   {map[string]reply{"ip4 a": {0, "192.0.2.1"}, "ip6 a": {after: 20 * s}}, stragglersFor, "[192.0.2.1:1]", "[192.0.2.1:1]"},
		"no answer for IPv4":   {map[string]reply{"ip4 a": {after: 20 * s}, "ip6 a": {0, "2001:db8::1"}}, stragglersFor, "[[2001:db8::1]:1]", "[[2001:db8::1]:1]"},
		"one slow name of two": {map[string]reply{"ip4 a": {9 * s, "192.0.2.1"}, "ip4 b": {0, "192.0.2.2"}}, stragglersFor, "[192.0.2.2:2]", "[192.0.2.1:1 192.0.2.2:2]"},
		"a filter":             {map[string]reply{"ip4 a": {0, "0.0.0.0"}, "ip6 a": {0, "::"}}, 0, "[]", "[]"},
		"no such name":         {nil, 0, "[]", "[]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, began, addresses := fakeResolver(c.replies), time.Now(), []Address{{"a", 1}, {"b", 2}}
			first, err := r.resolve(t.Context(), addresses)
			if took := time.Since(began); fmt.Sprint(first) != c.first || took != c.took || (err == nil) != (len(first) > 0) {
				t.Errorf("%s: got %v, %v after %v", name, first, err, took)
			}
			time.Sleep(time.Minute)
			if later, _ := r.resolve(t.Context(), addresses); fmt.Sprint(later) != c.later {
				t.Errorf("%s: a later call got %v", name, later)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAnAddressOutlastsAnOutageButNotItsRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies := map[string]reply{}
		r := fakeResolver(replies)
		for _, step := range []struct {
			change func()
			want   string
		}{
			{func() { replies["ip4 a"] = reply{ip: "127.0.0.1"} }, "[127.0.0.1:1]"},
			{func() { replies["ip4 a"] = reply{ip: "192.0.2.1"} }, "[192.0.2.1:1]"},
			{func() { replies["ip4 a"] = reply{} }, "[192.0.2.1:1]"},
			{func() { clear(replies) }, "[]"},
		} {
			step.change()
			if got, _ := r.resolve(t.Context(), []Address{{"a", 1}}); fmt.Sprint(got) != step.want {
				t.Errorf("got %v, want %s", got, step.want)
			}
			time.Sleep(freshFor)
		}
	})
}

func TestOnlyTheLinkItselfKeepsAPeerOnLoopback(t *testing.T) {
	for hosts, want := range map[[2]string]string{
		{"127.0.0.5", "::1"}: "127.0.0.1", {"::1", "::1"}: "::1", {"localhost", "a.localhost"}: "127.0.0.1",
		{"127.0.0.1", "example.org"}: "invalid IP", {"notlocalhost", "::1"}: "invalid IP", {"127.0.0.1", "192.0.2.1"}: "invalid IP",
	} {
		if got := (Link{Origins: []Address{{hosts[0], 1}}, Keepers: []Address{{hosts[1], 1}}}).Loopback(); got.String() != want {
			t.Errorf("%v: %v, want %s", hosts, got, want)
		}
	}
}
