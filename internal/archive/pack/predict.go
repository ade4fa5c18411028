package pack

import (
	"math"
	"slices"
)

// predictor guesses a value as a weighted sum of four earlier ones. Those too near a block's start to have
// all four are guessed to equal the first of them, or to be zero.
type predictor struct {
	Back    [4]uint32 // how far before it each is
	Weights [4]int8   // in sixteenths
	Bias    int64     // in sixteenths too
}

func (p *predictor) valid() bool {
	return slices.Min(p.Back[:]) >= 1 && slices.Max(p.Back[:]) <= BlockBytes
}

// reach is the number of values that do not have all four.
func (p *predictor) reach(values []uint32) int { return min(int(slices.Max(p.Back[:])), len(values)) }

// fold turns a difference into a miss: 0, -1, 1, -2 become 0, 1, 2, 3. It wraps round at the samples' width.
func fold(difference uint32, unused uint) uint32 {
	signed := int32(difference<<(unused&31)) >> (unused & 31)
	return uint32(signed<<1 ^ signed>>31)
}

func unfold(miss uint32) uint32 { return miss>>1 ^ -(miss & 1) }

// neighbours returns the values from reach on, and beside them the four that predict each.
func (p *predictor) neighbours(values []uint32) (own, a, b, c, d []uint32) {
	reach := p.reach(values)
	if own = values[reach:]; len(own) == 0 {
		return
	}
	return own, values[reach-int(p.Back[0]):], values[reach-int(p.Back[1]):], values[reach-int(p.Back[2]):], values[reach-int(p.Back[3]):]
}

// subtract replaces values by their misses.
func (p *predictor) subtract(values []uint32, unused uint) {
	own, a, b, c, d := p.neighbours(values)
	a, b, c, d = a[:len(own)], b[:len(own)], c[:len(own)], d[:len(own)]
	wa, wb, wc, wd, bias := int64(p.Weights[0]), int64(p.Weights[1]), int64(p.Weights[2]), int64(p.Weights[3]), p.Bias
	for i := len(own) - 1; i >= 0; i-- {
		own[i] = fold(own[i]-uint32((bias+wb*int64(b[i])+wc*int64(c[i])+wd*int64(d[i])+wa*int64(a[i]))>>4), unused)
	}
	for i, back := p.reach(values)-1, int(p.Back[0]); i >= 0; i-- {
		if i >= back {
			values[i] -= values[i-back]
		}
		values[i] = fold(values[i], unused)
	}
}

// add undoes subtract.
func (p *predictor) add(values []uint32, unused uint) {
	mask := ^uint32(0) >> unused
	back := int(p.Back[0])
	for i := range p.reach(values) {
		if values[i] = unfold(values[i]); i >= back {
			values[i] += values[i-back]
		}
		values[i] &= mask
	}
	own, a, b, c, d := p.neighbours(values)
	a, b, c, d = a[:len(own)], b[:len(own)], c[:len(own)], d[:len(own)]
	wa, wb, wc, wd, bias := int64(p.Weights[0]), int64(p.Weights[1]), int64(p.Weights[2]), int64(p.Weights[3]), p.Bias
	for i, miss := range own {
		own[i] = (unfold(miss) + uint32((bias+wb*int64(b[i])+wc*int64(c[i])+wd*int64(d[i])+wa*int64(a[i]))>>4)) & mask
	}
}

// spatialWeights are for the values to the left, above, above left and above right. The first suit noise, and the last
// smooth pictures. What they lack of 16 goes to the block's median.
var spatialWeights = [][4]int8{
	{0, 0, 0, 0}, {2, 2, 2, 2}, {4, 4, 4, 4}, {8, 0, 0, 0}, {0, 8, 0, 0}, {16, 0, 0, 0}, {0, 16, 0, 0},
	{7, 6, 0, 3}, {10, 8, -5, 3}, {13, 12, -10, 1}, {16, 16, -16, 0},
}

// probes is the number of values on which predictors are compared.
const probes = 384

// choosePredictor tries each that the layout suggests. Many cameras do not say that they have a colour mosaic, so that is always tried.
func choosePredictor(values []uint32, layout Layout, unused uint) predictor {
	pixel := uint32(layout.Channels)
	row := uint32(min(layout.Width, BlockBytes)) * pixel
	var candidates []predictor
	for _, step := range []uint32{1, 2} {
		left, up := step*pixel, step*row
		if up <= left || int(up+left) > len(values)/2 {
			up = 3 * left // with no rows to go by, the four before it serve
		}
		for _, weights := range spatialWeights {
			candidates = append(candidates, predictor{Back: [4]uint32{left, up, up + left, up - left}, Weights: weights})
		}
		if left > 1 { // the colour before this one has changed much as this one has
			candidates = append(candidates, predictor{Back: [4]uint32{left, 1, left + 1, up}, Weights: [4]int8{16, 16, -16, 0}},
				predictor{Back: [4]uint32{left, 1, left + 1, up}, Weights: [4]int8{10, 8, -8, 6}})
		}
	}
	reach := 0
	for _, p := range candidates {
		reach = max(reach, p.reach(values))
	}
	var places [probes]int
	var seen [probes]uint32
	best, least := candidates[0], math.MaxInt
	if reach == len(values) {
		return best
	}
	for n := range places { // steps of the golden ratio fall in with no width
		places[n] = reach + int(uint64(uint32(n)*0x9e3779b9)*uint64(len(values)-reach)>>32)
		seen[n] = values[places[n]]
	}
	slices.Sort(seen[:])
	for _, p := range candidates {
		p.Bias = 8 + int64(seen[probes/2])*int64(16-p.Weights[0]-p.Weights[1]-p.Weights[2]-p.Weights[3])
		cost := 0
		for _, i := range places {
			sum := p.Bias + int64(p.Weights[0])*int64(values[i-int(p.Back[0])]) + int64(p.Weights[1])*int64(values[i-int(p.Back[1])]) +
				int64(p.Weights[2])*int64(values[i-int(p.Back[2])]) + int64(p.Weights[3])*int64(values[i-int(p.Back[3])])
			// A float's bits are nearly its logarithm, and so the bits that the miss will take.
			cost += int(math.Float32bits(float32(int64(fold(values[i]-uint32(sum>>4), unused))+2)) >> 16)
		}
		if cost < least {
			best, least = p, cost
		}
	}
	return best
}
