package rpc

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/bounded"
	"umbra/internal/base/task"
)

// Some routers let in every port of the addresses that a keeper has written to, and nothing else. Such a keeper has written
// to all that could test it, so it passes for open. A client therefore has a peer that both can reach ask it to write first.
//
// Writing spoils the only test of such a router that there is. So a keeper that has had no verdict first has the client knock.
// If a knock arrives, the keeper is proven. If none does, and the client gets in as soon as the keeper has written, the router filters.
var (
	// Introduce asks a keeper or the origin to have the keeper at an address write to the caller.
	Introduce = Method[Introduction, KnockFirst]{90, smallMessage, smallMessage, 16, shortTimeout, 0}
	// Greet is what that peer then asks of the keeper, with the caller's address.
	Greet = Method[Introduction, KnockFirst]{91, smallMessage, smallMessage, 16, shortTimeout, 0}
	// ReportShutOut is a station's word that it got in only once the keeper had written to it.
	ReportShutOut = Method[catalogue.Grant, None]{94, smallMessage, smallMessage, 4, shortTimeout, 0}
	// AskProven asks a keeper whether it is proven now. Its record may not have spread yet.
	AskProven = Method[None, bool]{95, smallMessage, smallMessage, 16, shortTimeout, 0}
)

// Introduction names the other end. Knocked says that the client has done what KnockFirst asked.
type Introduction struct {
	_       struct{} `cbor:",toarray"`
	Addr    netip.AddrPort
	Knocked bool
}

// KnockFirst says that the keeper has not written yet.
type KnockFirst bool

// A client knocks with so many datagrams, and waits for knockPause after each.
const knocks, knockPause = 6, 40 * time.Millisecond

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
			task.Go(e.life, func() { e.beIntroduced(by, to, dial) })
		}
	}
}

// beIntroduced ignores failures, since the dial shows whether it has worked.
func (e *Endpoint) beIntroduced(by, to Contact, dial *pooledConn) {
	began := e.Env.Now()
	if knock, _ := Introduce.Call(e.life, e, by, Introduction{Addr: to.Addr}); !knock {
		return
	}
	took, sent := e.Env.Now().Sub(began), true
	for range knocks {
		sent = e.Punch(to.Addr) == nil && sent
		if _, ended := task.RecvBy(e.life, dial.ready, e.Env.Now().Add(knockPause)); ended || e.life.Err() != nil {
			return
		}
	}
	judged := make(chan struct{})
	defer close(judged)
	isFirst := dial.judged.CompareAndSwap(nil, &judged)
	// The first dial may get in seconds later, because a split has healed. Only a filter lets one in as soon as the keeper has written.
	ctx, cancel := task.WithTimeout(e.life, 3*took+promptSlack)
	defer cancel()
	if _, err := Introduce.Call(e.life, e, by, Introduction{Addr: to.Addr, Knocked: true}); err != nil || !sent || !isFirst || ctx.Err() != nil {
		return
	}
	if conn, err := e.Socket.Dial(ctx, e.self, to); err == nil {
		conn.Close()
		e.mu.Lock()
		defer e.mu.Unlock()
		e.shutOut = bounded.Push(e.shutOut, to.Addr, maxShutOut)
	}
}

// promptSlack allows for busy computers in the second introduction and the handshake after it.
const promptSlack = 500 * time.Millisecond

// maxShutOut is how many keepers' addresses WasShutOut remembers.
const maxShutOut = 64

// awaitVerdict is for a dial that has succeeded. After it, WasShutOut is up to date.
func (e *Endpoint) awaitVerdict(dial *pooledConn) {
	if judged := dial.judged.Load(); judged != nil {
		task.Recv(e.life, *judged)
	}
}

// WasShutOut reports whether a keeper has left this end's knocks unanswered, and has let it in just after an introduction.
func (e *Endpoint) WasShutOut(keeper netip.AddrPort) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Contains(e.shutOut, keeper)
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
