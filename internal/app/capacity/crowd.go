package capacity

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Crowd describes an expected audience. Shares are from 0 to 1.
type Crowd struct {
	Viewers int
	// Phones relay nothing. The others have the Uploads.
	Phones  float64
	Uploads []Tier
	// Open viewers take calls from anyone. Those behind a symmetric NAT can be fed only by open ones, and are not counted on to relay.
	Open, Symmetric float64

	Servers                    int
	ServerUpload, OriginUpload unit.Rate
}

// Tier is a share of the viewers, whose uploads are spread evenly between two rates.
type Tier struct {
	Share    float64
	From, To unit.Rate
}

// maxViewers bounds a Crowd's counts.
const maxViewers = 1_000_000_000

// Advise says how the crowd fares with a stream of that rate.
func (c Crowd) Advise(stream unit.Rate) (Advice, error) {
	switch {
	case c.Viewers < 1 || c.Viewers > maxViewers || c.Servers < 0 || c.Servers > maxViewers:
		return Advice{}, fmt.Errorf("the viewers must number from 1, and the servers from 0, up to %s", digits(maxViewers))
	case c.Open+c.Symmetric > 1:
		return Advice{}, errors.New("the open viewers and those behind a symmetric NAT add up to over 100%")
	case stream < 50*unit.Kbps || stream > 50*unit.Mbps:
		return Advice{}, errors.New("the stream's rate must be from 50kbps to 50Mbps")
	case c.originSlots(stream) == 0:
		return Advice{}, errors.New("the origin's upload cannot feed one viewer at that stream's rate")
	}
	return advise(c.Viewers, stream, c.ServerUpload, c.places), nil
}

func (c Crowd) originSlots(stream unit.Rate) int {
	return slots(c.OriginUpload.Times(1-tuning.OriginReserve), stream)
}

func (c Crowd) places(stream unit.Rate) float64 {
	var each float64
	for _, t := range c.Uploads {
		each += t.Share * t.meanSlots(stream)
	}
	viewers := float64(c.Viewers)
	homes := usable * viewers * (1 - c.Phones) * each
	hosted := usable*float64(c.originSlots(stream)) + float64(c.Servers)*serverRoom(c.ServerUpload, stream)
	all, open := hosted+homes*(1-c.Symmetric), hosted+homes*c.Open
	if needOpen := viewers * c.Symmetric; needOpen > open {
		return min(all, viewers-needOpen+open)
	}
	return all
}

func (t Tier) meanSlots(stream unit.Rate) float64 {
	const samples = 1000
	sum := 0
	for i := range samples {
		sum += slots(t.From+(t.To-t.From).Times((float64(i)+0.5)/samples), stream)
	}
	return float64(sum) / samples
}

// ParseShare reads a percentage, such as "55%".
func ParseShare(text string) (float64, error) {
	number, hasSign := strings.CutSuffix(strings.TrimSpace(text), "%")
	percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || !hasSign && percent != 0 || !(percent >= 0 && percent <= 100) {
		return 0, fmt.Errorf("%.40q is not a share from 0%% to 100%%", text)
	}
	return percent / 100, nil
}

// ParseTiers reads shares and their uploads, such as "60%:1Mbps-5Mbps, 40%:20Mbps".
func ParseTiers(text string) (tiers []Tier, err error) {
	var sum float64
	for field := range strings.SplitSeq(text, ",") {
		share, rates, ok := strings.Cut(field, ":")
		if !ok {
			return nil, fmt.Errorf("%.40q is not a share and its upload, such as 40%%:20Mbps or 60%%:1Mbps-5Mbps", field)
		}
		from, to, isRange := strings.Cut(rates, "-")
		if !isRange {
			to = from
		}
		var t Tier
		if t.Share, err = ParseShare(share); err != nil {
			return nil, err
		}
		if t.From, err = quantity.Rate(from); err != nil {
			return nil, err
		}
		if t.To, err = quantity.Rate(to); err != nil {
			return nil, err
		}
		tiers, sum = append(tiers, t), sum+t.Share
	}
	if math.Abs(sum-1) > 0.011 {
		return nil, fmt.Errorf("the shares add up to %.4g%%, not 100%%", 100*sum)
	}
	return tiers, nil
}
