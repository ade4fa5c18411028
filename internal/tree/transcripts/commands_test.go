package transcripts

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// commands are what a transcript can say. Rates are in Mbps, which is also multiples of the stream's rate.
// Any command takes these options, which choose what it prints:
//
//	show=(KIND,...)  events of these kinds, each distinct line once
//	of=(NAME,...)    only those about these hosts
//	sorted           in the order of the alphabet, where their order in time is chance
//	first=N          only the first N
//	limit=N          only whether there were more than N, repeats included
var commands = map[string]func(*network, command){
	"origin": (*network).startOrigin,
	"join":   (*network).join,
	"ask":    (*network).ask,
	"flood":  (*network).flood,
	"tree":   func(w *network, _ command) { w.printTree(w.hosts[0], "") },
	"status": (*network).printStatus,
	// run DURATION lets time pass.
	"run": func(w *network, c command) { w.run(c.parseDuration(c.subject())) },
	// trails NAME by=DURATION says whether the newest slice that the host has is older than that.
	"trails": func(w *network, c command) {
		by := c.duration("by", 0)
		w.print("%s trails the origin by %s %v", c.subject(), moreOrLess(w.trails(c.host()) > by), by)
	},
	// cut NAME drops all that the host sends or is sent.
	"cut": func(w *network, c command) {
		w.filters = append(w.filters, filter{from: c.host()}, filter{to: c.host()})
	},
	// drop [from=NAME] [to=NAME] [kind=MESSAGE] drops some datagrams.
	"drop": func(w *network, c command) {
		w.filters = append(w.filters, filter{c.named("from"), c.named("to"), c.text("kind")})
	},
	// heal ends every cut and drop.
	"heal": func(w *network, _ command) { w.filters = nil },
	// throttle NAME [up=RATE] [down=RATE] changes the host's line, and does not tell it.
	"throttle": func(_ *network, c command) {
		h := c.host()
		h.up.rate, h.down.rate = c.rate("up", h.up.rate), c.rate("down", h.down.rate)
	},
	// stall NAME for=DURATION makes the host's line hold all datagrams for that long. No time passes.
	"stall": func(w *network, c command) { c.host().stalledTill = w.now.Add(c.duration("for", 0)) },
	// limit NAME up=RATE sets the most that the user lets the viewer send.
	"limit": func(w *network, c command) { c.host().node.(*tree.Viewer).SetMaxUpload(w.now, c.rate("up", 0)) },
	// forge NAME makes the host corrupt the stream that it sends.
	"forge": func(_ *network, c command) { c.host().forges = true },
	// withhold NAME makes the host say that it has the stream, and send none of it. A second one ends that.
	"withhold": func(_ *network, c command) { c.host().withholds = !c.host().withholds },
	// tamper NAME with=LIE changes what the viewer is sent from now on. See guide.
	"tamper": func(_ *network, c command) { c.host().guide.lie = c.text("with") },
	// renumber NAME gives the host a new address, and does not tell it.
	"renumber": func(_ *network, c command) {
		h := c.host()
		h.addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, h.addr.Addr().As4()[3]}), port)
	},
	// archive NAME above=RATE says whether the node would let the archive send more than that now.
	"archive": func(w *network, c command) {
		w.print("%s leaves the archive %s %s Mbps", c.subject(), moreOrLess(c.host().node.SpareRate() > c.rate("above", 0)), c.text("above"))
	},
	// pause NAME stops the process, and its datagrams wait for resume NAME.
	"pause":  func(_ *network, c command) { c.host().paused = true },
	"resume": func(_ *network, c command) { c.host().paused = false },
	// wake NAME tells the viewer that its machine has slept.
	"wake": func(w *network, c command) { c.host().node.Woke(w.now) },
	"quit": func(w *network, c command) { c.host().node.Quit(w.now) },
	// promote lets advice to climb through. Until then the tree keeps the shape that it was given.
	"promote":     func(w *network, _ command) { w.promotion = true },
	"stop-source": func(w *network, _ command) { w.stopped = true },
	"end":         func(w *network, _ command) { w.hosts[0].node.(*tree.Origin).Slicer.End(w.now) },
}

// upload returns the rate that "upload=RATE" or "slots=N" gives.
func (c command) upload(otherwise unit.Rate) unit.Rate {
	if slots := c.number("slots", 0); slots > 0 {
		otherwise = streamRate.Times(tuning.Default.SlotCost*slots + 0.01)
	}
	return c.rate("upload", otherwise)
}

