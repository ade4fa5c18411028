package portmap

import (
	"net/netip"
	"testing"
	"time"
)

// await polls the router until its state meets a condition.
func (r *fakeRouter) await(t *testing.T, what string, met func(*routerState) bool) {
	t.Helper()
	for began, done := time.Now(), false; !done; time.Sleep(20 * time.Millisecond) {
		if r.with(func(s *routerState) { done = met(s) }); !done && time.Since(began) > patience {
			t.Fatal("waited in vain for ", what)
		}
	}
}

// eachRouter runs test against each of the named routers, which grant long leases.
func eachRouter(t *testing.T, routers map[string]func(*routerState), test func(*testing.T, *fakeRouter)) {
	t.Parallel()
	for name, setUp := range routers {
		t.Run(name, func(t *testing.T) {
			inHouse(t, func(t *testing.T, r *fakeRouter) {
				r.with(func(s *routerState) { s.longestLease = 3600; setUp(s) })
				test(t, r)
			})
		})
	}
}

var protocols = map[string]func(*routerState){
	"PCP":     func(s *routerState) { s.pcp = true },
	"NAT-PMP": func(s *routerState) { s.natPMP = true },
	"UPnP":    func(s *routerState) { s.uPnP = true },
}

func TestPCPRenewsWithinTheGrantedLease(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		r.with(protocols["PCP"])
		lifeCycle(t, r, time.Hour)
	})
}

func TestAMappingIsMadeAgainSoonAfterARestart(t *testing.T) {
	eachRouter(t, protocols, func(t *testing.T, r *fakeRouter) {
		startMapper(t, time.Hour).expect("203.0.113.7:7000")
		r.with(func(s *routerState) { clear(s.table); s.controlPath = "/moved" })
		r.await(t, "a new mapping", func(s *routerState) bool { return s.table[ourPort].to == us })
	})
}

func TestAFailedRenewalKeepsTheMapping(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		r.with(protocols["UPnP"])
		m := startMapper(t, 16*time.Second)
		m.expect("203.0.113.7:7000")
		r.with(func(s *routerState) {
			const actionFailed = 501
			s.refuse = func(soapAction) int { s.refuse = nil; return actionFailed }
		})
		r.await(t, "a renewal", func(s *routerState) bool { return s.additions > 1 })
		r.with(func(s *routerState) {
			if s.deletions > 0 || len(m.changes) > 0 {
				t.Errorf("%d deletions, and %d changes of address", s.deletions, len(m.changes))
			}
		})
	})
}

func TestUPnPRefusalsAreRetriedWithAChange(t *testing.T) {
	refusing := func(fault int, when func(*routerState, soapAction) bool) func(*routerState) {
		return func(s *routerState) {
			s.uPnP, s.refuse = true, func(a soapAction) int {
				if when(s, a) {
					return fault
				}
				return 0
			}
		}
	}
	samePort := func(_ *routerState, a soapAction) bool { return a.NewExternalPort == ourPort }
	leased := func(_ *routerState, a soapAction) bool { return a.NewLeaseDuration != 0 }
	// This router is short of our port once, and takes no other.
	onlySamePort := func(fault int) func(*routerState) {
		return func(s *routerState) {
			s.uPnP, s.refuse = true, func(soapAction) int {
				refusing(fault, func(s *routerState, a soapAction) bool { return !samePort(s, a) })(s)
				return 718
			}
		}
	}
	eachRouter(t, map[string]func(*routerState){
		"402": refusing(402, leased), "725": refusing(725, leased),
		"718": refusing(718, samePort), "728": refusing(728, samePort), "729": refusing(729, samePort),
		"724": onlySamePort(724), "727": onlySamePort(727),
		"718-for-our-own-mapping": func(s *routerState) {
			s.table[ourPort] = forwarding{us, 0}
			refusing(718, func(s *routerState, a soapAction) bool { return s.table[a.NewExternalPort].to != "" })(s)
		},
	}, func(t *testing.T, r *fakeRouter) {
		m := startMapper(t, time.Hour)
		port := receive(t, m.changes).Port()
		r.with(func(s *routerState) {
			if len(s.table) != 1 || s.table[port].to != us || s.searches > searchSends {
				t.Errorf("port %d was reported after %d searches, and the table is %v", port, s.searches, s.table)
			}
		})
		m.stop()
		r.expectTable(t, nil)
	})
}

func TestASpecialPurposeOutsideAddressIsNotReported(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		r.with(func(s *routerState) {
			s.pcp, s.natPMP, s.uPnP, s.outside = true, true, true, netip.MustParseAddr("192.0.0.2")
		})
		startMapper(t, time.Hour).expectRefusal()
		r.expectTable(t, nil)
	})
}
