package origin

// Changing the stream's rate while on air.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"umbra/internal/app/capacity"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

const (
	leastRate = 50 * unit.Kbps
	// A source fits a rate if its mean is within fitsMean times that, and its largest second within fitsPeak.
	// Both are inside what the slicer lets through, so that the source has room to vary.
	fitsMean, fitsPeak = 1.05, 2
)

// checkRate says whether an origin with this upload can declare the rate. what is the rate's name in an error.
func checkRate(what string, rate, upload unit.Rate) error {
	if rate < leastRate || rate > chunk.MaxRate {
		return fmt.Errorf("%s must be from %v to %v Mbps", what, leastRate.InMbps(), chunk.MaxRate.InMbps())
	}
	// A slot takes a quarter more than the stream, for headers and repairs.
	if least := rate.Times(1.25); upload < least {
		return fmt.Errorf("--upload %vMbps cannot feed one viewer: a %v Mbps stream needs %v Mbps", upload.InMbps(), rate.InMbps(), least.InMbps())
	}
	return nil
}

// setRate is POST /control/rate.
func (o *origin) setRate(body struct {
	Rate    string
	Confirm bool
}) error {
	rate, err := quantity.Rate(body.Rate)
	if err != nil {
		return err
	}
	return o.decide(func(d *draft) error {
		s := o.Peer.Status()
		err := checkRate("the stream's rate", rate, o.cfg.Upload)
		switch {
		case err != nil:
		case standsBy(s):
			err = errStandingBy
		case rate < d.Rate():
			err = o.checkSourcesFit(rate)
		case rate > d.Rate():
			var places wire.ByClass[wire.ClassTotals]
			o.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { places = node.Places() })
			err = checkRaise(s, places, d.Rate(), rate, body.Confirm)
		}
		if err == nil {
			d.put(decision.Rate, decision.RateValue(rate))
			o.Log.Info("the operator set the stream's rate", "mbps", rate.InMbps())
		}
		return err
	})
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
		if err := checkRate("the stream's rate", to, pair.Other.Upload); err != nil {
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
