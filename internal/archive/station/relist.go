package station

// Two releases need not pack a file into the same bytes. So a file that the archive has already, though the receipt does not say so,
// cannot be known by its shelves. It is known by its name and hash instead, and its entry is signed again with no upload.
// That hash is only the word of whoever added it, so this station first proves that the shelves give the file.

import (
	"context"
	"crypto/sha256"
	"hash"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// relistTimeout bounds the search for a telescope's entries by a job that has no receipt yet.
const relistTimeout = 10 * time.Second

// entryKey is an entry's first file.
type entryKey struct {
	name string
	size int64
}

// findListed is for a job that has no receipt yet. The search then only spares uploads, and new files wait behind it.
// A whole search waits for every keeper that has just died, so the origin's list is enough if it can be had.
func (s *adder) findListed(ctx context.Context) {
	ctx, cancel := task.WithTimeout(ctx, relistTimeout)
	defer cancel()
	filter := catalogue.Filter{Telescope: s.Telescope}
	note := func(_ catalogue.Signed, items []catalogue.Item) { s.noteListed(items[0].Entry) }
	if d := s.depositor; d.SearchOrigin == nil || !d.SearchOrigin(ctx, filter, note) {
		clear(s.listed)
		d.Index.Search(ctx, filter, note)
	}
}

// noteListed is for each entry that a search has found.
func (s *adder) noteListed(e *catalogue.Entry) {
	if key := (entryKey{e.Files[0].Name, e.Files[0].Size}); e.Telescope == s.Telescope {
		s.listed[key] = append(s.listed[key], e)
	}
}

// listedAs returns the entries that have exactly a batch's files, and those files as a new entry would have them.
func (s *adder) listedAs(ctx context.Context, b fileBatch) (entries []*catalogue.Entry, files []catalogue.File) {
	entries = slices.DeleteFunc(slices.Clone(s.listed[entryKey{b.files[0].name, b.files[0].size}]), func(e *catalogue.Entry) bool {
		return !slices.EqualFunc(e.Files, b.files, func(old catalogue.File, f file) bool { return old.Name == f.name && old.Size == f.size })
	})
	for i, f := range b.files {
		if len(entries) == 0 {
			break
		}
		v, err := readVersion(ctx, f, s.buf)
		if err != nil || s.checkContent(ctx, f) != nil {
			return nil, nil // the attempt to add it reports why
		}
		entries = slices.DeleteFunc(entries, func(e *catalogue.Entry) bool { return e.Files[i].Hash != v.hash })
		files = append(files, catalogue.File{Name: f.name, Size: f.size, Time: v.time, Hash: v.hash})
	}
	return entries, files
}

// makesShelves reports whether the batch gives exactly an entry's shelves: as it is, or packed if the entry's files are.
func (p *addPass) makesShelves(ctx context.Context, b fileBatch, e *catalogue.Entry) bool {
	sums := make([]hash.Hash, len(b.files))
	for i := range sums {
		sums[i] = sha256.New()
	}
	var saved []int64
	from := int64(0)
	for _, listed := range e.Shelves {
		to := min(from+store.MaxBytes, b.size)
		var manifest store.Manifest
		if e.SavedBytes() > 0 {
			s, err := p.shelve(ctx, b, from, sums)
			if err != nil {
				return false
			}
			s.release()
			manifest, saved = s.manifest, append(saved, s.saved...)
		} else {
			var plain store.Builder
			for at := from; at < to; at += blockBytes {
				block := p.buf[:min(blockBytes, to-at)]
				if b.readAt(block, at) != nil || ctx.Err() != nil {
					return false
				}
				plain.Write(block)
			}
			manifest = plain.Manifest()
		}
		if from = to; manifest.ID() != listed.ID {
			return false
		}
	}
	return from == b.size && (saved == nil || slices.Equal(saved, e.Saved))
}

// readsBack is for an entry that another release may have packed.
func (p *addPass) readsBack(ctx context.Context, e *catalogue.Entry) bool {
	fetcher := &client.Fetcher{Endpoint: p.depositor.Uploader.Endpoint(), Index: p.depositor.Index}
	return e.SavedBytes() > 0 && fetcher.ReadBack(ctx, e) == nil
}

// relist archives the batches whose bytes three hosts still have under an earlier entry, and returns the others.
func (p *addPass) relist(ctx context.Context, all []fileBatch) (left []fileBatch) {
	entries, files := make([][]*catalogue.Entry, len(all)), make([][]catalogue.File, len(all))
	var items []catalogue.Item
	for i, b := range all {
		entries[i], files[i] = p.listedAs(ctx, b)
		for _, e := range entries[i] {
			items = append(items, e.Items()[0])
		}
	}
	if len(items) == 0 {
		return all
	}
	copies, done := p.countCopies(ctx, items), make([]bool, len(all))
	group := task.NewGroup(ctx)
	group.SetLimit(maxRenewing)
	for i, b := range all {
		sound := slices.IndexFunc(entries[i], func(e *catalogue.Entry) bool {
			hosts, _ := copies.Copies(catalogue.Item{Entry: e})
			return hosts >= placement.Quorum && (p.makesShelves(ctx, b, e) || p.readsBack(ctx, e))
		})
		if sound < 0 {
			continue
		}
		group.Go(func() {
			if slices.ContainsFunc(b.files, func(f file) bool { return f.unchanged() != nil }) {
				return
			}
			entry := p.entryOnShelves(entries[i][sound], files[i], copies)
			reply, err := p.depositor.Register(ctx, &entry)
			if err != nil || reply.Entry == nil && len(reply.Withdrawn)+len(reply.Replaced) == 0 {
				return
			}
			var holders [][]*placement.Keeper
			for _, s := range entry.Shelves {
				holders = append(holders, copies[s.ID])
			}
			done[i] = p.conclude(b, &entry, reply, holders) == nil
		})
	}
	group.Wait()
	for i, b := range all {
		if !done[i] {
			left = append(left, b)
		}
	}
	return left
}
