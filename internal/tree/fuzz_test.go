package tree_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

// brawl is a small broadcast in which the network is the enemy. It holds the
// lanes' keys, so what it makes of a packet arrives as if the sender had meant it.
type brawl struct {
	t       *testing.T
	rng     *rand.Rand
	now     unit.Instant
	nodes   []*brawler
	flying  []flight
	hostile bool
	seen    []wire.Packet // as delivered, for use against other lanes
}

type flight struct {
	at     unit.Instant
	to     *brawler
	packet wire.Packet
}

type brawler struct {
	*brawl
	tree.Node
	id      identity.ID
	addr    netip.AddrPort
	wake    unit.Instant
	covered uint64 // the newest number played or reported missing
	sent    int    // packets since it was last called
}

const (
	brawlers   = 6
	brawlRate  = 200 * unit.Kbps
	brawlDelay = 15 * time.Millisecond
)

func brawlChunk(seq uint64) []byte { return bytes.Repeat([]byte{byte(seq)}, 20_000) }

func newBrawl(t *testing.T, seed uint64) *brawl {
	b := &brawl{t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: 1e18}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for i := range brawlers {
		n := &brawler{brawl: b, id: identity.ID{Name: identity.Name(i + 1)}, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(i + 1)}), 7000)}
		b.nodes = append(b.nodes, n)
		cfg := tree.Config{
			Self: n.id, Seed: [32]byte{byte(i)}, Origins: []netip.AddrPort{b.nodes[0].addr},
			Verifier: chunk.NewVerifier(key.Public().(ed25519.PublicKey)),
		}
		if i == 0 {
			cfg.Upload = 4 * brawlRate
			n.Node = tree.NewOrigin(b.now, tree.OriginConfig{Config: cfg, Key: key, Rate: brawlRate, Began: b.now, Reserve: func(uint64) {}}, n)
		} else {
			n.Node = tree.NewViewer(b.now, tree.ViewerConfig{Config: cfg}, n)
		}
	}
	return b
}

func (n *brawler) Send(p *wire.Packet) {
	if n.sent++; n.sent > 2000 {
		n.t.Fatalf("node %v floods: %+v", n.id, p.Msg)
	}
	if !wire.Public.Allows(p.Addr) {
		n.t.Fatalf("node %v was led to send a %T to %v", n.id, p.Msg, p.Addr)
	}
	to := slices.IndexFunc(n.nodes, func(other *brawler) bool { return other.addr == p.Addr })
	for i := range p.Datagrams() {
		one := p.Cut(i, 1)
		if one.Size() > one.FullSize() {
			n.t.Fatalf("node %v sent a %T of %d bytes", n.id, p.Msg, one.Size())
		}
		if one.RoundTrip() != nil {
			n.t.Fatalf("node %v sent a %T that does not decode", n.id, p.Msg)
		}
		if one.Addr, one.Peer = n.addr, n.id; to >= 0 {
			n.carry(n.nodes[to], one)
		}
	}
}

func (n *brawler) Forget(wire.ConnID)  {}
func (n *brawler) State(playout.State) {}

func (n *brawler) Gap(from, to uint64) {
	if from != n.covered+1 || to < from {
		n.t.Fatalf("node %v reported the gap %d to %d after %d", n.id, from, to, n.covered)
	}
	n.covered = to
}

func (n *brawler) Play(c *chunk.Chunk) {
	if n.covered != 0 && c.Seq != n.covered+1 || !bytes.Equal(c.Bytes(), brawlChunk(c.Seq)) {
		n.t.Fatalf("node %v played %d after %d, or other bytes than the origin's", n.id, c.Seq, n.covered)
	}
	n.covered = c.Seq
}

func (b *brawl) carry(to *brawler, p wire.Packet) {
	b.flying = append(b.flying, flight{b.now.Add(brawlDelay), to, p})
	if p.Msg != nil && len(b.seen) < 5000 {
		b.seen = append(b.seen, p)
	}
	if !b.hostile || b.rng.IntN(4) > 0 {
		return
	}
	// Another message under this one's lane and number, or this one, with some fields changed.
	if other := b.seen[b.rng.IntN(len(b.seen))]; b.rng.IntN(3) == 0 && other.Sealed() == p.Sealed() {
		p.Msg = other.Msg
	}
	if forged, ok := b.spoil(p); ok {
		b.flying[len(b.flying)-1].packet = forged
	}
}

