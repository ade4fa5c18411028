package forward

import (
	"crypto/tls"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/base/unit"
)

func shortPacket(size int) string { return string(append([]byte{quicShort}, make([]byte, size-1)...)) }

func crowdHost(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 1, byte(i >> 8), byte(i)}), 9000)
}

// lostBeside returns how many datagrams of a peer's stream and of a keeper's acks are lost at a door, while a crowd sends ten budgets.
// The origin gives each of the crowd's datagrams the answer. The stream has a keyframe of 100 kB each second.
func lostBeside(t *testing.T, w *world, peer netip.AddrPort, stream unit.Rate, crowd int, answer string) (ofStream, ofAcks int) {
	t.Helper()
	const length, tick = 5 * time.Second, 10 * time.Millisecond
	o, s, full := w.origins[0], w.servers[0], shortPacket(1200)
	passes := func(from netip.AddrPort, data, answer string) bool {
		o.got = nil
		if w.knock(s, from, data); len(o.got) == 0 {
			return false
		}
		w.send(o, from, answer)
		return true
	}
	passes(peer, shortPacket(100), shortPacket(30))
	passes(keeper, shortPacket(100), shortPacket(30))
	o.bytes = 0
	for passed, flooded, owed := time.Duration(0), 0, 0; passed < length; passed += tick {
		for range (10 * testBudget).Bytes(tick) / len(full) {
			flooded++
			passes(crowdHost(flooded%crowd), full, answer)
		}
		if owed += stream.Bytes(tick); stream > 0 && passed%time.Second == time.Second/2 {
			owed += 100_000
		}
		for ; owed >= len(full); owed -= len(full) {
			if !passes(peer, full, shortPacket(30)) {
				ofStream++
			}
		}
		if !passes(keeper, shortPacket(100), shortPacket(30)) && passed > time.Second { // by then the heavy hosts are known
			ofAcks++
		}
		w.run(tick)
	}
	if most := testBudget.Bytes(length + 2*burst); o.bytes > most {
		t.Errorf("the origin has got %d bytes of at most %d", o.bytes, most)
	}
	return ofStream, ofAcks
}

var sender = netip.MustParseAddrPort("198.51.100.30:5000")

func TestASenderKeepsItsShareBesideAnyNumberOfOtherConnections(t *testing.T) {
	for _, crowd := range []int{1, 5, 40, 4000} {
		w := newWorld(1, rightPass)
		w.origins[0].AddSender(sender)
		if lost, _ := lostBeside(t, w, sender, 1500*unit.Kbps, crowd, shortPacket(30)); lost > 0 {
			t.Errorf("beside %d connections, the sender has lost %d datagrams", crowd, lost)
		}
	}
}

func TestASenderThatCatchesUpLeavesRoomForAcks(t *testing.T) {
	w := newWorld(1, rightPass)
	w.origins[0].AddSender(sender)
	if _, lost := lostBeside(t, w, sender, 2*testBudget, 1, shortPacket(30)); lost > 0 {
		t.Errorf("%d acks are lost", lost)
	}
}

func TestAPeerIsASenderWhileAnyOfItsConnectionsLasts(t *testing.T) {
	w := newWorld(1, rightPass)
	o := w.origins[0]
	o.AddSender(sender)
	o.AddSender(sender)
	for _, left := range []int{1, 0} {
		o.RemoveSender(sender)
		w.run(establishedFor)
		if lost, _ := lostBeside(t, w, sender, 1500*unit.Kbps, 5, shortPacket(30)); (lost == 0) != (left > 0) {
			t.Errorf("with %d connections left, it has lost %d datagrams", left, lost)
		}
	}
}

// The reset is a real one, so that a release of quic-go that makes them differently is noticed.
func TestJunkThatDrawsAStatelessResetIsNoConnection(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	transport := &quic.Transport{Conn: conn, StatelessResetKey: new(quic.StatelessResetKey)}
	defer transport.Close()
	if _, err := transport.Listen(new(tls.Config), nil); err != nil {
		t.Fatal(err)
	}
	stranger, err := net.Dial("udp", conn.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	stranger.SetDeadline(time.Now().Add(time.Minute))
	stranger.Write([]byte(shortPacket(1200)))
	reset := make([]byte, maxPayload)
	size, err := stranger.Read(reset)
	if err != nil {
		t.Fatal(err)
	}
	if _, lost := lostBeside(t, newWorld(1, rightPass), sender, 0, 4000, string(reset[:size])); lost > 0 {
		t.Errorf("%d acks are lost", lost)
	}
}
