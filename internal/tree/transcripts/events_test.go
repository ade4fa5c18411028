package transcripts

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"umbra/internal/net/wire"
)

var (
	intents = map[wire.Intent]string{
		wire.Join: "join", wire.Climb: "climb", wire.Displaced: "move", wire.Rescue: "rescue",
		wire.Need: "need", wire.Standby: "standby", wire.Rendezvous: "rendezvous",
	}
	answers  = map[wire.Answer]string{wire.Granted: "granted", wire.Full: "full", wire.Stale: "stale", wire.Descendant: "would make a loop"}
	purposes = map[wire.Purpose]string{wire.ToJoin: "to join", wire.ToReattach: "for a new parent", wire.ToLookAround: "for its address or the time", wire.ToRestock: "for permits"}
	verdicts = map[wire.Verdict]string{wire.Admitted: "admitted", wire.Queued: "queued", wire.Referred: "referred"}
	reaches  = map[wire.Reach]string{wire.Open: "open", wire.Cone: "cone", wire.Symmetric: "symmetric"}
)

// log collects the events that the present command shows.
type log struct {
	kinds, hosts []string // no hosts means all
	lines        []string
}

// add records an event of the given kind, which is about h.
func (l *log) add(kind string, h *host, format string, args ...any) {
	if l.shows(kind, h) {
		l.lines = append(l.lines, fmt.Sprintf(format, args...))
	}
}

func (l *log) shows(kind string, h *host) bool {
	return slices.Contains(l.kinds, kind) && (len(l.hosts) == 0 || slices.Contains(l.hosts, h.name))
}

// kindOf returns "data", or the name of the message's type in lower case.
func kindOf(p *wire.Packet) string {
	if p.Msg == nil {
		return "data"
	}
	return strings.ToLower(reflect.TypeOf(p.Msg).Elem().Name())
}

// sent records the events of one packet. The receiver is nil if nobody has the address.
func (l *log) sent(from, to *host, p *wire.Packet) {
	if to == nil {
		l.add("stray", from, "%s sends to %v, where nobody answers", from.name, p.Addr)
		return
	}
	a, b := from.name, to.name
	l.add(kindOf(p), from, "%s sends %s: %s", a, b, kindOf(p))
	switch m := p.Msg.(type) {
	case nil:
		l.add("stream", to, "%s sends %s the stream", a, b)
	case *wire.Ask:
		if m.Purpose != wire.ToBeCounted {
			from.question = purposes[m.Purpose]
			l.add("question", from, "%s asks %s %s", a, title(b), from.question)
			l.add("reach", from, "%s tells %s that its reach is %s", a, title(b), reaches[m.Self.Reach])
		}
	case *wire.Outdated:
		l.add("verdict", to, "the origin tells %s to upgrade", b)
	case *wire.Welcome:
		l.add("verdict", to, "%s asks %s %s: %s", b, title(a), to.question, verdicts[m.Verdict])
		if m.Verdict != wire.Referred {
			l.add("full-answer", to, "%s answers %s in full", title(a), b)
		}
		l.named(from, to, m.Offers)
	case *wire.Attach:
		from.asked[to] = m.Intent
		if m.Intent.Feeds() {
			l.add("request", from, "%s asks %s (%s)", a, b, intents[m.Intent])
		}
	case *wire.Reply:
		kind := "answer"
		if intent := to.asked[from]; !intent.Feeds() {
			kind = intents[intent]
		}
		l.add(kind, to, "%s asks %s (%s): %s", b, a, intents[to.asked[from]], answers[m.Answer])
		l.named(from, to, m.Offers)
	case *wire.Leave:
		l.add("move", to, "%s asks %s to move%s", a, b, when(m.Urgent, ", urgently")+when(m.Search, ", and to search everywhere"))
		l.named(from, to, m.Offers)
	case *wire.Bye:
		l.add("close", to, "%s closes its connection to %s%s", a, b, when(m.Failed, ", which failed it"))
	case *wire.Heartbeat:
		if m.Prove {
			l.add("audit", to, "%s asks %s to show its upload", a, b)
		}
	case *wire.Advice:
		if m.Route == 0 {
			l.add("climb", to, "%s is advised to climb to %s", b, from.net.nameOf(m.To.ID))
		}
	}
}

func (l *log) named(from, to *host, offers []wire.Offer) {
	for _, o := range offers {
		l.add("places", to, "%s tells %s of %s", from.name, to.name, from.net.nameOf(o.ID))
	}
}

// changes records what has changed in a node since its last call.
func (l *log) changes(h *host) {
	if h.node == nil {
		return
	}
	if parent := h.node.Parent(); parent != h.parent {
		h.parent = parent
		l.add("parent", h, "%s's parent is %s", h.name, h.net.nameOf(parent))
	}
	if l.shows("alarm", h) || l.shows("congestion", h) || l.shows("repair", h) {
		was := h.counters
		if h.counters = h.node.Status(h.net.now).Counters; h.counters.Alarms > was.Alarms {
			l.add("alarm", h, "%s thinks that its parent has failed", h.name)
		}
		if h.counters.Repairs > was.Repairs {
			l.add("repair", h, "%s sends datagrams again", h.name)
		}
		if h.counters.Congestions > was.Congestions {
			l.add("congestion", h, "%s lowers its upload figure", h.name)
		}
	}
}

func title(name string) string { return when(name == "origin", "the ") + name }

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}