// spoil changes some of a packet's fields, and returns it as it would then decode.
func (b *brawl) spoil(p wire.Packet) (forged wire.Packet, ok bool) {
	p.Local, p.Remote = p.Remote, p.Local
	if forged = p; forged.RoundTrip() != nil { // for a copy that shares nothing
		return forged, false
	}
	fields := []reflect.Value{reflect.ValueOf(&forged.Sent).Elem()}
	if forged.Msg != nil {
		fields = leaves(fields, reflect.ValueOf(forged.Msg))
	} else {
		fields = leaves(fields, reflect.ValueOf(&forged.Data))
	}
	for range b.rng.IntN(4) {
		b.change(fields[b.rng.IntN(len(fields))])
	}
	if forged.Local, forged.Remote = p.Local, p.Remote; forged.RoundTrip() != nil {
		return forged, false
	}
	forged.Addr, forged.Peer = p.Addr, p.Peer
	return forged, true
}

// leaves lists all that can be changed in a value. Of a run of bytes it takes the first.
func leaves(list []reflect.Value, v reflect.Value) []reflect.Value {
	if v.CanSet() {
		list = append(list, v)
	}
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			list = leaves(list, v.Elem())
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				list = leaves(list, value)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && (i == 0 || v.Type().Elem().Size() > 1); i++ {
			list = leaves(list, v.Index(i))
		}
	}
	return list
}

var lures = []string{"127.0.0.1:53", "192.168.1.1:80", "[::1]:53", "224.0.0.1:5", "203.0.113.1:0", "203.0.113.2:7000", "[2001:db8::1]:7000"}

func (b *brawl) change(v reflect.Value) {
	var old uint64
	if v.CanInt() {
		old = uint64(v.Int())
	} else if v.CanUint() {
		old = v.Uint()
	}
	number := []uint64{0, 1, old - 1, old + 1, old + 1<<32, 1<<63 - 1, 1<<64 - 1, b.rng.Uint64N(8), b.rng.Uint64N(300), b.rng.Uint64()}[b.rng.IntN(10)]
	switch {
	case v.Type() == reflect.TypeFor[netip.AddrPort]():
		v.Set(reflect.ValueOf(netip.MustParseAddrPort(lures[b.rng.IntN(len(lures))])))
	case v.CanInt():
		v.SetInt(int64(number))
	case v.CanUint():
		v.SetUint(number)
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.Slice && v.Len() > 0 && number%2 == 0:
		for range 6 {
			v.Set(reflect.AppendSlice(v, v))
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), int(number%4), 4))
	case v.Kind() == reflect.Pointer && v.IsNil():
		v.Set(reflect.New(v.Type().Elem()))
	default:
		v.SetZero()
	}
}

// run plays whole seconds of the stream, in steps of 5 ms.
func (b *brawl) run(seconds int) {
	origin := b.nodes[0]
	slicer := origin.Node.(*tree.Origin).Slicer
	for range seconds {
		source := brawlChunk(origin.covered + 1)
		slicer.BeginChunk(b.now, true)
		for step := range 200 {
			b.now = b.now.Add(5 * time.Millisecond)
			slicer.Write(b.now, source[step*100:][:100])
			origin.wake = b.now
			for ; len(b.flying) > 0 && b.flying[0].at <= b.now; b.flying = b.flying[1:] {
				f := b.flying[0]
				f.to.sent, f.to.wake = 0, b.now
				f.to.Receive(b.now, &f.packet)
			}
			for _, n := range b.nodes {
				for spins := 0; n.wake <= b.now; spins++ {
					if n.sent, n.wake = 0, n.Advance(b.now); spins > 100 {
						b.t.Fatalf("node %v spins: %+v", n.id, n.Status(b.now))
					}
				}
			}
		}
		slicer.EndChunk(b.now)
	}
}

// FuzzHostilePeers holds that no message makes a node panic, spin, flood, play
// what it should not or send where it must not, and that none does lasting harm.
func FuzzHostilePeers(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, calm uint8) {
		b := newBrawl(t, seed)
		b.run(1 + int(calm%4))
		b.hostile = true
		b.run(15)
		b.hostile = false
		b.run(30)
		for _, n := range b.nodes[1:] {
			if s := n.Status(b.now); s.State != playout.Live {
				t.Errorf("30 s later, node %v is still %+v", n.id, s)
			}
		}
	})
}
