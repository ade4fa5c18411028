package invariant

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

// relay is a peer that does whatever a test tells it to. It starts with an upload that feeds four children.
type relay struct {
	watch  Watch
	now    unit.Instant
	status tree.Status
	lanes  []wire.ConnID // of status.Children
	batch  wire.Permit
	short  wire.ReachClasses
	found  []string
}

func peer(lane wire.ConnID) identity.ID { return identity.ID{Name: identity.Name(lane)} }

func newRelay() *relay {
	r := &relay{watch: New(&tuning.Default), now: unit.Instant(time.Hour), batch: wire.Permit{Issued: 7, Code: 99}}
	r.status.Peer, r.status.Rate = peer(100), 2*unit.Mbps
	r.setUpload(10 * unit.Mbps)
	self := wire.Offer{Contact: wire.Contact{ID: r.status.Peer}, Free: 4, Permit: r.batch}
	r.send(100, &wire.Report{Summary: &wire.Summary{Self: self, Free: []wire.Offer{self}}})
	return r
}

func (r *relay) Status(unit.Instant) tree.Status { return r.status }

func (r *relay) setUpload(upload unit.Rate) {
	r.status.Upload, r.status.SafeSlots = upload, int(upload/r.status.Rate.Times(tuning.Default.SafeCost))
}

func (r *relay) receive(lane wire.ConnID, m wire.Message) {
	r.watch.Received(r.now, &wire.Packet{Local: lane, Msg: m})
}

// send ends a step with the given messages.
func (r *relay) send(lane wire.ConnID, messages ...wire.Message) {
	for _, m := range messages {
		r.watch.Sent(r.now, &wire.Packet{Local: lane, Msg: m, Data: wire.Data{Pos: chunk.FirstPos(1)}})
	}
	for _, b := range r.watch.Step(r.now, r) {
		r.found = append(r.found, b.Kind)
	}
}

// wait lets time pass, in which the children report.
func (r *relay) wait(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(100 * time.Millisecond) {
		for _, lane := range r.lanes {
			r.receive(lane, &wire.Report{Summary: &wire.Summary{}})
			r.send(lane)
		}
	}
}

// press tells a child in each round to search for another parent.
func (r *relay) press(lane wire.ConnID, d time.Duration) {
	for end := r.now.Add(d); r.now < end; {
		r.send(lane, &wire.Leave{Search: true})
		r.wait(tuning.SlowRound)
	}
}

// sendAway evicts a child, and reports the shortage.
func (r *relay) sendAway(lane wire.ConnID) {
	r.status.Counters.Shortages++
	r.send(lane, &wire.Leave{Urgent: true})
}

func (r *relay) grant(lane wire.ConnID, m wire.Attach, swap bool) {
	m.Self.ID, m.Rank.Size = peer(lane), max(1, m.Rank.Size)
	r.receive(lane, &m)
	r.lanes, r.status.Children = append(r.lanes, lane), append(r.status.Children, tree.ChildStatus{Peer: peer(lane), Size: int(m.Rank.Size)})
	r.send(lane, &wire.Reply{Swap: swap, Heartbeat: &wire.Heartbeat{Bulletin: &wire.SignedBulletin{Bulletin: wire.Bulletin{Short: r.short}}}})
}

func (r *relay) join(lane wire.ConnID, index uint16) {
	r.grant(lane, wire.Attach{Intent: wire.Join, Permit: permit.Single(r.batch, index)}, false)
}

// fill takes orphans on lanes 1 and up. Each has a subtree as large as its lane's number.
func (r *relay) fill(count wire.ConnID) {
	for lane := range count {
		r.grant(lane+1, wire.Attach{Intent: wire.Rescue, Rank: wire.Rank{Size: uint32(lane + 1)}}, false)
	}
	r.wait(time.Second)
}

func (r *relay) refuseNeed(answer wire.Answer) {
	r.receive(50, &wire.Attach{Intent: wire.Need})
	r.send(50, &wire.Reply{Answer: answer})
}

func (r *relay) lose(lane wire.ConnID) {
	i := slices.Index(r.lanes, lane)
	r.lanes, r.status.Children = slices.Delete(r.lanes, i, i+1), slices.Delete(r.status.Children, i, i+1)
}

// choose returns what a sound relay or a broken one does.
func choose[T any](broken bool, sound, wrong T) T {
	if broken {
		return wrong
	}
	return sound
}

