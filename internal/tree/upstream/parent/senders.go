package parent

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// senderLasts is how long a peer counts as a sender after its last datagram. What it had sent can wait that long in the two modems' queues.
const senderLasts = 4 * time.Second

// maxSenders is more peers than a search can ask and give up on in that time.
const maxSenders = 64

// otherSenders are the peers besides the parent that have lately sent the stream at the viewer's request, as candidates and the old parent do during a move.
type otherSenders []otherSender

type otherSender struct {
	id identity.ID
	at unit.Instant
}

func (o *otherSenders) heard(now unit.Instant, id identity.ID) {
	*o = slices.DeleteFunc(*o, func(s otherSender) bool { return s.id == id || now.Sub(s.at) >= senderLasts })
	*o = bounded.Push(*o, otherSender{id, now}, maxSenders)
}

// AlsoFrom returns the peers besides its parent that have lately sent the viewer the stream.
func (p *Parent) AlsoFrom(now unit.Instant) (ids []identity.ID) {
	for _, s := range p.others {
		if now.Sub(s.at) < senderLasts && s.id != p.ID() {
			ids = append(ids, s.id)
		}
	}
	return ids
}
