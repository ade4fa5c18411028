// Package capacity says which picture the uploads of a crowd can carry to how many viewers, and what would let the rest in.
// It works from a description before the day, and from the origin's figures on it.
package capacity

import (
	"fmt"
	"math"
	"sort"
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

// room is the full picture's places, and the viewers who could use one.
type room struct{ places, wanted float64 }

func (r room) counts() (places, wanted int) { return int(r.places), int(math.Round(r.wanted)) }

func (r room) enough() bool {
	places, wanted := r.counts()
	return places >= wanted
}

// slotCost is the upload that one child takes when room is short.
func slotCost(stream unit.Rate) unit.Rate { return tuning.Feed(stream, tuning.Default.SafeCost) }

// slots is how many children one upload then feeds.
func slots(upload, stream unit.Rate) int { return min(int(upload/slotCost(stream)), tuning.MaxSlots) }

// Live advises on a running broadcast, which has places for so many, and of whose viewers some could not use one. It takes
// places to grow in proportion as the rate falls. They mostly grow faster, because more lines become able to relay.
func Live(viewers, unable, places int, stream unit.Rate) Advice {
	perServer := usable * float64(slots(UsualServer, stream)-1) // it takes a slot itself
	return advise(viewers, stream, UsualServer, func(rate unit.Rate, moreServers int) room {
		return room{float64(places)*(float64(stream)/float64(rate)) + float64(moreServers)*perServer, float64(viewers - unable)}
	})
}

// Keeps reports whether those who have a place surely keep it if the rate rises. Each line,
// the origin's too, then feeds fewer in proportion, and may lose up to one more slot by rounding down.
func Keeps(placed, spare int, from, to unit.Rate) bool {
	return placed == 0 || float64(placed+spare)*float64(from)/float64(to)-float64(placed+1) >= float64(placed)
}

func advise(viewers int, stream, server unit.Rate, roomWith func(stream unit.Rate, moreServers int) room) Advice {
	places, wanted := roomWith(stream, 0).counts()
	a := Advice{Viewers: viewers, Carried: min(places, wanted), Spare: max(places-wanted, 0)}
	audience := "the audience of " + Digits(viewers)
	if wanted < viewers {
		audience = fmt.Sprintf("the %s who can take it", Digits(wanted))
	}
	if places >= wanted {
		a.Text = fmt.Sprintf("The uploads can carry the full picture to %s, and about %s more.", audience, about(a.Spare))
		return a
	}
	var remedies []string
	for rate := (stream - 1) / rateStep * rateStep; rate >= leastRate; rate -= rateStep {
		if roomWith(rate, 0).enough() {
			a.StreamMbps = rate.InMbps()
			remedies = append(remedies, fmt.Sprintf("a stream of %v Mbps", a.StreamMbps))
			break
		}
	}
	a.MoreServers = fewestServers(func(more int) bool { return roomWith(stream, more).enough() })
	if a.MoreServers > 0 {
		remedies = append(remedies, "'umbra relay' on "+moreServers(a.MoreServers, server))
	}
	a.Text = fmt.Sprintf("The uploads can carry the full picture to about %s of %s.", about(places), audience)
	if len(remedies) > 0 {
		a.Text += fmt.Sprintf(" To let the rest in, it takes %s.", strings.Join(remedies, ", or "))
	}
	return a
}

// fewestServers returns the least number that is enough, or zero if none is.
func fewestServers(enough func(int) bool) int {
	if !enough(maxViewers) {
		return 0
	}
	return sort.Search(maxViewers, enough)
}

func moreServers(count int, upload unit.Rate) string {
	noun := "servers"
	if count == 1 {
		noun = "server"
	}
	return fmt.Sprintf("%s more %s of %v Mbps", Digits(count), noun, upload.InMbps())
}

// about rounds down to three significant digits.
func about(n int) string {
	step := 1
	for n/step >= 1000 {
		step *= 10
	}
	return Digits(n / step * step)
}

// Digits writes a count with a comma between thousands.
func Digits(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", Digits(n/1000), n%1000)
}
