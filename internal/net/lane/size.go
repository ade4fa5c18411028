package lane

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// A path is tested for wide datagrams up to sizeTests times, sizeTestEvery apart, in case a test is lost by chance.
	sizeTests     = 3
	sizeTestEvery = 2 * time.Second
	// A lossy path without a queue may have a policer whose bucket holds less than a slice, or may have stopped
	// carrying wide datagrams. So for carefulFor it gets ordinary ones, in trains of shortTrain.
	shortTrain = 2
	carefulFor = time.Minute
)

// Shape is how a slice is cut for one path.
type Shape struct {
	Wide bool
	// LongestTrain is how many datagrams may be sent back to back. Zero is all of a slice.
	LongestTrain int
}

// sizing is what is known of the datagrams and trains that a path carries.
type sizing struct {
	tests        int
	testAt       unit.Instant
	carefulUntil unit.Instant
}

// Shape returns how to cut the next slice.
func (p *Path) Shape(now unit.Instant) Shape {
	if now < p.sizing.carefulUntil {
		return Shape{LongestTrain: shortTrain}
	}
	return Shape{Wide: p.last.Wide}
}

// SizeTestDue reports whether to send a wire.SizeTest now.
func (p *Path) SizeTestDue(now unit.Instant) bool {
	s := &p.sizing
	if p.last.Wide || s.tests == sizeTests || now < s.testAt {
		return false
	}
	s.tests, s.testAt = s.tests+1, now.Add(sizeTestEvery)
	return true
}
