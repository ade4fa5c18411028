package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/station"
)

// Curation is one decision of the operator about what the archive shows. Exactly one of its last five fields is set.
type Curation struct {
	// Filters pick the files to withdraw, restore or publish.
	Filters            []catalogue.Filter
	At, Within         string // narrow each filter, as in Filter.Around
	NeedsChunks        bool   // an edition must have some of the show
	LastOrigin, GiveUp bool   // as in registrar.Closing
	Withdraw, Restore  bool
	Close              bool
	Publish            *edition.About
	Mark               *catalogue.Moment
}

// CurateAtOrigin has the origin that runs on a data folder sign a decision.
func CurateAtOrigin(ctx context.Context, dataDir string, c Curation, emit func(station.AddEvent)) error {
	return runAtOrigin(ctx, dataDir, adminJob{Curate: &c}, errNotStarted(dataDir), emit)
}

// curator carries out one Curation.
type curator struct {
	Curation
	*registrar.Registrar
	fetcher *client.Fetcher
	emit    func(station.AddEvent)
}

func (o *Origin) curate(ctx context.Context, r *registrar.Registrar, job Curation, emit func(station.AddEvent)) error {
	o.curating.Lock() // so that no file is withdrawn while it goes into an edition
	defer o.curating.Unlock()
	c := curator{job, r, ownSource(r.Node, nil).Fetcher, emit}
	switch {
	case job.Close:
		err := r.Close(ctx, registrar.Closing{LastOrigin: job.LastOrigin, GiveUp: job.GiveUp})
		if err == nil {
			emit(station.AddEvent{Event: "closed", Unproven: r.Status().Unproven > 0, Untrusted: !r.NeedsTrusted()})
		}
		return err
	case r.Closed():
		return registrar.ErrClosed
	case job.Mark != nil:
		decision, err := job.Mark.Decision()
		if err != nil {
			return err
		}
		return c.decide(ctx, decision)
	case job.Publish != nil:
		return c.publish(ctx, o.cfg)
	case job.Withdraw || job.Restore:
		return c.withdraw(ctx)
	}
	return errOtherRelease
}

func (c curator) decide(ctx context.Context, decisions ...catalogue.File) error {
	err := c.Settle(ctx, decisions...)
	if err == registrar.ErrFewTold || errors.Is(err, registrar.ErrUnsure) {
		return fmt.Errorf("the origin has recorded it, but %w", err)
	}
	return err
}

// pick returns the files that the filters match, apart by whether they are withdrawn. It fails on a name that matches none.
func (c curator) pick(ctx context.Context) (listed, withdrawn []catalogue.Item, err error) {
	for _, filter := range c.Filters {
		if err := filter.Around(c.At, c.Within, func() ([]catalogue.Moment, error) { return client.Moments(ctx, c.fetcher.Index) }); err != nil {
			return nil, nil, err
		}
		found, err := client.Select(ctx, c.fetcher.Index, filter, nil)
		if err != nil {
			return nil, nil, err
		}
		matched := found.Items
		if c.Publish == nil {
			matched = slices.Concat(matched, found.Withdrawn)
		}
		if unknown := filter.Unmatched(matched); len(unknown) > 0 {
			return nil, nil, fmt.Errorf("%s: %w", unknown[0], found.Coverage.NoSuch("item"))
		}
		if c.Publish != nil {
			if found.Items, err = client.OnlyOnAir(ctx, c.fetcher.Index, found.Items, filter.Wanted); err != nil {
				return nil, nil, fmt.Errorf("nothing was published: %w", err)
			}
		}
		listed, withdrawn = append(listed, found.Items...), append(withdrawn, found.Withdrawn...)
	}
	return catalogue.Order(listed), catalogue.Order(withdrawn), nil
}

// withdraw also restores. It signs a record for files that are so already, which tells the keepers again.
func (c curator) withdraw(ctx context.Context) error {
	listed, withdrawn, err := c.pick(ctx)
	if err != nil {
		return err
	}
	items, event := slices.Concat(listed, withdrawn), "withdrawn"
	if items, err = c.withoutLongerNames(items); err != nil {
		return err
	}
	if c.Restore {
		isListed := map[*catalogue.File]bool{}
		for _, it := range listed {
			isListed[it.File] = true
		}
		if items, event = slices.DeleteFunc(items, func(it catalogue.Item) bool { return isListed[it.File] }), "restored"; len(items) == 0 {
			return errors.New("none of these files is withdrawn")
		}
	}
	if err = c.checkOneNameEach(items); err == nil && !c.Restore {
		err = c.checkWithdrawable(ctx, items)
	}
	if err != nil {
		return fmt.Errorf("nothing was %s: %w", event, err)
	}
	var decisions []catalogue.File
	for _, it := range items {
		if capitals, needed := catalogue.Capitals(it); needed { // first, so that no list has the withdrawal without it
			decisions = append(decisions, capitals)
		}
		decisions = append(decisions, catalogue.Withdrawal(it, c.Restore))
	}
	if err := c.decide(ctx, decisions...); err != nil {
		return err
	}
	for _, it := range items {
		c.emit(station.AddEvent{Event: event, Item: it.Path(), SHA256: hex.EncodeToString(it.Hash[:]), Size: &it.Size})
	}
	return nil
}