// startOrigin is "origin slots=N" or "origin upload=RATE". A second one restarts the origin, clock=DURATION sets its clock on or back,
// and rate=RATE declares another rate for the stream.
func (w *network) startOrigin(c command) {
	restarted := len(w.hosts) > 0
	if !restarted {
		w.addHost("origin")
	}
	h := w.hosts[0]
	h.config.Seed[2]++
	h.config.Upload = c.upload(0).Times(1 / (1 - tuning.OriginReserve))
	h.ahead = c.duration("clock", 0)
	h.node = tree.NewOrigin(h.now(), tree.OriginConfig{Config: h.config, Key: broadcastKey, Rate: c.rate("rate", streamRate), Began: start, Restarted: restarted, Reserve: func(uint64) {}}, h)
	h.program = h.node
	w.run(c.duration("wait", 1400*time.Millisecond))
}

// join is "join NAME". It starts a real viewer, or restarts it, and lets three seconds pass.
//
//	slots=N, upload=RATE  its declared upload; by default too little to relay
//	line=RATE             it declares nothing, and must measure this uplink
//	under, knows, skew    see guide, as for tamper=LIE; knows=nobody is allowed
//	entries               see guide
//	server                nobody watches there
//	via=NAME              its link names that entry peer
//	nat=KIND              see host
//	at=NAME               it shares that host's address
//	delay=DURATION        its line adds that much, each way
//	dead-address          the first of the origin's addresses in its link does not work
//	remembers             it knows which chunk it played last before it restarted
//	wait=DURATION         the time to let pass
func (w *network) join(c command) {
	h := c.hostOrNew()
	h.config.Seed[2]++
	h.config.Upload, h.nat = c.upload(streamRate/2), c.text("nat")
	h.delay = c.duration("delay", 0)
	if c.has("line") {
		h.config.Upload, h.up.rate = 0, c.rate("line", 0)
	}
	if other := c.named("at"); other != nil {
		h.addr = netip.AddrPortFrom(other.addr.Addr(), port+uint16(len(w.hosts)))
	}
	if c.has("dead-address") {
		h.config.Origins = slices.Insert(h.config.Origins, 0, stranger)
	}
	h.guide = guide{lie: c.text("tamper"), under: c.named("under"), skew: c.duration("skew", 0), entries: c.has("entries")}
	if entry := c.named("via"); entry != nil {
		h.config.Entries = []netip.AddrPort{entry.addr}
	}
	if c.has("knows") {
		h.guide.knows = []*host{}
	}
	for _, name := range c.list("knows") {
		if name != "nobody" {
			h.guide.knows = append(h.guide.knows, c.lookUp(name))
		}
	}
	if !c.has("remembers") {
		h.played = 0
	}
	h.node = tree.NewViewer(w.now, tree.ViewerConfig{Config: h.config, Keeper: c.has("server"), Played: h.played}, h)
	h.program, h.wake = h.node, w.now
	w.run(c.duration("wait", 3*time.Second))
	if under := h.guide.under; under != nil && h.parent != under.id && !c.has("wait") {
		w.print("%s is not under %s", h.name, under.name)
	}
}

