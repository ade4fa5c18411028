package sim

import (
	"crypto/ed25519"
	"encoding/hex"
	"math"
	"slices"
	"sync/atomic"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/lab/check"
)

// ledger is what a run keeps to check the archive.
type ledger struct {
	archiving bool // anything could be archived
	link      invite.Link

	// The director writes these, between windows.
	keepers    map[identity.Key]check.PeerID
	telescopes int
	clients    []*archiveClient
	scratch    string // their folder; empty until there is one

	// The origin's host writes these. Fetchers get no newer link once it is dead.
	archiveLink invite.Link
	shelves     map[string][]catalogue.Shelf // by the SHA-256 of an archived item
	replay      replayLedger
	fromBackup  []func() // the backup origin's changes, which wait for the end of the window

	fetching atomic.Int32 // clients that are not done
}

func (s *simulation) openLedger() {
	s.archiving = s.scenario.HasKeepers() || len(s.scenario.Ingests) > 0
	s.link = invite.Link{Key: s.key.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: originName, Port: firstPort}}}
	if s.scenario.HasIPv6() {
		s.link.Origins = append(s.link.Origins, invite.Address{Host: originIPv6Name, Port: firstPort})
	}
	if s.scenario.Backup != nil {
		s.link.Origins = append(s.link.Origins, invite.AddressOf(backupAddress))
	}
	s.archiveLink, s.keepers, s.shelves = s.link, map[identity.Key]check.PeerID{}, map[string][]catalogue.Shelf{}
}

// linkDoors makes the link of a broadcast with a hidden origin, once the first servers have their addresses.
func (s *simulation) linkDoors() {
	s.link.Origins = nil
	for _, addr := range s.origins(s.originAddress()) {
		s.link.Origins = append(s.link.Origins, invite.AddressOf(addr))
	}
	s.archiveLink = s.link
}

// closeLedger gives the checker the clients' results. It returns, for each
// archived item, the hosts on which a running keeper has its scarcest shelf intact.
func (s *simulation) closeLedger() (copies map[string]int) {
	for _, c := range s.clients {
		for _, note := range c.notes {
			s.checker.Note("%s", note)
		}
		if c.unfinished != "" {
			s.checker.Note("%s", c.unfinished)
		}
		for _, f := range c.fetches {
			s.checker.Archive.Fetched(f)
		}
	}
	s.noteListed()
	hosts := map[store.ID]int{}
	s.eachHost(func(h *host) {
		var sound []store.ID
		for _, a := range h.archivists {
			if a.process != nil {
				held, _ := store.List(a.mount)
				sound = append(sound, slices.DeleteFunc(held, func(id store.ID) bool { return slices.Contains(sound, id) || store.Check(a.mount, id) != nil })...)
			}
		}
		for _, id := range sound {
			hosts[id]++
		}
	})
	copies = map[string]int{}
	for item, shelves := range s.shelves {
		copies[item] = math.MaxInt
		for _, sh := range shelves {
			copies[item] = min(copies[item], hosts[sh.ID])
		}
	}
	return copies
}

// noteListed tells the checker which items the running keepers have signed entries for.
func (s *simulation) noteListed() {
	origin, seen := identity.KeyOf(s.key), map[catalogue.Position]bool{}
	note := func(signed catalogue.Signed) bool {
		if seen[signed.Position()] {
			return true
		}
		if entry, err := signed.Open(origin); err == nil {
			seen[signed.Position()] = true
			if entry.IsRecord() {
				s.replay.records = append(s.replay.records, entry)
			}
			holders := make([][]check.PeerID, len(entry.Shelves))
			for i, shelf := range entry.Shelves {
				for _, holder := range shelf.Holders {
					if peer, known := s.keepers[holder.Key]; known {
						holders[i] = append(holders[i], peer)
					}
				}
			}
			for _, item := range entry.Items() {
				s.checker.Archive.Listed(item.Path(), hex.EncodeToString(item.Hash[:]), holders)
			}
		}
		return true
	}
	s.eachHost(func(h *host) {
		for _, a := range h.archivists {
			if a.pledge == nil {
				continue
			}
			// A disk that the scenario has broken lists nothing, or only a part.
			if c, err := catalogue.Open(a.mount, origin, func() int64 { return 0 }); err == nil {
				_ = c.Since(nil, note)
			}
		}
	})
}

// killArchivists frees their coroutines.
func (s *simulation) killArchivists() {
	s.eachHost(func(h *host) {
		for len(h.archivists) > 0 {
			h.archivists[0].kill()
		}
	})
}
