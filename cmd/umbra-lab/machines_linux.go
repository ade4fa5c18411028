package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"

	"umbra/lab/fabric"
	"umbra/lab/part"
	"umbra/lab/run"
	"umbra/lab/scenario"
)

const (
	secretVariable = "UMBRA_LAB_SECRET"
	leastSecret    = 12
)

func sharedSecret() (string, error) {
	secret := strings.TrimSpace(os.Getenv(secretVariable))
	if len(secret) < leastSecret {
		return "", fmt.Errorf("set %s to the same %d or more characters on every machine", secretVariable, leastSecret)
	}
	return secret, nil
}

// parseMachines fills in the machines' sites and the distances between them,
// and returns the machines' addresses.
func (r *runFlags) parseMachines(s *scenario.Scenario, config *run.Config) (addresses []string, err error) {
	if len(r.machines) > fabric.MaxMachines {
		return nil, fmt.Errorf("--machines: a run can span %d at most", fabric.MaxMachines)
	}
	var sites []string
	for _, text := range r.machines {
		site, address, named := strings.Cut(strings.TrimSpace(text), "=")
		if !named {
			site, address = "", site
		}
		if _, _, err := net.SplitHostPort(address); err != nil || slices.Contains(addresses, address) {
			return nil, fmt.Errorf("--machines: want each as [SITE=]HOST:PORT, once, and got %q", text)
		}
		sites, addresses = append(sites, site), append(addresses, address)
		config.Machines = append(config.Machines, run.Machine{})
	}
	config.Sites, err = parseSites(s, sites, r.siteRTT)
	return addresses, err
}

func dialMachines(ctx context.Context, addresses []string, machines []run.Machine) error {
	secret, err := sharedSecret()
	if err != nil {
		return err
	}
	errs := make([]error, len(addresses))
	var dialling sync.WaitGroup
	for i, address := range addresses {
		dialling.Go(func() { machines[i].Conn, machines[i].Addr, errs[i] = part.Dial(ctx, address, secret) })
	}
	dialling.Wait()
	return errors.Join(errs...)
}
