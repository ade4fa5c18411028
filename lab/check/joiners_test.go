package check

import (
	"slices"
	"testing"

	"umbra/lab/netmodel"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// joinerCase is a full origin, a viewer of it that loses chunks 20 to 39, and a joiner.
type joinerCase struct {
	admittedAt, joinerMbps, downloadMbps float64
	viewer, origin                       netmodel.Access
	roomy                                bool
	also                                 func(run)
}

func (c joinerCase) play() *report.Report {
	r := newRun()
	r.scenario.CheckJoiners = true
	r.Connect(OriginHost, OriginHost, Connection{Access: c.origin})
	viewer := r.watcher(19)
	r.Connect(1, 1, Connection{Access: c.viewer, DownloadMbps: c.downloadMbps})
	r.attach(viewer, 0, 0)
	r.state(viewer, 27, stateBehind)
	r.state(viewer, 41.5, stateLive)
	r.outage(viewer)
	for i := 0; i < 4 && !c.roomy; i++ {
		r.attach(r.watcher(58), 0, 0)
	}
	joiner := r.start(c.admittedAt-1, c.joinerMbps)
	r.attach(joiner, c.admittedAt, 0)
	r.state(joiner, c.admittedAt, stateLive)
	r.play(joiner, int(c.admittedAt), 58, 1.5)
	if c.also != nil {
		c.also(r)
	}
	return r.finish()
}

func TestALossIsBlamedOnAJoinerOnlyWithEvidence(t *testing.T) {
	const viewer = 1
	fault := func(r run) { r.Fault(report.Fault{AtS: 20}, []ProcID{0}) }
	faultElsewhere := func(r run) { r.Fault(report.Fault{AtS: 20}, []ProcID{r.watcher(58)}) }
	// departure has a relay leave at 20 s. Its child goes to a new parent, if there is one.
	departure := func(r run, child, newParent ProcID) {
		relay := r.watcher(19)
		r.attach(child, 0, relay)
		r.attach(child, 20.3, newParent)
		r.Stop(at(20), relay)
	}
	departureElsewhere := func(r run) { departure(r, r.watcher(58), NoProc) }
	// underRelay moves the viewer and the joiner to a relay with one safe slot.
	underRelay := func(lag float64) func(run) {
		return func(r run) {
			joiner, relay := ProcID(len(r.procs)-1), r.start(0, 2.5)
			r.state(relay, 0, stateLive)
			r.play(relay, 0, 58, lag)
			r.procs[viewer].parents[0].parent, r.procs[joiner].parents[0].parent = relay, relay
			departureElsewhere(r)
		}
	}
	for _, test := range []struct {
		name   string
		blamed bool
		change func(*joinerCase)
	}{
		{"the parent has just taken a joiner", true, func(*joinerCase) {}},
		{"a strong joiner is no excuse for that", true, func(c *joinerCase) { c.joinerMbps = 2 }},
		{"the joiner came long before", false, func(c *joinerCase) { c.admittedAt = 4 }},
		{"a fault came after the joiner", false, func(c *joinerCase) { c.also = fault }},
		{"a fault hit somebody else", true, func(c *joinerCase) { c.also = faultElsewhere }},
		{"a relay left elsewhere", true, func(c *joinerCase) { c.also = departureElsewhere }},
		{"its orphan came to the viewer's parent", false, func(c *joinerCase) { c.also = func(r run) { departure(r, r.watcher(58), 0) } }},
		{"the viewer's own parent left", false, func(c *joinerCase) { c.also = func(r run) { departure(r, viewer, 0) } }},
		{"a relay left, and the viewer can hardly catch up", false, func(c *joinerCase) { c.also, c.downloadMbps = departureElsewhere, 1.1 }},
		{"a relay left, and the viewer's parent was prompt", true, func(c *joinerCase) { c.also = underRelay(1.5) }},
		{"a relay left, and the viewer's parent was late", false, func(c *joinerCase) { c.also = underRelay(6) }},
		{"there is room to spare", false, func(c *joinerCase) { c.roomy = true }},
		{"the viewer's downlink is too narrow", false, func(c *joinerCase) { c.downloadMbps = 0.9 }},
		{"the viewer's uplink is throttled", false, func(c *joinerCase) { c.also = func(r run) { r.Throttle(at(2), 1, 0.01) } }},
		{"after a fault, a joiner is served first", true, func(c *joinerCase) { c.also, c.admittedAt = fault, 30 }},
		{"that joiner brings room", false, func(c *joinerCase) { c.also, c.admittedAt, c.joinerMbps = fault, 30, 2 }},
		{"that joiner came after the loss", false, func(c *joinerCase) { c.also, c.admittedAt = fault, 41 }},
		{"its place is in another family", false, func(c *joinerCase) { c.also, c.admittedAt, c.viewer.Family = fault, 30, netmodel.IPv6 }},
		{"its place is behind a NAT that the viewer cannot pass", false, func(c *joinerCase) {
			c.also, c.admittedAt, c.viewer.NAT, c.origin.NAT = fault, 30, netmodel.SymmetricNAT, netmodel.ConeNAT
		}},
	} {
		c := joinerCase{admittedAt: 18, joinerMbps: 0.5, downloadMbps: 50}
		test.change(&c)
		got := c.play().Violations
		if blamed := len(got) == 1 && got[0].Kind == LostToJoiner && got[0].Process == 1; blamed != test.blamed || !blamed && len(got) > 0 {
			t.Errorf("%s: got %v", test.name, got)
		}
	}
}

func TestPhonesSlotsDoNotExcuseALossToAJoiner(t *testing.T) {
	for name, c := range map[string]struct {
		relay  Connection
		blamed bool
	}{
		"programs bring room": {Connection{}, false},
		"phones bring room":   {Connection{Kind: scenario.Phone, WiFi: scenario.WiFiTold}, true},
	} {
		r := joinerCase{admittedAt: 18, joinerMbps: 0.5, downloadMbps: 50, also: func(r run) {
			for range 3 {
				r.viewerOn(c.relay, 50, true)
			}
		}}.play()
		if blamed := slices.ContainsFunc(r.Violations, func(v report.Violation) bool { return v.Kind == LostToJoiner }); blamed != c.blamed {
			t.Errorf("%s: the violations are %v", name, r.Violations)
		}
	}
}
