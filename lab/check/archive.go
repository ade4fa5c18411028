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

// Archive is the part of a Checker that holds the archive to its promise. A world with no archive never calls it.
type Archive struct {
	run     *Checker
	items   map[string]Item
	listed  map[[2]string]bool // by name and SHA-256, the items whose signed entry a keeper has
	claims  []Claim
	fetches []Fetch
	harmed  map[PeerID][]time.Duration
	// handingOver has when each peer was first told to retire, or given another pledge.
	handingOver map[PeerID]time.Duration
	keepers     []PeerID
}

func newArchive(run *Checker) *Archive {
	return &Archive{run: run, items: map[string]Item{}, listed: map[[2]string]bool{}, harmed: map[PeerID][]time.Duration{}, handingOver: map[PeerID]time.Duration{}}
}

// Added records an item.
func (a *Archive) Added(item Item) { a.items[item.SHA256] = item }

// Archived records a claim.
func (a *Archive) Archived(claim Claim) { a.claims = append(a.claims, claim) }

// Listed records that a keeper's disk has the origin's signed entry for an item, with these holders for
// each shelf. An entry that names too few hosts counts for nothing.
func (a *Archive) Listed(name, sha256 string, holders [][]PeerID) {
	tooFew := func(peers []PeerID) bool { return len(a.hostsOf(peers, anyPeer)) < neededCopies }
	if len(holders) > 0 && !slices.ContainsFunc(holders, tooFew) {
		a.listed[[2]string{name, sha256}] = true
	}
}

// Fetched records the end of a fetch.
func (a *Archive) Fetched(f Fetch) { a.fetches = append(a.fetches, f) }

// Claims lists the claims so far. The caller must not change it.
func (a *Archive) Claims() []Claim { return a.claims }

// FilesBySize names the archived files, largest first. Chunks are not files.
func (a *Archive) FilesBySize() (names []string) {
	sizes := map[string]int64{}
	for _, claim := range a.claims {
		_, listed := sizes[claim.Name]
		if item, known := a.items[claim.SHA256]; known && !item.IsChunk && !listed {
			sizes[claim.Name], names = item.Size, append(names, claim.Name)
		}
	}
	slices.SortStableFunc(names, func(x, y string) int { return cmp.Compare(sizes[y], sizes[x]) })
	return names
}

// Keeps records that a peer pledges disk.
func (a *Archive) Keeps(peer PeerID) { a.keepers = append(a.keepers, peer) }

// HandOver records that a keeper's owner retired it or changed its pledge, so
// that it may pass its copies on to other keepers.
func (a *Archive) HandOver(at time.Duration, peer PeerID) {
	if _, earlier := a.handingOver[peer]; !earlier {
		a.handingOver[peer] = at
	}
}

// Harm records that the scenario destroyed archive data on a peer's disk.
func (a *Archive) Harm(at time.Duration, peer PeerID) {
	a.harmed[peer] = append(a.harmed[peer], at)
}
