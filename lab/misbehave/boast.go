package misbehave

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// What a boaster claims: enough to outrank any honest home, and no more than a
// real fibre line could have, so that no mere plausibility test catches it.
const (
	claimedUpload = 100 * unit.Mbps
	claimedSlots  = 32
	claimedBelow  = 1000
	claimedAge    = 10 * time.Minute
)

// inflate returns m, or a copy of it that overstates the sender.
func inflate(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Ask:
		lie := *m
		lie.Slots = claimedSlots
		return &lie
	case *wire.Attach:
		lie := *m
		inflateSelf(&lie.Rank, &lie.Self)
		return &lie
	case *wire.Report:
		if m.Summary == nil {
			return m
		}
		lie, summary := *m, *m.Summary
		inflateSelf(&summary.Rank, &summary.Self)
		summary.Size += claimedBelow
		summary.Slots += 4 * claimedBelow
		summary.Safe += 4 * claimedBelow
		summary.Free = onlySelf(summary.Self, len(summary.Free))
		summary.Fallbacks = onlySelf(summary.Self, len(summary.Fallbacks))
		lie.Summary = &summary
		if (&wire.Packet{Msg: &lie}).Size() > wire.MaxDatagram {
			summary.Free, summary.Fallbacks = m.Summary.Free, m.Summary.Fallbacks
		}
		return &lie
	}
	return m
}

func inflateSelf(rank *wire.Rank, self *wire.Offer) {
	*rank = wire.Rank{Upload: claimedUpload, Slots: claimedSlots, Size: rank.Size + claimedBelow, Age: claimedAge, Hop: rank.Hop}
	self.Free, self.Room = claimedSlots, claimedSlots
}

func onlySelf(self wire.Offer, n int) []wire.Offer {
	offers := make([]wire.Offer, n)
	for i := range offers {
		offers[i] = self
	}
	return offers
}
