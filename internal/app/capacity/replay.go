package capacity

import (
	"fmt"
	"strconv"
	"strings"

	"umbra/internal/archive/replays"
	"umbra/internal/base/quantity"
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Keepers are so many keepers with one upload.
type Keepers struct {
	Count  int
	Upload unit.Rate
}

// ParseKeepers reads numbers and their uploads, such as "2:1Gbps, 10:10Mbps".
func ParseKeepers(text string) (keepers []Keepers, err error) {
	for field := range strings.SplitSeq(text, ",") {
		count, rate, ok := strings.Cut(field, ":")
		var k Keepers
		if k.Count, err = strconv.Atoi(strings.TrimSpace(count)); !ok || err != nil || k.Count < 1 || k.Count > maxViewers {
			return nil, fmt.Errorf("%.40q is not a number of keepers and their upload, such as 2:1Gbps", field)
		}
		if k.Upload, err = quantity.Rate(rate); err != nil {
			return nil, err
		}
		keepers = append(keepers, k)
	}
	return keepers, nil
}

// Replays says how many replays some keepers serve at once by themselves, while no show is live.
type Replays struct {
	// Full is how many if all take the full picture, and Small if all take the small one.
	Full  int    `json:"full"`
	Small int    `json:"small"`
	Text  string `json:"text"`
}

// PlanReplays counts seats as a keeper does. small is zero if there is no small picture.
func PlanReplays(keepers []Keepers, stream, small unit.Rate) (r Replays) {
	for _, k := range keepers {
		upload := k.Upload.Times(tuning.ArchiveFill)
		if r.Full += k.Count * int(upload/replays.Cost(stream)); small != 0 {
			r.Small += k.Count * int(upload/replays.Cost(small))
		}
	}
	r.Text = fmt.Sprintf("While no show is live, these keepers can serve the replay to %s at once in the full picture", Digits(r.Full))
	if small != 0 {
		r.Text += fmt.Sprintf(", or to %s in the small one", Digits(r.Small))
	}
	r.Text += ". A web host can carry more: see 'umbra site --show'."
	return r
}
