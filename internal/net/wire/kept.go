package wire

import (
	"math"

	"umbra/internal/base/unit"
)

// Kept is the upload that the origin asks relays to keep for the small picture.
type Kept struct {
	// Shares are of the whole slots of the relays that each class can reach, in 255ths.
	Shares ByClass[uint8]
	// Remainder, unless it is zero, has a relay join the small picture's tree if so much of its upload makes no whole slot.
	Remainder unit.Rate
}

// SetShare sets a class's share, which is from 0 to 1.
func (k *Kept) SetShare(class ReachClass, share float64) {
	k.Shares[class] = uint8(math.Round(share * math.MaxUint8))
}

// Share returns the share for a relay that the given classes can reach.
func (k *Kept) Share(served ReachClasses) float64 {
	var most uint8
	for class := range served.All {
		most = max(most, k.Shares[class])
	}
	return float64(most) / math.MaxUint8
}

func (k *Kept) code(c *coder) {
	k.Shares.code(c, func(share *uint8, c *coder) { u8(c, share) })
	scaled(c, &k.Remainder, 10*unit.Kbps, 2)
}
