package site

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"umbra/internal/net/invite"
	"umbra/internal/net/wire"
)

var errInsideAddress = errors.New("which the internet cannot reach")

// insideDomains are the endings of names that mean something only on one network.
var insideDomains = []string{"localhost", "local", "lan", "home", "internal", "localdomain", "home.arpa", "test"}

// resolveEach waits for every name, because the page keeps the answers for good. It returns what it has found even with an error.
func resolveEach(ctx context.Context, addresses []invite.Address) ([]netip.AddrPort, error) {
	answers, failures := make([][]netip.AddrPort, len(addresses)), make([]error, len(addresses))
	var lookups sync.WaitGroup
	for i := range addresses {
		lookups.Go(func() {
			if answers[i], failures[i] = invite.Resolve(ctx, addresses[i:i+1]); failures[i] == nil {
				failures[i] = checkAnswer(addresses[i], answers[i])
			}
		})
	}
	lookups.Wait()
	found := []netip.AddrPort{}
	for _, addr := range slices.Concat(answers...) {
		if !slices.Contains(found, addr) {
			found = append(found, addr)
		}
	}
	return found, errors.Join(failures...)
}

// checkAnswer refuses an inside address for a name of the internet. A server's own hosts file
// and a cloud's name server give such answers, and visitors would have got another.
func checkAnswer(asked invite.Address, answer []netip.AddrPort) error {
	if _, literal := asked.IP(); literal || isInsideName(asked.Host) {
		return nil
	}
	if i := slices.IndexFunc(answer, isInside); i >= 0 {
		return fmt.Errorf("on this computer %s gives %s, %w. Write the page on another computer, or replace the name in the link by the IP address that visitors must use",
			asked.Host, answer[i].Addr(), errInsideAddress)
	}
	return nil
}

func isInside(addr netip.AddrPort) bool { return wire.ScopeOf(addr.Addr()) != wire.Public }

func isInsideName(name string) bool {
	name = strings.TrimSuffix(strings.ToLower(name), ".")
	return !strings.Contains(name, ".") || slices.ContainsFunc(insideDomains, func(domain string) bool { return strings.HasSuffix(name, "."+domain) })
}
