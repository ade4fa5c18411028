package sim

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tuning"
	"umbra/lab/netmodel"
	"umbra/lab/report"
)

// This file accounts for the upload of all lines. What is sent is counted byte by byte at the uplinks.
// Once a second, the rest of each line is put down to a cause, by what the line is and by its nodes' status.

// A use is a row of the account.
type use int

const (
	phonesIdle use = iota
	enclosedIdle
	symmetricIdle
	unmeasuredIdle
	undermeasuredIdle
	placelessIdle
	remainderIdle
	freeFullSlots
	freeSmallSlots
	archiveUse
	pictureUses // the first of those that each picture has
	uses        = pictureUses + use(chunk.Pictures)*usesOfAPicture
)

// The uses of a picture, as pictureUse takes them.
const (
	watchedUse use = iota
	copiesUse
	headersUse
	messagesUse
	usesOfAPicture
)

func pictureUse(picture chunk.Picture, u use) use {
	return pictureUses + use(picture)*usesOfAPicture + u
}

// useNames has the group and the name of each use.
var useNames = [uses][2]string{
	{"idle", "phones"},
	{"idle", "shared lines, and those without UDP"},
	{"idle", "behind symmetric NATs"},
	{"idle", "not yet measured"},
	{"idle", "measured below the line's rate"},
	{"idle", "slots of relays without a parent"},
	{"idle", "remainders, margins and reserves"},
	{"free slots", "for the full picture"},
	{"free slots", "for the small picture"},
	{"archive", "all its traffic"},
	{"full picture", "watched"},
	{"full picture", "repeats, and copies for relays"},
	{"full picture", "headers and signatures"},
	{"full picture", "handshakes, probes, acks and control"},
	{"small picture", "watched"},
	{"small picture", "repeats, and copies for relays"},
	{"small picture", "headers and signatures"},
	{"small picture", "handshakes, probes, acks and control"},
}

// lineUse holds a line's bytes since the last whole second. A nil one counts nothing.
type lineUse [uses]int64

func (l *lineUse) add(u use, bytes int) {
	if l != nil {
		l[u] += int64(bytes)
	}
}

// sent takes the datagrams of a packet that the uplink carried. Their stream counts as a copy until somebody watches it.
func (l *lineUse) sent(p *wire.Packet, datagrams, size, extraHeader int) {
	switch {
	case l == nil:
	case p.Msg != nil:
		l.add(pictureUse(p.Picture, messagesUse), size)
	default:
		ip, lane, signature := headersOf(p, datagrams, extraHeader)
		l.add(pictureUse(p.Picture, headersUse), ip+lane+signature)
		l.add(pictureUse(p.Picture, copiesUse), size-ip-lane-signature)
	}
}

// countWatched takes a chunk that has been played. The two changes cancel out on this line, and are right in the sum over all lines.
func (p *process) countWatched(picture chunk.Picture, size int) {
	if !p.isRelay && !p.fedOnLAN[picture] {
		p.host.use.add(pictureUse(picture, watchedUse), size)
		p.host.use.add(pictureUse(picture, copiesUse), -size)
	}
}

// uploadAccount sums the measured seconds.
type uploadAccount struct {
	bytes   lineUse
	seconds int
}

// accountForSecond closes the second that ends now.
func (s *simulation) accountForSecond(now time.Duration) {
	if !s.AccountForUpload || now > s.end {
		return
	}
	measured := now-time.Second >= s.scenario.MeasureFrom.D()
	if measured {
		s.upload.seconds++
	}
	s.eachHost(func(h *host) {
		if h.line != &h.ownLine {
			return
		}
		if measured {
			h.explainIdle()
			for u, bytes := range h.use {
				s.upload.bytes[u] += bytes
			}
		}
		*h.use = lineUse{}
	})
}

// explainIdle fills the line's second up to its rate, if anything runs on it. h is the line's first host.
func (h *host) explainIdle() {
	var running []*process
	for _, member := range h.household {
		for _, p := range member.seats {
			if p != nil {
				running = append(running, p)
			}
		}
	}
	if len(running) == 0 {
		return
	}
	rate := rateOf(h.line.Up.Mbps())
	idle := rate.Bytes(time.Second) // it is negative in a second in which the line's queue grows
	for _, bytes := range h.use {
		idle -= int(bytes)
	}
	take := func(u use, most unit.Rate) {
		bytes := max(0, min(idle, most.Bytes(time.Second)))
		h.use.add(u, bytes)
		idle -= bytes
	}
	rest := remainderIdle
	switch p := running[0]; {
	case h.router.SharesLine() || h.noUDP || len(running) > 1 && !p.isOrigin:
		rest = enclosedIdle
	case p.page != nil && !p.page.relays:
		rest = phonesIdle
	case h.router.NAT == netmodel.SymmetricNAT:
		rest = symmetricIdle
	default:
		full := p.node.Status(p.now())
		if full.Upload == 0 {
			rest = unmeasuredIdle
			break
		}
		take(undermeasuredIdle, rate-full.Upload)
		take(p.emptySlots(freeFullSlots, &full))
		if p.small != nil && p.small.node != nil {
			take(p.emptySlots(freeSmallSlots, new(p.small.node.Status(p.now()))))
		}
	}
	h.use.add(rest, idle)
}

// emptySlots returns the upload in a node's slots that have no child, and its use: free, unless the node has nothing to pass on.
func (p *process) emptySlots(free use, node *tree.Status) (use, unit.Rate) {
	if node.Parent.IsZero() && !p.isOrigin {
		free = placelessIdle
	}
	return free, tuning.Feed(node.Rate, tuning.Default.SafeCost).Times(float64(node.Slots - len(node.Children)))
}

// rows is nil if no second was accounted for.
func (a *uploadAccount) rows() (rows []report.UploadUse) {
	var all int64
	for _, bytes := range a.bytes {
		all += bytes
	}
	if all == 0 {
		return nil
	}
	for u, bytes := range a.bytes {
		rows = append(rows, report.UploadUse{
			Group: useNames[u][0], Use: useNames[u][1], Mbps: float64(bytes) * 8 / 1e6 / float64(a.seconds), Share: float64(bytes) / float64(all),
		})
	}
	return rows
}