// Each story is told twice, and differs only in the one thing that the broken relay does wrong.
var stories = []struct {
	name, kind string
	tell       func(r *relay, broken bool)
}{
	{"it takes a joiner that has no permit", NoPermit, func(r *relay, broken bool) {
		r.grant(1, wire.Attach{Permit: choose(broken, permit.Single(r.batch, 0), wire.Permit{})}, false)
	}},
	{"it honours another relay's permit", NoPermit, func(r *relay, broken bool) {
		given := wire.Permit{Issued: 9, Code: 5}
		r.send(0, &wire.Welcome{Offers: []wire.Offer{{Contact: wire.Contact{Way: wire.Way{Addr: choose(broken, netip.AddrPort{}, elsewhere)}}, Permit: given}}})
		r.grant(1, wire.Attach{Permit: given}, false)
	}},
	{"it honours a permit that went to a peer which is not its introducer", NoPermit, func(r *relay, broken bool) {
		batch := wire.Permit{Issued: 9, Code: 5}
		self := wire.Offer{Contact: wire.Contact{ID: r.status.Peer}, Free: 1, Permit: batch}
		r.send(60, &wire.Attach{Intent: choose(broken, wire.Rendezvous, wire.Standby), Self: self})
		r.grant(1, wire.Attach{Permit: permit.Single(batch, 0)}, false)
	}},
	{"it gives a child's place to a joiner that brings no room", NoPermit, func(r *relay, broken bool) {
		r.fill(4)
		r.grant(5, wire.Attach{Self: wire.Offer{Room: choose[uint16](broken, 2, 0)}}, true)
	}},
	{"it honours a permit twice", PermitReused, func(r *relay, broken bool) {
		r.join(1, 0)
		r.join(2, choose[uint16](broken, 1, 0))
	}},
	{"it honours an old permit", PermitExpired, func(r *relay, broken bool) {
		r.wait(tuning.PermitLife + choose(broken, 0, 100*time.Millisecond))
		r.join(1, 0)
	}},
	{"it takes a fifth child, and nobody gives way", Overbooked, func(r *relay, broken bool) {
		r.fill(4)
		r.grant(5, wire.Attach{Intent: wire.Climb}, !broken)
	}},
	{"it keeps all its children when its upload falls", Overbooked, func(r *relay, broken bool) {
		r.fill(4)
		if r.setUpload(7 * unit.Mbps); !broken {
			r.send(1, &wire.Leave{})
		}
		r.wait(2*lookEvery + 200*time.Millisecond)
	}},
	{"it gives a joiner the slot of a child that may not leave", JoinerOnTrial, func(r *relay, broken bool) {
		r.fill(4)
		if r.send(1, &wire.Leave{}); !broken {
			r.lose(1)
		}
		r.join(5, 0)
	}},
	{"it gives a joiner the last slot just after refusing a need", JoinerFirst, func(r *relay, broken bool) {
		r.fill(4)
		r.refuseNeed(wire.Full)
		r.lose(1)
		r.wait(choose(broken, tuning.NeedLasts, time.Second))
		r.join(5, 0)
	}},
	{"it takes a joiner without upload just after refusing a need, while room is short", JoinerFirst, func(r *relay, broken bool) {
		r.short = choose(broken, 0, wire.StrictIPv4.Set())
		r.refuseNeed(wire.Stale)
		r.join(1, 0)
	}},
	{"it does so on the strength of an answer that was for another peer", JoinerFirst, func(r *relay, broken bool) {
		r.short = wire.StrictIPv4.Set()
		r.refuseNeed(wire.Stale)
		ample := &wire.Stamp{Time: wire.SignedTime{Bulletin: wire.Bulletin{Time: r.now}}}
		if r.receive(60, ample); broken {
			r.send(61, ample)
		}
		r.join(1, 0)
	}},
	{"it refuses a need beside free slots", NeedRefused, func(r *relay, broken bool) {
		r.fill(choose[wire.ConnID](broken, 4, 2))
		r.refuseNeed(wire.Full)
	}},
	{"it sends a child away with its upload whole", SentAway, func(r *relay, broken bool) {
		r.fill(4)
		r.setUpload(choose(broken, 7*unit.Mbps, r.status.Upload))
		r.sendAway(1)
	}},
	{"it does so and names a place that the child has not taken yet", SentAway, func(r *relay, broken bool) {
		r.fill(4)
		r.status.Counters.Shortages++
		r.send(4, &wire.Leave{Urgent: broken, Offers: []wire.Offer{{}}})
	}},
	{"it reports no shortage when its upload has gone", SentAway, func(r *relay, broken bool) {
		r.fill(4)
		r.setUpload(7 * unit.Mbps)
		r.status.Counters.Shortages = choose(broken, 1, 0)
		r.send(1, &wire.Leave{Urgent: true})
	}},
	{"it sends a child away for an orphan before the child has searched", SentAway, func(r *relay, broken bool) {
		r.fill(4)
		r.press(1, time.Second)
		r.grant(5, wire.Attach{Intent: wire.Need, Rank: wire.Rank{Size: 9}}, false)
		r.press(1, choose(broken, tuning.MoveTime, time.Second))
		r.sendAway(1)
	}},
	{"it sends a child that has searched away for a climber", SentAway, func(r *relay, broken bool) {
		r.fill(4)
		r.grant(5, wire.Attach{Intent: choose(broken, wire.Need, wire.Climb), Rank: wire.Rank{Size: 9}}, true)
		r.press(1, tuning.MoveTime)
		r.sendAway(1)
	}},
	{"it sends its largest subtree away", WrongOrder, func(r *relay, broken bool) {
		r.fill(4)
		r.setUpload(7 * unit.Mbps)
		r.sendAway(choose[wire.ConnID](broken, 1, 4))
	}},
	{"it closes a child's lane, and is not quitting", CutOff, func(r *relay, broken bool) {
		if r.fill(1); !broken {
			r.watch.Quit()
		}
		r.lose(1)
		r.send(1, &wire.Bye{})
	}},
}

var elsewhere = netip.MustParseAddrPort("192.0.2.1:7000")

func TestABrokenRelayIsFoundAndASoundOneIsNot(t *testing.T) {
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			sound, broken := newRelay(), newRelay()
			if story.tell(sound, false); len(sound.found) > 0 {
				t.Errorf("the sound relay has %q", sound.found)
			}
			if story.tell(broken, true); !slices.Equal(broken.found, []string{story.kind}) {
				t.Errorf("the broken relay has %q, and should have %s", broken.found, story.kind)
			}
		})
	}
}
