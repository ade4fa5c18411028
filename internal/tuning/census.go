package tuning

import "time"

// Counting people.
const (
	// The origin shows a second's count until it is CountLife old, which keeps its figures within 5 s of the truth.
	// Relays pass on the counts of the last CountSeconds.
	CountLife    = 4900 * time.Millisecond
	CountSeconds = 5
	// A count takes about CountTravel from a viewer to the origin, once it is sent.
	CountTravel = 800 * time.Millisecond
	// A late count is passed on at once if it has ManyCounted people, and one for every ManyCounted that came before it.
	ManyCounted = 4
	// An origin that has had no round for CountStall has missed counts.
	CountStall = 1400 * time.Millisecond
	// When the origin does not answer, peers slow down so that together they send it at most about CrowdDatagrams a second.
	CrowdDatagrams = 50_000
	// A queued joiner sends its counts at least every QueueReport. The longest queues take up to LongQueueReport.
	QueueReport     = 2 * time.Second
	LongQueueReport = 3 * time.Second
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
