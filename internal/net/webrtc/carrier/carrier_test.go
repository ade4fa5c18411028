package carrier

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

var (
	program = netip.MustParseAddrPort("192.0.2.1:7400")
	other   = netip.MustParseAddrPort("192.0.2.2:7400")
	home    = netip.MustParseAddrPort("203.0.113.9:5000")
)

// rig is a carrier over a browser that only writes down what it is asked.
type rig struct {
	*Carrier
	t    *testing.T
	now  time.Time
	last ID
	log  []string
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, now: time.Unix(1e9, 0)}
	r.Carrier = Over(diary{r}, func() time.Time { return r.now }, func(batch []datagram.Datagram) { r.note("got from %v", batch[0].Remote) })
	r.OnAbilities(true, true, false)
	r.rtpWorks, r.probedAt = true, r.now
	return r
}

func (r *rig) note(format string, args ...any) { r.log = append(r.log, fmt.Sprintf(format, args...)) }

// expect checks all that has happened since the last call.
func (r *rig) expect(want ...string) {
	r.t.Helper()
	r.Flush()
	if got, want := strings.Join(r.log, "; "), strings.Join(want, "; "); got != want {
		r.t.Fatalf("got  %s\nwant %s", got, want)
	}
	r.log = nil
}

func (r *rig) OnDatagram(id ID, data []byte) {
	r.OnDatagrams(append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(nil, uint32(id)), uint16(len(data))), data...))
}

func (r *rig) wait(d time.Duration) { r.now = r.now.Add(d) }

func (r *rig) ask(to netip.AddrPort, nonce uint64) { r.sendPlain(to, &wire.Ask{Nonce: nonce}) }

var sealedDatagram = []byte{0x20, 1, 2, 3}

// connected returns a rig with an open link to program, whose ID is 1.
func connected(t *testing.T) *rig {
	r := newRig(t)
	r.ask(program, 1)
	r.OnOpen(1)
	r.OnDatagram(1, sealedDatagram)
	r.Flush()
	r.OnDatagram(1, sealedDatagram)
	r.log = nil
	return r
}

type diary struct{ *rig }

func (d diary) start(format string, args ...any) ID {
	d.last++
	d.note("%d: %s", d.last, fmt.Sprintf(format, args...))
	return d.last
}

func (d diary) Dial(to Program, _ netip.AddrPort) ID {
	switch {
	case to.TCP:
		return d.start("dial %v over TCP", to.Addr)
	case to.Via.IsValid():
		return d.start("dial %v via %v", to.Addr, to.Via)
	}
	return d.start("dial %v", to.Addr)
}
func (d diary) Offer([]netip.AddrPort) ID                  { return d.start("offer") }
func (d diary) Answer(_, peer netip.AddrPort, _ []byte) ID { return d.start("answer %v", peer) }
func (d diary) Meet(id ID, peer netip.AddrPort, _ []byte)  { d.note("%d: meet %v", id, peer) }
func (d diary) Prepare(_ netip.AddrPort, offer string) ID  { return d.start("prepare for %q", offer) }
func (d diary) Approach(id ID, to Neighbour)               { d.note("%d: approach %v", id, to.Addrs) }
func (d diary) Probe(stun []netip.AddrPort)                { d.note("probe %v", stun) }
func (d diary) Close(id ID)                                { d.note("%d: close", id) }
func (d diary) StopRTP()                                   { d.note("stop RTP") }
func (d diary) Send(batch []byte) {
	for len(batch) > 0 {
		id, end := binary.BigEndian.Uint32(batch), frameHeader+int(binary.BigEndian.Uint16(batch[4:]))
		what := fmt.Sprint(end-frameHeader, " bytes")
		var p wire.Packet
		if p.Decode(batch[frameHeader:end]) == nil {
			what = strings.TrimPrefix(fmt.Sprintf("%T", p.Msg), "*wire.")
		}
		if m, ok := p.Msg.(*wire.Ask); ok {
			what += fmt.Sprint(" ", m.Nonce)
		}
		d.note("%d: %s", id, what)
		batch = batch[end:]
	}
}

func TestOnlyTheNewestQuestionWaitsForTheLink(t *testing.T) {
	r := newRig(t)
	r.ask(program, 1)
	r.ask(program, 2)
	r.expect("1: dial 192.0.2.1:7400")
	r.OnOpen(1)
	r.OnDatagram(1, sealedDatagram)
	r.expect("1: Ask 2", "got from 192.0.2.1:7400")
}

func TestOnlyALinkThatHasNotOpenedIsAbandoned(t *testing.T) {
	r := connected(t)
	r.ask(other, 2)
	r.Abandon(program)
	r.Abandon(other)
	r.expect("2: dial 192.0.2.2:7400", "2: close")
}

func TestIdleLinkClosesAndALaneDoesNotReopenIt(t *testing.T) {
	r := connected(t)
	r.wait(idleTimeout + 1)
	r.expect("1: close")
	r.send(program, sealedDatagram)
	r.expect()
}

