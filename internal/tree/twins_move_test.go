package tree_test

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

// belowSlowRelay is a viewer that gets a relay's datagrams 600 ms late. If leave is set, it takes the place of the next heartbeat.
type belowSlowRelay struct {
	tree.Node
	relay *machine
	held  []delivery
	leave *wire.Leave
}

func (v *belowSlowRelay) Receive(now unit.Instant, p *wire.Packet) {
	if p.Addr != v.relay.addrs[0] {
		v.Node.Receive(now, p)
		return
	}
	if _, beat := p.Msg.(*wire.Heartbeat); beat && v.leave != nil {
		p.Msg, v.leave = v.leave, nil
	}
	v.held = append(v.held, delivery{due: now.Add(600 * time.Millisecond), datagram: *p})
}

func (v *belowSlowRelay) Advance(now unit.Instant) unit.Instant {
	for ; len(v.held) > 0 && v.held[0].due <= now; v.held = v.held[1:] {
		v.Node.Receive(now, &v.held[0].datagram)
	}
	return v.Node.Advance(now)
}

// The viewer's relay has the first origin's run, and asks it to move. The only other place is at the backup, which has a later run.
func TestAPlannedMoveIntoALaterRunLosesNoSecond(t *testing.T) {
	t.Parallel()
	for into := time.Duration(0); into < time.Second; into += 200 * time.Millisecond {
		w := newTwins(t)
		farSide := append(w.watch(2), w.backup.machine)
		relay, s := w.add(hasIPv4, 6*streamRate), &screen{machine: w.add(hasIPv4, leafUpload)}
		relay.config.Origins, s.config.Origins = w.link(), w.link()
		relay.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: relay.config}, relay), w, relay}
		viewer := &belowSlowRelay{Node: tree.NewViewer(w.now, tree.ViewerConfig{Config: s.config}, s), relay: relay}
		s.Node = cuttable{viewer, w, s.machine}
		w.run(4 * time.Second)

		inReach := []*machine{relay}
		w.parted = func(a, b *machine) bool {
			if a == s.machine {
				return !slices.Contains(inReach, b)
			}
			return b != s.machine && slices.Contains(farSide, a) != slices.Contains(farSide, b)
		}
		w.run(8*time.Second + into)
		if s.Parent() != relay.config.Self || w.backup.node.Acting() == nil {
			t.Fatalf("the viewer is under %v, and the backup's takeovers are %v", s.Parent(), w.backup.causes)
		}
		inReach = append(inReach, w.backup.machine)
		place := wire.Contact{ID: w.backup.config.Self}
		place.Addr = w.backup.addrs[0]
		viewer.leave = &wire.Leave{Offers: []wire.Offer{{Contact: place, Free: 1}}}
		w.run(8 * time.Second)
		if s.Parent() != w.backup.config.Self || s.skipped() > 0 {
			t.Errorf("%v into a chunk: the viewer is under %v, and has played %v", into, s.Parent(), s.seconds)
		}
	}
}
