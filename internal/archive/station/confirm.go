package station

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A receipt says what was archived once. Before a job calls a file of the receipt archived, it reads the
// file, finds it in the archive's list, and has three hosts read their copies. Nothing is remembered from
// one job to the next: a write through a memory mapping moves none of a file's times, and copies get lost.

const suggestedEntries = 8

// version is what the archive knows a file by.
type version struct {
	name string
	time int64
	hash [sha256.Size]byte
}

func versionOf(f *catalogue.File) version { return version{f.Name, f.Time, f.Hash} }

// learn notes the versions in an entry of the receipt. The caller holds mu.
func (s *adder) learn(e *catalogue.Entry) {
	for _, it := range e.Items() {
		s.versions[it.Name] = append(s.versions[it.Name], it)
		s.known[it.Name] = append(s.known[it.Name], it)
	}
}

// suggestHolders has the keepers of a receipt's last entries asked too, so that a search works with the origin gone.
func (s *adder) suggestHolders(entries []*catalogue.Entry) {
	if s.depositor.Suggest == nil {
		return
	}
	for _, e := range slices.Backward(entries[max(0, len(entries)-suggestedEntries):]) {
		for _, h := range e.Shelves[0].Holders {
			s.depositor.Suggest(rpc.Contact{Key: h.Key, Addr: h.Addr})
		}
	}
}

// compareWithArchive forgets the receipt's versions that the archive does not list, and learns of later
// ones that were added with other receipts. It runs once a job, so that two watches which have
// different files of one name do not replace each other's for ever.
func (s *adder) compareWithArchive(ctx context.Context) error {
	listed := map[version]bool{}
	if len(s.versions) == 0 {
		s.findListed(ctx)
	}
	for len(s.versions) > 0 {
		clear(s.listed)
		_, err := s.depositor.Index.Search(ctx, catalogue.Filter{Telescope: s.Telescope, Records: true}, func(_ catalogue.Signed, items []catalogue.Item) {
			if items[0].Entry.IsRecord() {
				s.records.Note(items[0].Entry)
			}
			s.noteListed(items[0].Entry)
			for _, it := range items {
				if it.Entry.Telescope == s.Telescope && s.versions[it.Name] != nil {
					listed[versionOf(it.File)] = true
					s.known[it.Name] = append(s.known[it.Name], it)
				}
			}
		})
		if err == nil || errors.Is(err, client.ErrMayBeShort) {
			break
		}
		if !s.Watch || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		s.waiting(err)
		task.Sleep(ctx, s.depositor.Pause)
	}
	for name, items := range s.versions {
		s.versions[name] = slices.DeleteFunc(items, func(it catalogue.Item) bool {
			return !listed[versionOf(it.File)] && !s.reportedBeforeBreak(versionOf(it.File))
		})
	}
	if len(s.versions) > 0 && s.depositor.OriginRun != nil {
		s.originRun = s.depositor.OriginRun(ctx)
	}
	return nil
}

// needsReading reports whether only its bytes can tell if the receipt has a file.
func (s *adder) needsReading(f file) bool {
	_, read := s.read[f]
	return !read && slices.ContainsFunc(s.versions[f.name], func(it catalogue.Item) bool { return it.Size == f.size })
}

// inReceipt returns the receipt's items that have the file's time and bytes, once it has been read.
func (s *adder) inReceipt(f file) (items []catalogue.Item) {
	for _, it := range s.versions[f.name] {
		if v, read := s.read[f]; read && versionOf(it.File) == v {
			items = append(items, it)
		}
	}
	return items
}

// readVersion reads a whole file.
func readVersion(ctx context.Context, f file, buf []byte) (version, error) {
	hash := sha256.New()
	for from := int64(0); from < f.size; from += blockBytes {
		block := buf[:min(blockBytes, f.size-from)]
		err := fileBatch{[]file{f}, f.size}.readAt(block, from)
		hash.Write(block)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return version{}, err
		}
	}
	return version{f.name, f.listedTime(), [sha256.Size]byte(hash.Sum(nil))}, f.unchanged()
}

// countCopies has the items' holders read their copies.
func (s *adder) countCopies(ctx context.Context, items []catalogue.Item) client.CopyCount {
	fetcher := &client.Fetcher{Endpoint: s.depositor.Uploader.Endpoint(), Index: s.depositor.Index}
	copies, _ := fetcher.Count(ctx, items, true) // a failure confirms no copy, and adding then says what is wrong
	if counts := s.depositor.Counts; counts != nil {
		for id, keepers := range copies {
			copies[id] = placement.Only(keepers, counts)
		}
	}
	return copies
}

// forgetLost forgets those of the receipt's items of which under three hosts have a sound copy now,
// so that their files are added again. It returns the others.
func (s *adder) forgetLost(ctx context.Context, items []catalogue.Item) (sound []catalogue.Item, copies client.CopyCount) {
	if len(items) == 0 {
		return nil, nil
	}
	copies = s.countCopies(ctx, items)
	for _, it := range items {
		if hosts, _ := copies.Copies(it); hosts >= placement.Quorum {
			sound = append(sound, it)
			for _, shelf := range client.ShelvesOf(it) {
				s.holders.note(copies[shelf.ID])
			}
		} else {
			s.versions[it.Name] = slices.DeleteFunc(s.versions[it.Name], func(other catalogue.Item) bool { return other.File == it.File })
		}
	}
	return sound, copies
}