// ask is "ask NAME to=NAME for=INTENT". It starts a scripted peer, or restarts it, and lets 300 ms pass.
//
//	size=N, slots=N, age=DURATION  its rank; by default that of a leaf that has just joined
//	counted                        it also adds that many people to the census
//	widest=N                       the most children that it says a peer below it has
//	free=N                         the slots that it offers; by default none
//	behind=DURATION                the age of the first slice that it lacks; by default 300 ms, except for a joiner
//	gave-up                        it has given up the seconds that it lacked
//	lead=DURATION                  it is only late, and wants a parent that is this far ahead
//	ahead=DURATION                 it has the stream, and says that its newest slice is this far ahead of live
//	parent=NAME, silent            its present parent, and that nothing comes from that
//	reach=symmetric                what it says of its NAT
//	unsettled, lying               it sends no summaries; it does not show its upload
//	newcomer                       it says that it has not played yet
//	no-permit                      it joins without one
//	pestering                      it asks to be timed ten times a second
//	greedy                         it keeps asking for the last few seconds again
func (w *network) ask(c command) {
	h := c.hostOrNew()
	m := wire.Attach{Try: 1, Self: h.offer(), Lead: c.duration("lead", 0), Silent: c.has("silent"), Newcomer: c.has("newcomer")}
	for intent, name := range intents {
		if name == c.text("for") {
			m.Intent = intent
		}
	}
	m.Rank = wire.Rank{Upload: c.upload(streamRate / 2), Slots: uint16(c.number("slots", 0)), Size: uint32(c.number("size", 1)), Age: c.duration("age", 0), Hop: 2 * latency}
	m.Self.Free = uint16(c.number("free", 0))
	m.Self.Room, m.Self.Depth = m.Self.Free, c.named("to").offer().Depth+1
	if c.text("reach") == "symmetric" {
		m.Self.Reach = wire.Symmetric
	}
	if m.Intent == wire.Join && !c.has("no-permit") {
		m.Permit = c.named("to").permit()
	}
	if m.Intent != wire.Join {
		m.Head = w.sliceAt(w.now.Add(-c.duration("behind", 300*time.Millisecond)))
	}
	if c.has("gave-up") {
		m.Head, m.From = 0, w.now.Add(-time.Second)
	}
	if c.has("ahead") {
		m.Tip = w.now.Add(c.duration("ahead", 0))
	}
	if parent := c.named("parent"); parent != nil {
		m.Parent = parent.offer().Contact
		if parent.nat == "cone" {
			m.Parent.Reach = wire.Cone
		}
	}
	s := newScripted(h, c.named("to"), m)
	s.settles, s.proves, s.pesters = !c.has("unsettled"), !c.has("lying"), c.has("pestering")
	s.greedy = c.has("greedy")
	if s.widest = uint32(c.number("widest", 0)); c.has("counted") {
		s.people = m.Rank.Size
	}
	h.program, h.node, h.newest = s, nil, 0
	w.run(c.duration("wait", 300*time.Millisecond))
	if !s.fed && m.Intent.Feeds() && !c.has("show") {
		w.print("%s is refused", h.name)
	}
}

// flood is "flood NAME to=NAME kind=KIND count=N". A scripted peer sends that many messages at once, and 100 ms pass.
// The kind is dial, attach (on the connection of its last "ask"), ask, or outdated (an ask in another version).
func (w *network) flood(c command) {
	h, to := c.hostOrNew(), c.named("to")
	if h.program == nil {
		h.program = newScripted(h, to, wire.Attach{Try: 1, Intent: wire.Rendezvous})
	}
	s := h.program.(*scripted)
	for i := range int(c.number("count", 1)) {
		switch c.text("kind") {
		case "dial":
			h.Send(&wire.Packet{Addr: to.addr, Local: wire.ConnID(i + 1), Msg: &wire.Dial{}})
		case "attach":
			s.attach.Try++
			s.table.Send(w.now, s.conn, &s.attach)
		case "ask":
			s.table.SendPlain(w.now, to.addr, &wire.Ask{Version: wire.Version, Purpose: wire.ToJoin})
		case "outdated":
			s.table.SendPlain(w.now, to.addr, &wire.Ask{Version: wire.Version + 1, Purpose: wire.ToJoin})
		}
	}
	w.run(100 * time.Millisecond)
}

// printTree prints each node's children by name, as the node itself sees them.
func (w *network) printTree(h *host, indent string) {
	w.print("%s%s", indent, h.name)
	if h.node == nil {
		return
	}
	children := h.node.Status(h.now()).Children
	for _, other := range w.hosts {
		for _, ch := range children {
			if ch.Peer == other.id {
				w.printTree(other, indent+"  ")
			}
		}
	}
}

// printStatus is "status NAME FIELD...".
func (w *network) printStatus(c command) {
	s := c.host().node.Status(c.host().now())
	values := map[string]any{
		"state": s.State, "parent": w.nameOf(s.Parent), "standby": w.nameOf(s.Standby), "depth": s.Depth, "slots": s.Slots,
		"children": len(s.Children), "reach": reaches[s.Reach], "audience": s.Audience, "short-of-room": s.Tight, "address": s.Addr.Addr(),
		"subtree-size": s.Subtree.Size, "subtree-slots": s.Subtree.Slots, "done": c.host().node.Done(),
	}
	var fields []string
	for _, arg := range c.args[1:] {
		fields = append(fields, fmt.Sprintf("%s=%v", arg.Key, values[arg.Key]))
	}
	w.print("%s: %s", c.subject(), strings.Join(fields, " "))
}

func moreOrLess(more bool) string {
	if more {
		return "more than"
	}
	return "at most"
}
