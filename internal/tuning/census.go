package tuning

import "time"

// Counting people.
const (
	// The origin shows a second's count until it is CountLife old, which keeps its figures within 5 s of the truth.
	// Relays pass on the counts of the last CountSeconds.
	CountLife    = 4800 * time.Millisecond
	CountSeconds = 5
	// After CountSettles, the viewers who are cut off have asked the origin, and so are in the count.
	CountSettles = OrphanRetry + 800*time.Millisecond
	// A queued joiner that is QueueOverdue late with its next question has left.
	QueueOverdue = time.Second
	// CountCells is the size of the origin's tables for counting those outside the tree. At 200,000 it errs by about 0.2%.
	CountCells = 1 << 18
)

// Saying why a viewer has not played yet.
const (
	// A viewer that has kept up with the stream for BlameSourceAfter would have had a whole chunk, if the source gave any.
	BlameSourceAfter = 4 * time.Second
	// One that could not keep up with its parent blames its download for BlameDownloadFor.
	BlameDownloadFor = 15 * time.Second
)
