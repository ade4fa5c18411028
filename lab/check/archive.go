package check

import (
	"cmp"
	"slices"
	"time"
)

// Item is a stream chunk or a raw frame that the world handed to the product.
type Item struct {
	SHA256  string // of the world's own copy, in hex
	Size    int64
	At      time.Duration // when its last byte was handed over
	IsChunk bool
	Index   int // of a chunk, among the source's
}

// Claim is the origin's word that an item is archived.
type Claim struct {
	At     time.Duration
	Name   string // what a fetch asks for
	Seq    uint64 // a chunk's number
	SHA256 string
	// Holders has the peers that it names for each of the item's shelves. The
	// world leaves out any that it does not know.
	Holders [][]PeerID
}

// Fetch is one client's try at one archived item.
type Fetch struct {
	Client     HostID
	Name       string
	Began, End time.Duration
	SHA256     string // of what came back, if there is no Error
	Error      string
}

type archive struct {
	items   map[string]Item
	claims  []Claim
	fetches []Fetch
	harmed  map[PeerID][]time.Duration
	// handingOver has when each peer was first told to retire, or given another pledge.
	handingOver map[PeerID]time.Duration
	keepers     []PeerID
}

func newArchive() archive {
	return archive{items: map[string]Item{}, harmed: map[PeerID][]time.Duration{}, handingOver: map[PeerID]time.Duration{}}
}

// Added records an item. A world with no archive calls none of this file.
func (c *Checker) Added(item Item) { c.archive.items[item.SHA256] = item }

// Archived records a claim.
func (c *Checker) Archived(claim Claim) { c.archive.claims = append(c.archive.claims, claim) }

// Fetched records the end of a fetch.
func (c *Checker) Fetched(f Fetch) { c.archive.fetches = append(c.archive.fetches, f) }

// Claims lists the claims so far. The caller must not change it.
func (c *Checker) Claims() []Claim { return c.archive.claims }

// FilesBySize names the archived files, largest first. Chunks are not files.
func (c *Checker) FilesBySize() (names []string) {
	sizes := map[string]int64{}
	for _, claim := range c.archive.claims {
		_, listed := sizes[claim.Name]
		if item, known := c.archive.items[claim.SHA256]; known && !item.IsChunk && !listed {
			sizes[claim.Name], names = item.Size, append(names, claim.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) })
	return names
}

// Keeps records that a peer pledges disk.
func (c *Checker) Keeps(peer PeerID) { c.archive.keepers = append(c.archive.keepers, peer) }

// HandOver records that a keeper's owner retired it or changed its pledge, so
// that it may pass its copies on to other keepers.
func (c *Checker) HandOver(at time.Duration, peer PeerID) {
	if _, earlier := c.archive.handingOver[peer]; !earlier {
		c.archive.handingOver[peer] = at
	}
}

// Harm records that the scenario destroyed archive data on a peer's disk.
func (c *Checker) Harm(at time.Duration, peer PeerID) {
	c.archive.harmed[peer] = append(c.archive.harmed[peer], at)
}

// HostOf is the host that a peer lives on.
func (c *Checker) HostOf(peer PeerID) HostID { return c.procs[c.peers[peer][0]].host }
