package director

import (
	"strings"
	"testing"

	"umbra/lab/check"
)

const households = `crowd = [{ count = 8, arrive_s = [0, 5], upload = [{ share = 1, mbps = [2, 20] }], unreachable = 0.5, per_line = 2, per_address = 4 }]
`

func TestArrivalsAndReplacementsFillLinesAndAddresses(t *testing.T) {
	hosts := play(t, households+"churn = { per_min = 3, replace = true }").hosts
	onLine, atAddress := map[check.HostID]int{}, map[check.HostID]int{}
	for _, h := range hosts[1:] {
		onLine[h.Line]++
		atAddress[h.Address]++
		first := hosts[h.Line]
		if h.UploadMbps != first.UploadMbps || h.Quality != first.Quality || h.NAT != first.NAT || h.Address != first.Address || h.FirstOnLine() != first.FirstOnLine() {
			t.Errorf("%+v is on the line of %+v", h, first)
		}
	}
	if n := len(hosts) - 1; n < 16 || len(onLine) != (n+1)/2 || len(atAddress) != (n+3)/4 {
		t.Errorf("%d hosts are on %d lines and at %d addresses", n, len(onLine), len(atAddress))
	}
}

func TestFaultsHitEachLineAndAddressOnce(t *testing.T) {
	for fault, want := range map[string]int{`"throttle", mbps = 1`: 4, `"readdress"`: 2, `"mute"`: 8} {
		if got := play(t, households+`fault = [{ at_s = 10, who = "random", share = 1, do = `+fault+` }]`).lines; len(got) != want {
			t.Errorf("%s: want %d acts, got %s", fault, want, strings.Join(got, "; "))
		}
	}
}
