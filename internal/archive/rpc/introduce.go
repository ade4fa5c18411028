package rpc

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/task"
)

// Some routers let in every port of the addresses that a keeper has written to, and nothing else. Such a keeper has written
// to all that could test it, so it passes for open. A client therefore has a peer that both can reach ask it to write first.
var (
	// Introduce asks a keeper or the origin to have the keeper at an address write to the caller.
	Introduce = Method[netip.AddrPort, None]{90, smallMessage, smallMessage, 16, shortTimeout, 0}
	// Greet is what that peer then asks of the keeper, with the caller's address.
	Greet = Method[netip.AddrPort, None]{91, smallMessage, smallMessage, 16, shortTimeout, 0}
)

// A dial that is still unanswered after each of these waits asks for an introduction. QUIC repeats
// its first packet after 0.6, 1.4 and 3 s, so each has the time to take effect.
var introduceAfter = [...]time.Duration{500 * time.Millisecond, 1500 * time.Millisecond}

// introducers are asked at once, in case one does not know the keeper.
const introducers = 2

// seekIntroduction runs beside a dial. It uses only connections that are open, so it starts no other dial.
func (e *Endpoint) seekIntroduction(to Contact, dial *pooledConn) {
	for _, wait := range introduceAfter {
		if _, ended := task.RecvBy(e.life, dial.ready, e.Env.Now().Add(wait)); ended || e.life.Err() != nil {
			return
		}
		for _, by := range e.lastConnected(introducers) {
			task.Go(e.life, func() { Introduce.Call(e.life, e, by, to.Addr) }) // the dial shows whether it worked
		}
	}
}

// lastConnected returns up to so many of the peers to which a connection is open, the newest first.
func (e *Endpoint) lastConnected(count int) (peers []Contact) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for peer, links := range e.pool {
		if links[0].open.Load() {
			peers = append(peers, peer)
		}
	}
	slices.SortFunc(peers, func(a, b Contact) int { return cmp.Compare(e.pool[b][0].number, e.pool[a][0].number) })
	return peers[:min(len(peers), count)]
}

// Punch sends one byte that means nothing, so that this end's router lets the address in.
func (e *Endpoint) Punch(to netip.AddrPort) error {
	socket, real := e.Socket.(QUIC)
	if !real || !e.Allowed(to) {
		return ErrRefused
	}
	_, err := socket.Transport.WriteTo([]byte{0}, net.UDPAddrFromAddrPort(to))
	return err
}
