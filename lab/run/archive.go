//go:build linux

package run

import (
	"cmp"
	"slices"

	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/part"
)

// archive is what the conductor keeps to check the archive.
type archive struct {
	// link is the last archive link that the origin gave. Fetchers get no
	// newer one once it is dead.
	link       string
	telescopes int
	fetching   map[check.HostID]bool
	stretches  map[string][]part.Stretch // by the item's SHA-256
	shelves    map[string][]string       // likewise, for archived items
	// closed ends the taking of claims. items then names each Wanted's item.
	closed bool
	items  []string
}

func newArchive() archive {
	return archive{fetching: map[check.HostID]bool{}, stretches: map[string][]part.Stretch{}, shelves: map[string][]string{}}
}

func (w *world) Ingest(station check.HostID, files []director.File) {
	w.archive.telescopes++
	w.hosts[station].station = true
	ingest := part.Ingest{Host: station, Telescope: w.archive.telescopes, Files: files}
	if station == check.OriginHost {
		w.sources.adding++
		w.order(station, ingest)
	} else {
		w.order(check.OriginHost, part.Authorise{Ingest: ingest, Link: w.link})
	}
}

func (w *world) Fetch(client check.HostID, names []string) {
	w.archive.fetching[client] = true
	w.order(client, part.Fetch{Host: client, Link: cmp.Or(w.archive.link, w.link), Names: names})
}

func (c *conductor) takeFetched(f part.Fetched) {
	for _, result := range f.Results {
		c.checker.Archive.Fetched(result)
		delete(c.archive.fetching, result.Client)
	}
}

func (c *conductor) takeAdded(a part.Added) {
	if !a.IsChunk || c.scenario.HasKeepers() && !c.NoArchive {
		c.checker.Archive.Added(a.Item)
		c.archive.stretches[a.SHA256] = a.Stretches
	}
}

func (c *conductor) takeArchived(a part.Archived) {
	if c.archive.closed {
		return
	}
	claim := check.Claim{At: a.At, Name: a.Item, Seq: a.Seq, SHA256: a.SHA256}
	shelves := a.ShelfHolders
	if shelves == nil {
		shelves = [][]part.Holder{a.Holders}
	}
	claim.Holders = make([][]check.PeerID, len(shelves))
	for i, holders := range shelves {
		for _, holder := range holders {
			if peer, known := c.shape.peers[holder.Peer]; known {
				claim.Holders[i] = append(claim.Holders[i], peer)
			}
		}
	}
	c.checker.Archive.Archived(claim)
	c.archive.shelves[a.SHA256] = append(c.archive.shelves[a.SHA256], a.Shelves...)
}

// close lists every stretch of every archived item.
func (a *archive) close() (wanted []part.Wanted) {
	a.closed = true
	for item, shelves := range a.shelves {
		for _, stretch := range a.stretches[item] {
			wanted = append(wanted, part.Wanted{Stretch: stretch, Shelves: shelves})
			a.items = append(a.items, item)
		}
	}
	return wanted
}

// copies counts, for each item, the hosts that hold its scarcest stretch.
func (c *conductor) copies() map[string]int {
	copies := map[string]int{}
	for i, item := range c.archive.items {
		var hosts []check.HostID
		for _, m := range c.machines {
			if m.final != nil {
				hosts = append(hosts, m.final.Holders[i]...)
			}
		}
		slices.Sort(hosts)
		n := len(slices.Compact(hosts))
		if least, seen := copies[item]; !seen || n < least {
			copies[item] = n
		}
	}
	return copies
}
