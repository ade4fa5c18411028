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
	// Phones relay nothing. The others are computers, which have the Uploads.
	Phones  float64
	Uploads []Tier
	// These are shares of the computers. Browsers feed few, and never take calls unasked. Open ones do, if they run the program.
	// Those behind a symmetric NAT can be fed only by open hosts, and are not counted on to relay.
	Browsers, Open, Symmetric float64
	// These are shares of the phones. SlowLines can download from slowestLine to fastestSlowLine.
	SymmetricPhones, SlowLines float64

	Servers                    int
	ServerUpload, OriginUpload unit.Rate
	// Small is the origin's --small, or zero for none.
	Small unit.Rate
}

// Tier is a share of the computers, whose uploads are spread evenly between two rates.
type Tier struct {
	Share    float64
	From, To unit.Rate
}

// maxViewers bounds a Crowd's counts.
const maxViewers = 1_000_000_000

// Plan is how a Crowd fares. Each viewer is in one of the three counts.
type Plan struct {
	Advice
	Full      int `json:"full"`
	Small     int `json:"small"`
	NoPicture int `json:"no_picture"`
	// ServersForPicture is how many more would give a picture to everybody whose line can download one.
	ServersForPicture int `json:"servers_for_picture,omitzero"`
}

// Plan says how the crowd fares with a stream of that rate.
func (c Crowd) Plan(stream unit.Rate) (Plan, error) {
	err := c.check(stream)
	if err != nil {
		return Plan{}, err
	}
	with := func(stream unit.Rate, moreServers int) outcome {
		c := c
		c.Servers += moreServers
		return c.outcomeAt(stream)
	}
	now := with(stream, 0)
	p := Plan{Advice: advise(c.Viewers, stream, c.ServerUpload, func(stream unit.Rate, moreServers int) room { return with(stream, moreServers).room })}
	p.Full = p.Carried
	p.Small = max(0, int(math.Round(now.lit))-p.Full)
	p.NoPicture = c.Viewers - p.Full - p.Small
	if now.unlit > 0 {
		p.ServersForPicture = fewestServers(func(more int) bool { return with(stream, more).unlit == 0 })
	}
	if p.ServersForPicture > 0 {
		p.Text += fmt.Sprintf(" A small picture for everybody takes %s.", moreServers(p.ServersForPicture, c.ServerUpload))
	}
	if later := int(now.litLater - now.lit); later > 0 {
		p.Text += fmt.Sprintf(" Those who come first keep the full picture. As they leave, up to %s more get the small one.", about(later))
	}
	return p, nil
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
