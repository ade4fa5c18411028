package timeshift

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// A viewer may have played seconds that the replay leaves out, because their origin had not yet heard of an end.
// This file decides which seconds a peer passes on. One that it cannot vouch for is left to the keepers.

// verdict is what the origin's bulletins have shown of a second.
type verdict uint8

const (
	// awaited means that no bulletin has been signed long enough after it.
	awaited verdict = iota
	// standing means that the two origins have been out of touch since, and that the acting one knows of no end.
	standing
	// onAir is final, unless the origin names the second as off air, or it was fetched and dates from a split.
	onAir
)

const (
	// An origin that is not apart from the other has heard of its end within verdictAfter of a second's beginning.
	// That is the second itself, the silence that a bulletin does not yet tell of, and a beacon's way.
	verdictAfter = time.Second + tuning.ApartAfter + 300*time.Millisecond
	// Bulletins name refused chunks for playout.MaxLag. A peer that has had none for longer than this may have missed that.
	longestSilence = playout.MaxLag - 2*time.Second
)

func (s *second) cleared() bool { return s.verdict != awaited }

// news is what the peer has last heard in each picture's tree.
type news struct {
	// sureUntil is the time up to which the origins are known to have been in touch.
	sureUntil unit.Instant

	live [chunk.Pictures]struct {
		bulletin *wire.SignedBulletin
		tip      *chunk.Slice
		last     chunk.Moment // the newest that was played
		flowing  bool
		// The broadcast was last ended at endBegan, and had no source until at least endedAt.
		endBegan, endedAt unit.Instant
	}
}

func (h *holdings) hear(picture chunk.Picture, bulletin *wire.SignedBulletin, tip *chunk.Slice) {
	live := &h.live[picture]
	if tip != nil && tip != live.tip {
		live.tip, live.flowing = tip, tip.Marks&(chunk.Idle|chunk.Ended) == 0
		if tip.Marks&chunk.Ended != 0 {
			if live.endedAt < live.last.Time || tip.EndedBy().Sub(live.endBegan).Abs() > time.Second {
				h.dropSinceEnd(tip)
			}
			live.endBegan, live.endedAt = tip.EndedBy(), tip.Time
		} else if tip.Marks&chunk.Idle != 0 && tip.Time.Sub(live.endedAt) < chunkReach {
			live.endedAt = tip.Time // it has been reopened, and waits for its source
		}
	}
	if bulletin == nil || bulletin == live.bulletin {
		return
	}
	if refused := bulletin.Refused(); refused.Last != 0 {
		h.drop(func(p chunk.Picture, s *second) bool {
			return p == chunk.Full && refused.Has(s.run, s.Moment) || p == chunk.Small && refused.InSmallPicture().Has(s.run, s.Moment)
		})
	}
	// A viewer comes and goes in the small picture's tree, and the bulletins there repeat an older word of the pair.
	if picture == chunk.Full || hasOneOrigin(bulletin) {
		h.judge(live.bulletin, bulletin)
	}
	live.bulletin = bulletin
}

// dropSinceEnd forgets what was made since the end that a slice tells of. The run that ended has judged the chunk in which that fell.
func (h *holdings) dropSinceEnd(ended *chunk.Slice) {
	off := offair.Stretch{From: ended.EndedBy(), To: ended.Time + 1}
	h.drop(func(_ chunk.Picture, s *second) bool {
		if chunk.EpochOf(s.Seq) == chunk.EpochOf(ended.Seq) {
			return s.Time >= off.From && s.Time < off.To
		}
		return off.Touches(s.Time, time.Second)
	})
}

// hasOneOrigin is false also for an origin that has restarted, and has yet to meet its backup again.
func hasOneOrigin(b *wire.SignedBulletin) bool { return b.Pair == nil && !b.Apart }

// judge takes a bulletin, and the one before it or nil.
func (h *holdings) judge(last, b *wire.SignedBulletin) {
	// When the origins meet, bulletins name only the last seconds of what one of them signed off air.
	if last != nil && last.Apart && (!b.Apart || b.Run != last.Run || b.Epoch() != last.Epoch() || b.Time.Sub(last.Time) > longestSilence) {
		// What was fetched meanwhile may have come from an archive that knew no better.
		h.drop(func(_ chunk.Picture, s *second) bool {
			return s.verdict == standing || s.verdict == onAir && !s.archived && s.Time > h.sureUntil
		})
	}
	if !b.Apart {
		h.sureUntil = b.Time.Add(-verdictAfter)
	}
	for picture, list := range h.lists {
		for i := len(list) - 1; i >= 0 && i >= len(list)-mostAwaited; i-- {
			s, age := &list[i], b.Time.Sub(list[i].Time)
			switch {
			case s.verdict != awaited:
			case hasOneOrigin(b):
				s.verdict = onAir
			case b.Run != s.run || age > longestSilence+verdictAfter/2:
				list = slices.Delete(list, i, i+1)
			case age >= verdictAfter && b.Apart:
				s.verdict = standing
			case age >= verdictAfter:
				s.verdict = onAir
			}
		}
		h.lists[picture] = list
	}
}

// mostAwaited is how many of the newest seconds a bulletin is held against. An older one that has had none is never passed on.
const mostAwaited = 64

func (h *holdings) drop(offAir func(chunk.Picture, *second) bool) {
	for picture, list := range h.lists {
		h.lists[picture] = slices.DeleteFunc(list, func(s second) bool { return offAir(chunk.Picture(picture), &s) })
	}
}
