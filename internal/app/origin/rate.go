package origin

// Changing the stream's rate while on air.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"umbra/internal/app/capacity"
	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/net/wire"
	"umbra/internal/stream/small"
	"umbra/internal/tree/failover"
)

const (
	// A source fits a rate if its mean is within fitsMean times that, and its largest second within fitsPeak.
	// Both are inside what the slicer lets through, so that the source has room to vary.
	fitsMean, fitsPeak = 1.05, 2
)

// setRate is POST /control/rate.
func (o *origin) setRate(call httpapi.Call, body struct {
	Rate    string
	Confirm bool
}) error {
	rate, err := quantity.Rate(body.Rate)
	if err != nil {
		return err
	}
	if err := director.CheckRate("the stream's rate", rate, o.cfg.Upload); err != nil {
		return err
	}
	err = o.director.SetRate(call, rate, func(present unit.Rate) error {
		switch {
		case rate < present:
			return o.checkSourcesFit(rate)
		case rate > present:
			var places wire.ByClass[wire.ClassTotals]
			o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { places = node.Places() })
			err := checkRaise(o.Peer.Status(), places, present, rate, body.Confirm)
			if asks := errors.As(err, new(httpapi.Unconfirmed)); (err == nil || asks) && !body.Confirm && o.endsSmallPicture(present, rate) {
				harm := fmt.Errorf("at %v Mbps the origin's upload has no room for the small picture, so viewers who can take only that would have none", rate.InMbps())
				return httpapi.NeedsConfirming("%v", errors.Join(harm, err))
			}
			return err
		}
		return nil
	})
	if err == nil {
		o.Log.Info("the operator set the stream's rate", "mbps", rate.InMbps())
	}
	return err
}

// endsSmallPicture reports whether the origin can send the small picture beside one rate, and not beside the other.
func (o *origin) endsSmallPicture(from, to unit.Rate) bool {
	before, _ := small.RateFor(o.cfg.Small, from, o.cfg.Upload)
	after, _ := small.RateFor(o.cfg.Small, to, o.cfg.Upload)
	return before > 0 && after == 0
}

// checkSourcesFit refuses a rate at which seconds would be dropped. Every telescope counts, since any may go on air by itself.
func (o *origin) checkSourcesFit(rate unit.Rate) error {
	if mean, peak, sending := o.source.drops.sent(time.Now()); sending && o.source.posted.Load() {
		if err := checkFit("the source", mean.InMbps(), peak.InMbps(), rate); err != nil {
			return err
		}
	}
	for _, t := range o.ingest.Telescopes() {
		if err := checkFit(cmp.Or(t.Name, "the encoder"), t.Mbps, t.PeakMbps, rate); t.Connected && err != nil {
			return fmt.Errorf("%w. %s Then try again in 10 s", err, ingest.SettingsFor(rate.InMbps()))
		}
	}
	return nil
}

func checkFit(source string, meanMbps, peakMbps float64, rate unit.Rate) error {
	switch mbps := rate.InMbps(); {
	case peakMbps == 0:
		return fmt.Errorf("%s has not sent a whole second yet, so it is not known to fit %v Mbps", source, mbps)
	case meanMbps > fitsMean*mbps || peakMbps > fitsPeak*mbps:
		return fmt.Errorf("lower the bitrate of %s first: lately it has sent %.2f Mbps, and %.2f in its largest second, so at %v Mbps seconds would be dropped",
			source, meanMbps, peakMbps, mbps)
	}
	return nil
}

// checkRaise refuses a rate that the backup could not take over with, and asks before one that may cost viewers their places.
func checkRaise(s peer.Status, places wire.ByClass[wire.ClassTotals], from, to unit.Rate, confirmed bool) error {
	if pair := s.Origin.Pair; pair != nil && pair.Other != nil && pair.Other.Present {
		if err := director.CheckRate("the stream's rate", to, pair.Other.Upload); err != nil {
			return fmt.Errorf("the other origin could not take over: its %w", err)
		}
	}
	people := s.Origin.People
	switch {
	case confirmed:
		return nil
	case people == nil:
		return httpapi.NeedsConfirming("the audience has not been counted yet, so %v Mbps may cost some viewers their places", to.InMbps())
	}
	// The tree's size includes keepers and relays, and may count a viewer twice while it moves.
	if viewers := int(people.Watching + people.Behind); !capacity.Keeps(max(int(s.Subtree.Size), viewers), s.Origin.Spare, from, to) {
		return httpapi.NeedsConfirming("at %v Mbps the uploads may not carry the viewers who have a place now (%d) and the keepers, so some would lose the stream until there is room",
			to.InMbps(), viewers)
	}
	// Room at relays that some viewers cannot reach is of no use to those.
	widest := slices.MaxFunc(places[:], func(a, b wire.ClassTotals) int { return cmp.Compare(a.Fed+a.Room, b.Fed+b.Room) })
	for _, c := range places {
		if c.Viewers > 0 && c.Fed+c.Room < widest.Fed+widest.Room && !capacity.Keeps(int(c.Fed), int(c.Room), from, to) {
			return httpapi.NeedsConfirming("at %v Mbps the viewers whose networks let them reach only some relays (%d) may lose the stream until there is room",
				to.InMbps(), c.Viewers)
		}
	}
	return nil
}
