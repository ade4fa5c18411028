package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

const siteRTTHelp = "add round trips between sites, each as `SITE:SITE=80ms`"

// parseSites takes each machine's site and the values of --site-rtt, and checks the scenario's places against them.
func parseSites(s *scenario.Scenario, of, roundTrips []string) (netmodel.Sites, error) {
	sites := netmodel.Sites{RTT: map[[2]string]time.Duration{}}
	for _, name := range of {
		sites.Of = append(sites.Of, strings.TrimSpace(name))
	}
	for _, text := range roundTrips {
		pair, length, _ := strings.Cut(strings.TrimSpace(text), "=")
		a, b, _ := strings.Cut(pair, ":")
		roundTrip, err := time.ParseDuration(length)
		if err != nil || roundTrip < 0 || a == b || !slices.Contains(sites.Of, a) || !slices.Contains(sites.Of, b) {
			return sites, fmt.Errorf("--site-rtt: want SITE:SITE=80ms with two sites of --machines, and got %q", text)
		}
		sites.RTT[[2]string{a, b}] = roundTrip
	}
	for _, f := range s.Faults {
		switch kind := f.Who.Kind(); {
		case kind == scenario.WhoSite && !slices.Contains(sites.Of, f.Who.Site()),
			kind == scenario.WhoMachine && f.Who.Machine() >= sites.Machines():
			return sites, fmt.Errorf("cannot play %q: --machines has no such %s", f.Who, kind)
		}
	}
	return sites, nil
}