func TestSilentProgramIsDialledAnewOnlyForAQuestion(t *testing.T) {
	r := connected(t)
	r.send(program, sealedDatagram)
	r.expect("1: 4 bytes")
	r.wait(staleAfter)
	r.send(program, sealedDatagram) // the program may only be paused
	r.expect("1: 4 bytes")
	r.ask(program, 5) // or it may have restarted, and lost the keys
	r.expect("1: close", "2: dial 192.0.2.1:7400")
}

func TestTCPIsTriedAfterAWaitAndUDPTakesOver(t *testing.T) {
	r := newRig(t)
	r.ask(program, 1)
	r.wait(tcpAfter)
	r.expect("1: dial 192.0.2.1:7400", "2: dial 192.0.2.1:7400 over TCP")
	r.OnOpen(2)
	if r.expect("2: Ask 1"); !r.Traits().OverTCP || r.CanRelay() {
		t.Error("it should be a leaf on TCP")
	}
	r.ask(other, 2)
	r.expect("3: dial 192.0.2.2:7400", "4: dial 192.0.2.2:7400 over TCP")
	r.OnOpen(3)
	if r.expect("4: close", "2: close", "1: close", "3: Ask 2"); r.Traits().OverTCP || !r.CanRelay() {
		t.Error("it should be back on UDP")
	}
}

func TestDeadProgramIsNoReasonForTCPWhileUDPWorks(t *testing.T) {
	r := connected(t)
	r.ask(other, 1)
	r.wait(2 * tcpAfter)
	r.expect("2: dial 192.0.2.2:7400")
}

func TestAMoveToANetworkWithoutUDPIsFollowedByTCP(t *testing.T) {
	r := connected(t)
	r.send(program, sealedDatagram)
	r.expect("1: 4 bytes")
	r.wait(staleAfter)
	r.ask(program, 5)
	r.wait(tcpAfter)
	r.expect("1: close", "2: dial 192.0.2.1:7400", "3: dial 192.0.2.1:7400 over TCP")
}

func TestRTPThatBringsNothingIsGivenUp(t *testing.T) {
	r := newRig(t)
	r.rtpWorks = false
	r.ask(program, 1)
	r.OnOpen(1)
	for range maxPings - 1 {
		r.wait(pingEvery)
		r.Flush()
	}
	r.log = nil
	r.wait(pingEvery)
	if r.expect("stop RTP", "1: close"); !r.Traits().ChannelOnly || r.CanRelay() {
		t.Error("it should be a leaf on the data channel")
	}
}

func TestBrowserIsDialledThroughItsIntroducer(t *testing.T) {
	r := newRig(t)
	peer := &wire.Contact{ID: identity.ID{Name: 7}, Features: wire.Browser, Way: wire.Way{Addr: home, Reach: wire.Cone, Via: program}}
	r.Connect(peer, 9)
	r.sendPlain(home, &wire.Dial{})
	r.expect("1: dial 192.0.2.1:7400", "2: offer")
	r.OnPrepared(2, wire.Session{Port: 4000})
	r.OnOpen(1)
	r.expect("1: Introduce")
	r.Connect(peer, 9) // it was lost
	r.expect("1: Introduce")
	r.Signalled(home, &wire.Session{Port: 6000})
	r.Signalled(home, &wire.Session{Port: 6000})
	r.Connect(peer, 9)
	r.expect("2: meet 203.0.113.9:6000")
	r.OnOpen(2)
	r.OnDatagram(2, sealedDatagram)
	r.expect("2: 256 bytes", "2: Dial", "got from 203.0.113.9:5000")
}

func TestKnockIsAnsweredAgainWithTheSameConnection(t *testing.T) {
	r := connected(t)
	knock := &wire.Knock{Addr: home, Session: &wire.Session{Port: 4000}}
	r.Knocked(program, knock)
	r.OnPrepared(2, wire.Session{Port: 6000})
	r.Knocked(program, knock)
	r.expect("2: answer 203.0.113.9:4000", "1: Signal", "1: Signal")
}

func TestFloodOfKnocksOpensFewConnections(t *testing.T) {
	r := connected(t)
	for port := range uint16(1000) {
		r.Knocked(program, &wire.Knock{Addr: home, Session: &wire.Session{Port: 1 + port}})
	}
	if r.last != 1+maxOpening {
		t.Errorf("%d connections", r.last)
	}
}

func TestNATIsProbedOnceTwoHostsAreKnown(t *testing.T) {
	r := newRig(t)
	r.probedAt = time.Time{}
	r.Mention(netip.AddrPortFrom(program.Addr(), 1))
	r.Mention(program)
	r.expect()
	r.Mention(other)
	r.expect("probe [192.0.2.1:7400 192.0.2.2:7400]")
	r.wait(time.Minute)
	if r.OnProbed(2); !r.Traits().Symmetric {
		t.Error("two ports should mean a symmetric NAT")
	}
	r.expect()
}
