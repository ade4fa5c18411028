package station

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// Adding a file makes it the newest version of its name, unless the origin finds that it would undo a correction. An entry from an earlier run of the origin does
// not show that it still is, because that run may have gone on to a version which nobody in reach knows.

// maxRenewing entries are registered again at once.
const maxRenewing = 8

// followVersions makes an entry come after the known versions of a name,
// even if the origin has lost them and its clock is behind.
func (s *adder) followVersions(entry *catalogue.Entry, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range s.known[name] {
		entry.Follow(it.Entry.Stamp())
	}
}

func (s *adder) newest(name string) catalogue.Item {
	return catalogue.Order(slices.Clone(s.known[name]))[0]
}

var errUndoesCorrection = errors.New("a later version has replaced these bytes. To undo that correction, give --revert. To keep it, leave this file out with --exclude")

// isReplaced reports whether the newest known version of a name of the receipt has other bytes.
func (s *adder) isReplaced(v version) bool { return s.newest(v.name).Hash != v.hash }

// reportedBeforeBreak reports whether a job that has resumed had already archived a version. It leaves that alone, as it would have without the break.
func (s *adder) reportedBeforeBreak(v version) bool {
	return !s.registered[v.name] && s.Archived[s.item(v.name)] == hex.EncodeToString(v.hash[:])
}

// isSurelyNewest reports whether a version of the receipt needs no new entry. With the origin off, no
// entry can be had, and the archive's list decides. The caller holds mu.
func (s *adder) isSurelyNewest(v version) bool {
	if s.reportedBeforeBreak(v) {
		return true
	}
	newest := s.newest(v.name)
	ofThisRun := s.originRun == 0 || newest.Entry.Stamp().Run == s.originRun
	return v == versionOf(newest.File) && (s.registered[v.name] || ofThisRun && !newest.OrderUnknown)
}

// renew has the origin sign again each entry whose files all seem to be the newest, and are not surely so.
// That uploads nothing. The files of any other entry, or of one that fails, are added in the usual way.
func (s *adder) renew(ctx context.Context, sound []catalogue.Item, copies client.CopyCount) {
	var entries []*catalogue.Entry
	doubtful, counted := map[*catalogue.Entry]int{}, map[*catalogue.File]bool{}
	for _, it := range sound {
		if v := versionOf(it.File); !counted[it.File] && s.newest(it.Name).Entry.Stamp() == it.Entry.Stamp() && !s.isSurelyNewest(v) {
			counted[it.File] = true // several paths may have the same name and bytes
			if doubtful[it.Entry]++; doubtful[it.Entry] == len(it.Entry.Files) {
				entries = append(entries, it.Entry)
			}
		}
	}
	group, ctx := task.WithGroup(ctx)
	group.SetLimit(maxRenewing)
	for _, old := range entries {
		entry := s.entryOnShelves(old, old.Files, copies)
		group.Try(func() error {
			reply, err := s.depositor.Register(ctx, &entry)
			if err == nil && reply.Entry != nil {
				err = s.record(reply, &entry)
			}
			return err
		})
	}
	group.Wait()
}

// entryOnShelves returns a new entry for files whose bytes are those of an old one.
func (s *adder) entryOnShelves(old *catalogue.Entry, files []catalogue.File, copies client.CopyCount) catalogue.Entry {
	entry := s.newEntry(files)
	entry.Saved = old.Saved
	for _, shelf := range old.Shelves {
		// Whoever an entry names keeps its copy for good, so the same hosts are named again if they can be.
		named := placement.Only(copies[shelf.ID], func(k *placement.Keeper) bool {
			return slices.ContainsFunc(shelf.Holders, func(h catalogue.Holder) bool { return h.Key == k.Key })
		})
		hosts := placement.Apart(slices.Concat(named, copies[shelf.ID]))
		shelf.Holders = nil
		for _, k := range hosts[:min(len(hosts), placement.Quorum)] {
			shelf.Holders = append(shelf.Holders, catalogue.Holder{Key: k.Key, Addr: k.Addr})
		}
		entry.Shelves = append(entry.Shelves, shelf)
	}
	return entry
}

// newEntry begins an entry that follows all known versions of its files.
func (s *adder) newEntry(files []catalogue.File) catalogue.Entry {
	// The station's clock stands in for an origin's that is behind, where nothing else orders two versions.
	entry := catalogue.Entry{Telescope: s.Telescope, Files: files, Added: catalogue.Nanos(s.env.Wall())}
	for _, place := range s.placed.given.Follows {
		entry.Follow(place)
	}
	for _, f := range files {
		s.followVersions(&entry, f.Name)
	}
	return entry
}

// record checks the entry that the origin has signed for some files, and adds it to the receipt.
func (s *adder) record(reply rpc.RegisterReply, asked *catalogue.Entry) error {
	signed, err := reply.Entry.Open(identity.Key(s.link.Key))
	if err != nil || !slices.Equal(signed.Files, asked.Files) || !slices.Equal(signed.Saved, asked.Saved) || len(reply.Holders) == 0 {
		return errors.New("the origin signed something other than these files")
	}
	link := invite.Link{Key: s.link.Key, Origins: s.link.Origins}
	for _, h := range reply.Holders[0] {
		link.Keepers = append(link.Keepers, invite.AddressOf(h.Addr))
	}
	if err := s.receipt.Add(link, reply.Entry, signed.Items()); err != nil {
		s.waiting(err) // the files are archived all the same, and the receipt tries again
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.learn(signed)
	for _, f := range signed.Files {
		s.registered[f.Name] = true
	}
	return nil
}
