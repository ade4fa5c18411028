// Package capacity says how many viewers the uploads of a crowd can carry, and what would let the rest in.
// It works from a description before the day, and from the origin's figures on it.
package capacity

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const (
	// usable is the share of the slots that hold a viewer when room is short. The rest are in reserve, or not yet measured.
	// TestThePlanAgreesWithTheSimulator holds it to what the tree does.
	usable = 0.93
	// Stream rates are suggested in steps of rateStep, down to leastRate.
	rateStep  = 100 * unit.Kbps
	leastRate = 300 * unit.Kbps
	// UsualServer is the upload of the server that advice is given in, unless another is named.
	UsualServer = 1000 * unit.Mbps
)

// Advice is the answer for one crowd.
type Advice struct {
	Viewers int `json:"viewers"`
	// Carried counts those of the Viewers who can watch, and Spare how many more could, even if they relayed nothing.
	Carried int `json:"carried"`
	Spare   int `json:"spare"`
	// If some cannot watch, either of these would let them in. StreamMbps is left out if no useful rate would.
	StreamMbps  float64 `json:"stream_mbps,omitzero"`
	MoreServers int     `json:"more_servers,omitzero"`
	Text        string  `json:"text"`
}

// slots is how many children one upload feeds when room is short.
func slots(upload, stream unit.Rate) int {
	return min(int(upload/tuning.Feed(stream, tuning.Default.SafeCost)), tuning.MaxSlots)
}

// serverRoom is the viewers that one server adds. It takes a slot itself.
func serverRoom(upload, stream unit.Rate) float64 {
	return usable * float64(max(slots(upload, stream)-1, 0))
}

// Live advises on a running broadcast, which has places for so many. It takes places to grow in
// proportion as the rate falls. They mostly grow faster, because more lines become able to relay.
func Live(viewers, places int, stream unit.Rate) Advice {
	return advise(viewers, stream, UsualServer, func(r unit.Rate) float64 { return float64(places) * (float64(stream) / float64(r)) })
}

// Keeps reports whether those who have a place surely keep it if the rate rises. Each line,
// the origin's too, then feeds fewer in proportion, and may lose up to one more slot by rounding down.
func Keeps(placed, spare int, from, to unit.Rate) bool {
	return placed == 0 || float64(placed+spare)*float64(from)/float64(to)-float64(placed+1) >= float64(placed)
}

func advise(viewers int, stream, server unit.Rate, placesAt func(stream unit.Rate) float64) Advice {
	places := int(placesAt(stream))
	a := Advice{Viewers: viewers, Carried: min(places, viewers), Spare: max(places-viewers, 0)}
	if places >= viewers {
		a.Text = fmt.Sprintf("The uploads can carry the audience of %s, and about %s more.", digits(viewers), about(a.Spare))
		return a
	}
	var remedies []string
	for rate := (stream - 1) / rateStep * rateStep; rate >= leastRate; rate -= rateStep {
		if placesAt(rate) >= float64(viewers) {
			a.StreamMbps = rate.InMbps()
			remedies = append(remedies, fmt.Sprintf("a stream of %v Mbps", a.StreamMbps))
			break
		}
	}
	if each := serverRoom(server, stream); each > 0 {
		a.MoreServers = int(math.Ceil(float64(viewers-places) / each))
		noun := "servers"
		if a.MoreServers == 1 {
			noun = "server"
		}
		remedies = append(remedies, fmt.Sprintf("'umbra relay' on %s more %s of %v Mbps", digits(a.MoreServers), noun, server.InMbps()))
	}
	a.Text = fmt.Sprintf("The uploads can carry about %s of the audience of %s.", about(places), digits(viewers))
	if len(remedies) > 0 {
		a.Text += fmt.Sprintf(" To let the rest in, it takes %s.", strings.Join(remedies, ", or "))
	}
	return a
}

// about rounds down to three significant digits.
func about(n int) string {
	step := 1
	for n/step >= 1000 {
		step *= 10
	}
	return digits(n / step * step)
}

// digits writes a count with a comma between thousands.
func digits(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", digits(n/1000), n%1000)
}
