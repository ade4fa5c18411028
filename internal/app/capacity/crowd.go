package capacity

import (
	"errors"
	"fmt"
	"math"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Crowd describes an expected audience. Shares are from 0 to 1.
type Crowd struct {
	Viewers int
	// Phones is their share of the viewers. The others are computers, which have the Uploads.
	Phones  float64
	Uploads []Tier
	// WiFi is the share of the phones that are on home lines, with the computers' Uploads and NATs. Willing is the share of those that relay.
	WiFi, Willing float64
	// These are shares of the computers. Browsers feed few, and never take calls unasked. Open ones do, if they run the program.
	// Those behind a symmetric NAT can be fed only by open hosts, and are not counted on to relay.
	Browsers, Open, Symmetric float64
	// These are shares of the phones on mobile data. SlowLines can download from slowestLine to fastestSlowLine.
	SymmetricPhones, SlowLines float64

	Servers                    int
	ServerUpload, OriginUpload unit.Rate
	// Small is the origin's --small, or zero for none.
	Small unit.Rate

	// luck is 1 for the most upload that Bounds allow for, -1 for the least, and otherwise 0.
	luck float64
}

// Tier is a share of the computers, whose uploads are spread evenly between two rates.
type Tier struct {
	Share    float64
	From, To unit.Rate
}

// maxViewers bounds a Crowd's counts.
const maxViewers = 1_000_000_000

// Counts divide a Crowd by the picture that each viewer gets.
type Counts struct {
	Full      int `json:"full"`
	Small     int `json:"small"`
	NoPicture int `json:"no_picture"`
}

// Range is what may become of a crowd that brings little upload. Those who come first keep the full picture, and each of them costs several small ones.
type Range struct {
	// Worst is for a crowd that comes slowly, for as long as those stay. Best is for when they have left, and nobody has taken their places.
	Worst Counts `json:"worst"`
	Best  Counts `json:"best"`
}

// leastRange is the share of a crowd whose picture must depend on the first comers, for a Plan to have a Range.
const leastRange = 0.01

// Plan is how a Crowd fares.
type Plan struct {
	Advice
	// Counts are for average uploads and a rush. Only the Bounds say what to expect.
	Counts
	Bounds Bounds `json:"bounds"`
	// Range is nil unless the Counts depend on how the crowd comes and goes.
	Range *Range `json:"range,omitzero"`
	// ServersForPicture is how many more would give a picture to everybody whose line can download one.
	ServersForPicture int `json:"servers_for_picture,omitzero"`
	// Replay is nil unless the caller has named keepers.
	Replay *Replays `json:"replay,omitzero"`
}

// Plan says how the crowd fares with a stream of that rate.
func (c Crowd) Plan(stream unit.Rate) (Plan, error) {
	err := c.check(stream)
	if err != nil {
		return Plan{}, err
	}
	with := func(moreServers int) Crowd {
		c := c
		c.Servers += moreServers
		return c
	}
	p := Plan{Counts: c.counts(stream, inARush), Bounds: c.bounds(stream)}
	p.Advice = advise(c.Viewers, stream, c.ServerUpload, func(rate unit.Rate, more int) room {
		r := with(more).outcomeAt(rate, inARush).room
		if rate < stream && rate <= c.Small { // --small must be less than the stream's rate, so this is no remedy
			r.places = 0
		}
		return r
	})
	p.ServersForPicture = fewestServers(func(more int) bool { return with(more).outcomeAt(stream, inATrickle).unlit == 0 })
	if p.ServersForPicture > 0 {
		who := "everybody"
		if tooSlow := with(p.ServersForPicture).counts(stream, inATrickle).NoPicture; tooSlow > 0 {
			who = fmt.Sprintf("all but the %s whose lines are too slow for it", Digits(tooSlow))
		}
		p.Text += fmt.Sprintf(" A small picture for %s takes %s.", who, moreServers(p.ServersForPicture, c.ServerUpload))
	}
	ends := Range{Worst: c.counts(stream, inATrickle), Best: c.counts(stream, afterTurnover)}
	if float64(ends.Worst.NoPicture-ends.Best.NoPicture) > leastRange*float64(c.Viewers) {
		p.Range = &ends
		p.Text += fmt.Sprintf(" Those who come first keep the full picture, so up to %s have none while they stay. As they leave, that falls, but not below %s.",
			Digits(p.Bounds.Most.NoPicture), Digits(p.Bounds.Least.NoPicture))
	}
	return p, nil
}

func (c Crowd) counts(stream unit.Rate, early taken) Counts {
	o := c.outcomeAt(stream, early)
	places, wanted := o.room.counts()
	full := min(places, wanted)
	small := max(0, int(math.Round(o.lit))-full)
	return Counts{Full: full, Small: small, NoPicture: c.Viewers - full - small}
}

func (c Crowd) check(stream unit.Rate) error {
	switch {
	case c.Viewers < 1 || c.Viewers > maxViewers || c.Servers < 0 || c.Servers > maxViewers:
		return fmt.Errorf("the viewers must number from 1, and the servers from 0, up to %s", Digits(maxViewers))
	case c.Open+c.Symmetric > 1:
		return errors.New("the open viewers and those behind a symmetric NAT add up to over 100%")
	case stream < 50*unit.Kbps || stream > 50*unit.Mbps:
		return errors.New("the stream's rate must be from 50kbps to 50Mbps")
	case slots(c.OriginUpload.Times(1-tuning.OriginReserve), stream) == 0:
		return errors.New("the origin's upload cannot feed one viewer at that stream's rate")
	}
	return nil
}
