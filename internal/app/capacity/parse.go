package capacity

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"umbra/internal/base/quantity"
)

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
