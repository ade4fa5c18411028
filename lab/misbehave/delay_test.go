package misbehave

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

// chain is an origin, a rogue and a victim, in that order. Only neighbours reach each other.
type chain struct {
	now     unit.Instant
	members []*member
	post    []wire.Packet // on their way, with Addr the sender's
	to      []*member
}

type member struct {
	*chain
	index int
	node  tree.Node
	rogue *Rogue
	state playout.State
	// These count the chunks that it played while it said that it was live.
	fresh, stale int
}

func addrOf(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(1 + index)}), 7400)
}

func (m *member) id() identity.ID { return identity.ID{Name: identity.Name(1 + m.index)} }

func (m *member) Send(p *wire.Packet) {
	for _, other := range m.members {
		if p.Addr == addrOf(other.index) && (other.index == m.index+1 || other.index == m.index-1) {
			sent := *p
			sent.Addr, sent.Local, sent.Remote, sent.Peer = addrOf(m.index), p.Remote, p.Local, m.id()
			m.post, m.to = append(m.post, sent), append(m.to, other)
		}
	}
}

func (m *member) Forget(wire.ConnID)    {}
func (m *member) Gap(_, _ uint64)       {}
func (m *member) State(s playout.State) { m.state = s }

func (m *member) Play(c *chunk.Chunk) {
	if m.state == playout.Live && m.now.Sub(c.Time) > playout.MaxLag {
		m.stale++
	} else if m.state == playout.Live {
		m.fresh++
	}
}

// step delivers what was sent in the last step, and lets every node act.
func (c *chain) step() {
	post, to := c.post, c.to
	c.post, c.to = nil, nil
	for i, m := range to {
		if m.rogue == nil || !m.rogue.Receive(c.now, &post[i]) {
			m.node.Receive(c.now, &post[i])
		}
	}
	for _, m := range c.members {
		if m.node.Advance(c.now); m.rogue != nil {
			m.rogue.Advance(c.now)
		}
	}
}

// playChain returns the victim after a minute. It joins once the rogue has old video to show.
func playChain(on Switches) *member {
	const stream, step = 400 * unit.Kbps, 5 * time.Millisecond
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	c := &chain{now: start}
	add := func(upload unit.Rate) (*member, tree.Config) {
		m := &member{chain: c, index: len(c.members)}
		c.members = append(c.members, m)
		return m, tree.Config{
			Self: m.id(), Seed: [32]byte{byte(m.index)}, Origins: []netip.AddrPort{addrOf(0)},
			Verifier: chunk.NewVerifier(key.Public().(ed25519.PublicKey)), Upload: upload,
		}
	}
	root, config := add(stream.Times(1.6))
	origin := tree.NewOrigin(c.now, tree.OriginConfig{Config: config, Key: key, Rate: stream, Began: c.now, Reserve: func(uint64) {}}, root)
	root.node = origin
	middle, config := add(10 * unit.Mbps)
	middle.rogue = New(tree.ViewerConfig{Config: config}, middle)
	middle.rogue.Set(on)
	middle.node = tree.NewViewer(c.now, tree.ViewerConfig{Config: config}, middle.rogue)

	var victim *member
	for at := time.Duration(0); at < time.Minute; at += step {
		if c.now = start.Add(at); at%time.Second == 0 {
			origin.Slicer.BeginChunk(c.now, true)
		}
		if origin.Slicer.Write(c.now, make([]byte, stream.Bytes(step))); (at+step)%time.Second == 0 {
			origin.Slicer.EndChunk(c.now)
		}
		if at == 2*delayBy {
			victim, config = add(unit.Mbps)
			config.Entries = []netip.AddrPort{addrOf(1)}
			victim.node = tree.NewViewer(c.now, tree.ViewerConfig{Config: config}, victim)
		}
		c.step()
	}
	return victim
}

// The victim has no word of the time but the rogue's, and no stream but the rogue's.
func TestOldVideoWithAsOldAProofOfTheTimeIsNeverLive(t *testing.T) {
	if honest := playChain(Switches{}); honest.fresh < 30 || honest.stale > 0 {
		t.Fatalf("under an honest peer it played %d fresh and %d stale chunks as live", honest.fresh, honest.stale)
	}
	victim := playChain(Switches{Delay: true})
	if victim.stale > 0 || victim.state == playout.Live {
		t.Errorf("it played %d stale chunks as live, and is %s", victim.stale, victim.state)
	}
}