// withoutLongerNames leaves a SHA-256 only the name that a filter's Name gives exactly, if there is one. Name also matches those that begin with it.
func (c curator) withoutLongerNames(items []catalogue.Item) ([]catalogue.Item, error) {
	for _, filter := range c.Filters {
		matcher, err := filter.Matcher()
		if err != nil {
			return nil, err
		}
		exact := map[[sha256.Size]byte]bool{}
		isExact := func(it catalogue.Item) bool {
			return catalogue.NormalName(it.Path()) == catalogue.NormalName(filter.Name)
		}
		for _, it := range items {
			exact[it.Hash] = exact[it.Hash] || matcher.WantsByHash(it) && isExact(it)
		}
		items = slices.DeleteFunc(items, func(it catalogue.Item) bool { return exact[it.Hash] && !isExact(it) })
	}
	return items, nil
}

// checkOneNameEach fails if a SHA-256 has picked several names.
// A frame that was saved under a second name by mistake may be another's correction, which withdrawing it would undo.
func (c curator) checkOneNameEach(items []catalogue.Item) error {
	for _, filter := range c.Filters {
		matcher, err := filter.Matcher()
		if err != nil {
			return err
		}
		names := map[[sha256.Size]byte]string{}
		for _, it := range items {
			if !matcher.WantsByHash(it) {
				continue
			}
			if other, seen := names[it.Hash]; seen && catalogue.NormalName(other) != catalogue.NormalName(it.Path()) {
				return fmt.Errorf("both %s and %s have the SHA-256 %x: choose one with --name", other, it.Path(), it.Hash)
			}
			names[it.Hash] = it.Path()
		}
	}
	return nil
}

func (c curator) checkWithdrawable(ctx context.Context, items []catalogue.Item) error {
	if i := slices.IndexFunc(items, func(it catalogue.Item) bool { return it.Entry.Telescope == catalogue.Stream }); i >= 0 {
		return fmt.Errorf("%s is a chunk of the show", items[i].Path())
	}
	candidates, err := client.List(ctx, c.fetcher.Index, catalogue.Filter{Telescope: edition.Folder})
	if err != nil {
		return fmt.Errorf("it is unknown which files are in editions: %w", err)
	}
	for _, candidate := range slices.DeleteFunc(candidates, func(it catalogue.Item) bool { return !edition.MayBe(it) }) {
		e, err := readEdition(ctx, c.FS, c.fetcher, candidate)
		if errors.Is(err, edition.ErrInvalid) {
			continue // a station's file with such a name
		} else if err != nil {
			return fmt.Errorf("it is unknown which files are in editions: %w", err)
		}
		if i := slices.IndexFunc(items, func(it catalogue.Item) bool { return e.Has(it) || it.Hash == e.ID }); i >= 0 {
			return fmt.Errorf("%s is part of the edition %q, which must stay whole", items[i].Path(), e.Title)
		}
	}
	return nil
}

func (c curator) publish(ctx context.Context, cfg Config) error {
	if err := c.AwaitDecisions(ctx); err != nil {
		return fmt.Errorf("nothing was published: %w", err)
	}
	items, _, err := c.pick(ctx)
	if err != nil {
		return err
	}
	items = slices.DeleteFunc(items, func(it catalogue.Item) bool { return it.Standing == catalogue.Older || edition.MayBe(it) })
	if err := c.checkPublishable(ctx, items); err != nil {
		return fmt.Errorf("nothing was published: %w", err)
	}
	file, err := edition.Sign(cfg.Key, c.ArchiveLink(), *c.Publish, c.Env.Wall(), items)
	if err != nil {
		return err
	}
	id := edition.ID(sha256.Sum256(file))
	keepEdition(c.FS, id, file)
	if err := c.archiveEdition(ctx, cfg, id, file); err != nil {
		return err
	}
	e, err := edition.Open(file)
	if err == nil {
		c.emit(station.AddEvent{Event: "published", Item: edition.Folder + "/" + id.Name(), SHA256: id.String(), Files: new(int64(len(items))), Bytes: &e.Bytes,
			Link: edition.LinkTo(e.Link, id), Citation: e.Citation()})
	}
	return err
}

func (c curator) checkPublishable(ctx context.Context, items []catalogue.Item) error {
	if len(items) == 0 {
		return errors.New("no file matches")
	}
	if c.NeedsChunks && !slices.ContainsFunc(items, catalogue.Item.IsChunk) {
		return errors.New("--stream was given, but no chunk of the show matches")
	}
	if c.NeedsChunks && len(c.Filters) > 1 && !slices.ContainsFunc(items, func(it catalogue.Item) bool { return !it.IsChunk() }) {
		return errors.New("no file matches: for the show alone, give --telescope stream")
	}
	for _, it := range items {
		if it.Standing == catalogue.Unordered {
			return fmt.Errorf("which version of %s was added last is unknown: add the right one again, or give its SHA-256", it.Path())
		}
	}
	return c.fetcher.ConfirmFetchable(ctx, items)
}

// archiveEdition adds an edition's file as any other is added.
func (c curator) archiveEdition(ctx context.Context, cfg Config, id edition.ID, file []byte) error {
	dir, err := os.MkdirTemp("", "umbra-edition-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, id.Name())
	if err := os.WriteFile(path, file, 0o600); err != nil {
		return err
	}
	// An old time spares the wait for the file to be quiet.
	if err := os.Chtimes(path, time.Time{}, c.Env.Wall().Add(-5*time.Second)); err != nil {
		return err
	}
	job := station.AddJob{Telescope: edition.Folder, Paths: []string{path}, Receipt: filepath.Join(dir, "receipt")}
	depositor := c.Depositor(station.StationTimeout)
	depositor.ReportDebt = nil // a closing waits for this curation anyway
	return station.Add(ctx, job, cfg.Link, depositor, func(e station.AddEvent) {
		if e.Event == "waiting" {
			c.emit(e)
		}
	})
}
