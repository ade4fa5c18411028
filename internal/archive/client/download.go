package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/pack"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// maxPieces are under way over all shelves, which bounds memory.
	maxPieces  = 120
	maxEntries = 32
	// maxOpenDirs are kept open for one entry, which bounds the descriptors.
	maxOpenDirs = 4

	// DownloadTimeout is long enough for gossip to spread a holder's new address, or news of a holder that
	// the entry does not name.
	DownloadTimeout = 20 * time.Second
	retryPause      = 2 * time.Second
)

// Download writes items below one folder. A file gets its name only when it is
// whole and verified, and what an interrupted run left is used again.
type Download struct {
	Fetcher *Fetcher
	Root    *os.Root // nothing is written outside it, whatever names and symbolic links say
	// Replace allows overwriting a file that has other bytes.
	Replace bool
	// CheckReplace, if set, can forbid that for an item.
	CheckReplace func(catalogue.Item) error
	// Current says that the items' list was current when the run began. CheckReplace is then asked only just before a file is overwritten,
	// and about one that a later run may have dated.
	Current bool
	// Withdrawn are items that an earlier run may have written. One whose name a folder now needs gets its marked name.
	Withdrawn []catalogue.Item
	// Timeout is how long to keep retrying a shelf whose holders give nothing. The time for which they have
	// given nothing of other shelves counts too, so that a run waits only once for each outage.
	Timeout time.Duration
	// Done is called with each item's result, from one goroutine at a time.
	Done func(item catalogue.Item, name string, err error)
	// Bytes counts the verified bytes that are in the folder.
	Bytes atomic.Int64

	system    string // whose rules the drive follows
	locations Locations
	pieces    *semaphore.Weighted
	report    sync.Mutex
	folders   sync.Map // those that makeFolder has made durable
	// One of naming is held between checking that a name is free and taking it. Names that a disk may confuse share one.
	naming [64]sync.Mutex
}

type target struct {
	catalogue.Item
	name string
	// dir is its folder, if that is open. Each step from the root would otherwise open every folder on the way again.
	dir *os.Root
	// failure is why its entry did not give it, and repeats are the other entries to try.
	failure error
	repeats []catalogue.Item
}

// Run fetches ordered items. One that fails does not stop the others.
func (d *Download) Run(ctx context.Context, items []catalogue.Item) {
	d.locations, _ = d.Fetcher.Locations(ctx, items) // if this fails, the holders named in the entries are still tried
	d.pieces = semaphore.NewWeighted(maxPieces)
	var entries []*catalogue.Entry
	targets := map[*catalogue.Entry][]target{}
	system := systemOf(d.Root)
	d.system = system
	names := namesOn(system, items)
	var newest catalogue.Item // of the name that the loop is at
	for i, name := range names {
		e := items[i].Entry
		if targets[e] == nil {
			entries = append(entries, e)
		}
		t := target{Item: items[i], name: name}
		if name != filepath.FromSlash(plainName(system, t.Item)) {
			t.ReplacedAt = 0 // no other bytes ever have a marked name
		}
		if i == 0 || items[i-1].Path() != t.Path() {
			newest = items[i]
		}
		d.moveAside(system, t, newest)
		targets[e] = append(targets[e], t)
	}
	taken := slices.Sorted(slices.Values(names))
	for _, it := range d.Withdrawn {
		plain := plainName(system, it)
		folder := filepath.FromSlash(plain + "/")
		if i, _ := slices.BinarySearch(taken, folder); i < len(taken) && strings.HasPrefix(taken[i], folder) {
			d.moveAside(system, target{Item: it, name: filepath.FromSlash(markedName(plain, it))}, it)
		}
	}
	for i, name := range names {
		marked := filepath.FromSlash(markedName(plainName(system, items[i]), items[i]))
		if _, isTaken := slices.BinarySearch(taken, marked); !isTaken && items[i].ReplacedAt != 0 {
			d.moveBack(ctx, items[i], marked, name)
		}
	}
	group := task.NewGroup(ctx)
	group.SetLimit(maxEntries)
	for _, e := range entries {
		if ctx.Err() != nil {
			break
		}
		group.Try(func() error {
			d.fetchEntry(ctx, targets[e])
			return nil
		})
	}
	group.Wait()
}

// fetchEntry fetches the targets that one entry has.
func (d *Download) fetchEntry(ctx context.Context, targets []target) {
	var needed []target
	dirs := map[string]*os.Root{}
	defer func() {
		for _, dir := range dirs {
			dir.Close()
		}
	}()
	for _, t := range targets {
		var err error
		if t.dir, err = d.openDir(filepath.Dir(t.name), dirs); err != nil {
			d.done(t, err)
		} else if !d.settled(ctx, t) {
			needed = append(needed, t)
		}
	}
	lost := d.fetchTargets(ctx, needed)
	var items []catalogue.Item
	for _, t := range lost {
		items = append(items, t.Item)
	}
	for i, repeats := range d.Fetcher.Repeats(ctx, items) {
		lost[i].repeats = repeats
	}
	for len(lost) > 0 {
		if len(lost[0].repeats) == 0 {
			d.done(lost[0], lost[0].failure)
			lost = lost[1:]
			continue
		}
		next := lost[0].repeats[0].Entry
		var together []target
		lost = slices.DeleteFunc(lost, func(t target) bool {
			if len(t.repeats) == 0 || t.repeats[0].Entry != next {
				return false
			}
			t.Item, t.repeats = t.repeats[0], t.repeats[1:]
			together = append(together, t)
			return true
		})
		lost = append(lost, d.fetchTargets(ctx, together)...)
	}
}

// fetchTargets fetches targets of one entry. It returns those that no holder gave, and reports the others.
func (d *Download) fetchTargets(ctx context.Context, targets []target) (lost []target) {
	var mu sync.Mutex
	done := func(t target, err error) {
		if t.failure = err; !errors.Is(err, ErrUnavailable) {
			d.done(t, err)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		lost = append(lost, t)
	}
	switch {
	case len(targets) == 0:
	case len(targets[0].Entry.Files) == 1:
		done(targets[0], d.fetchLarge(ctx, targets[0]))
	default:
		d.fetchSmall(ctx, targets, done)
	}
	return lost
}

// openDir makes a folder, and keeps it in dirs. Once an entry has maxOpenDirs, it gives nil for any other.
func (d *Download) openDir(name string, dirs map[string]*os.Root) (dir *os.Root, err error) {
	if dir = dirs[name]; dir != nil {
		return dir, nil
	}
	if err = d.makeFolder(name); err != nil || len(dirs) == maxOpenDirs {
		return nil, err
	}
	if dir, err = d.Root.OpenRoot(name); err == nil {
		dirs[name] = dir
	}
	return dir, err
}

// makeFolder makes a folder and those above it, so that they outlast a power cut.
func (d *Download) makeFolder(name string) error {
	err := d.Root.MkdirAll(name, 0o777)
	if _, durable := d.folders.Load(name); durable || err != nil {
		return err
	}
	for above := name; above != "." && err == nil; {
		above = filepath.Dir(above)
		err = syncFolder(d.Root, above)
	}
	if err == nil {
		d.releaseClaims(name)
		d.folders.Store(name, true)
	}
	return err
}

// place returns the nearest open folder of a target, and its name below that.
func (d *Download) place(t target) (*os.Root, string) {
	if t.dir == nil {
		return d.Root, t.name
	}
	return t.dir, filepath.Base(t.name)
}

// moveAside renames the file that an earlier run wrote for an item, if a newer
// version or a folder has since taken the item's plain name.
func (d *Download) moveAside(system string, t target, newest catalogue.Item) {
	plain := filepath.FromSlash(plainName(system, t.Item))
	if plain == t.name || compare(d.Root, plain, t.Item) != nil || d.mayBeNewestAgain(plain, t, newest) {
		return
	}
	// An item that was older, and then the newest again, is already under both names.
	if _, err := d.Root.Lstat(t.name); errors.Is(err, fs.ErrNotExist) || compare(d.Root, t.name, t.Item) == nil {
		d.Root.Rename(plain, t.name) // if it fails, the item that wants the name reports the file in its way
	}
}

// mayBeNewestAgain reports whether a version that the items call older may have got its name back since they were listed.
// Without a current list, the file's date tells, since a name gets a later one each time that it gets other bytes.
func (d *Download) mayBeNewestAgain(name string, t target, newest catalogue.Item) bool {
	if d.CheckReplace == nil || t.Standing != catalogue.Older {
		return false
	}
	info, err := d.Root.Stat(name)
	datedLater := err != nil || catalogue.Nanos(info.ModTime()) > newest.FileDate()
	if d.Current && !datedLater {
		return false
	} else if newest.Standing == catalogue.Older {
		return true // none of the items needs the name, so there is no reason to take the risk
	}
	reason := d.CheckReplace(newest)
	if reason == nil || reason == errHasNewer {
		return reason != nil
	}
	return datedLater
}

// moveBack undoes moveAside for a version that is the newest again. A copy under the marked name would tell Folder that it has been replaced.
func (d *Download) moveBack(ctx context.Context, it catalogue.Item, marked, name string) {
	if compare(d.Root, marked, it) != nil {
		return
	}
	err := compare(d.Root, name, it)
	if err == nil || errors.Is(err, fs.ErrNotExist) || err == ErrDiffers && d.mayReplace(ctx, target{Item: it, name: name}) == nil {
		d.Root.Rename(marked, name) // if it fails, the item is fetched again
	}
}

func (d *Download) source(s catalogue.Shelf) *Source {
	source := d.Fetcher.Source(s, d.locations)
	source.patience = d.Timeout
	return source
}

func (d *Download) done(t target, err error) {
	d.report.Lock()
	defer d.report.Unlock()
	d.Done(t.Item, t.name, err)
}

// ErrDiffers says that a file is not the item of its name.
var ErrDiffers = errors.New("the file here has other bytes")

var errNeedsReplace = fmt.Errorf("%w: move it away, or use --replace", ErrDiffers)

// readable is a folder that compare can look into.
type readable interface {
	Stat(name string) (fs.FileInfo, error)
	Readlink(name string) (string, error)
	Open(name string) (*os.File, error)
}

// compare checks a file below root against an item.
func compare(root readable, name string, item catalogue.Item) error {
	if info, err := root.Stat(name); err != nil {
		if _, noLink := root.Readlink(name); noLink == nil && errors.Is(err, fs.ErrNotExist) {
			return ErrDiffers // a link that leads nowhere now is still the owner's
		}
		return err
	} else if !info.Mode().IsRegular() || info.Size() != item.Size {
		return ErrDiffers
	}
	f, err := root.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, f); err != nil {
		return err
	}
	if [sha256.Size]byte(sum.Sum(nil)) != item.Hash {
		return ErrDiffers
	}
	return nil
}

// settled reports whether a target is already there or must not be overwritten. If so, it calls Done.
func (d *Download) settled(ctx context.Context, t target) bool {
	dir, name := d.place(t)
	err := compare(dir, name, t.Item)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false
	case err == ErrDiffers:
		if d.Current && d.Replace {
			return false
		} else if d.Current {
			err = errNeedsReplace
		} else if err = d.mayReplace(ctx, t); err == nil {
			return false
		}
	case err == nil:
		d.Bytes.Add(t.Size)
		// The name may have had other bytes since this file was written.
		if info, err := dir.Stat(name); err == nil && t.ReplacedAt != 0 && catalogue.Nanos(info.ModTime()) < t.ReplacedAt {
			dir.Chtimes(name, time.Time{}, time.Unix(0, t.ReplacedAt))
		}
	}
	d.done(t, err)
	return true
}

// mayReplace returns the reason, if any, to keep a file that has a target's name and other bytes.
func (d *Download) mayReplace(ctx context.Context, t target) error {
	var reason error
	if d.CheckReplace != nil {
		reason = d.CheckReplace(t.Item)
	}
	if reason == nil && d.Replace && (d.system == "windows" || d.system == "darwin") {
		reason = d.checkOtherCases(ctx, t)
	}
	switch {
	case reason != nil:
		return fmt.Errorf("%w, and was kept: %w. To replace it all the same, move it away", ErrDiffers, reason)
	case !d.Replace:
		return errNeedsReplace
	}
	return nil
}

// checkOtherCases fails if the file under a target's name may be that of an item whose name differs only in case.
func (d *Download) checkOtherCases(ctx context.Context, t target) error {
	if t.IsChunk() {
		return nil
	}
	dir, name := d.place(t)
	listed, err := Select(ctx, d.Fetcher.Index, catalogue.Filter{Telescope: t.Entry.Telescope, Name: t.Name}, nil)
	for _, it := range listed.Items {
		if it.Path() != t.Path() && catalogue.FoldName(it.Path()) == catalogue.FoldName(t.Path()) && compare(dir, name, it) == nil {
			return fmt.Errorf("it is %s, whose name this drive takes for the same. A fetch of both keeps both", it.Path())
		}
	}
	return err
}

// fetchSmall fetches small files that share one shelf.
func (d *Download) fetchSmall(ctx context.Context, targets []target, done func(target, error)) {
	slices.SortFunc(targets, func(a, b target) int { return cmp.Compare(a.Offset, b.Offset) })
	var pieces []int
	for _, t := range targets {
		pieces = piecesOf(pieces, t.Offset, t.Offset+t.Stored())
	}
	s := targets[0].Entry.Shelves[0]
	weight := int64(min(store.Pieces(s.Size), maxPieces))
	if task.Acquire(ctx, d.pieces, weight) != nil {
		return
	}
	defer d.pieces.Release(weight)
	data, have := make([]byte, s.Size), map[int]bool{}
	finish := func(t target, failure error) {
		content, err := pack.Unpack(data[t.Offset:][:t.Stored()], t.Size)
		if err != nil || sha256.Sum256(content) != t.Hash {
			done(t, cmp.Or(failure, err, errMisdescribed))
			return
		}
		d.Bytes.Add(t.Size)
		done(t, d.write(ctx, t, func(f *os.File) error { _, err := f.Write(content); return err }))
	}
	// A file is written as soon as its pieces are here, so that an interruption costs none that has come.
	var mu sync.Mutex
	arrived := func(piece int) (whole []target) {
		mu.Lock()
		defer mu.Unlock()
		have[piece] = true
		targets = slices.DeleteFunc(targets, func(t target) bool {
			if slices.ContainsFunc(piecesOf(nil, t.Offset, t.Offset+t.Stored()), func(needed int) bool { return !have[needed] }) {
				return false
			}
			whole = append(whole, t)
			return true
		})
		return whole
	}
	failure := d.source(s).Pieces(ctx, pieces, func(piece int, p []byte) error {
		copy(data[piece*store.PieceBytes:], p)
		for _, t := range arrived(piece) {
			finish(t, nil)
		}
		return nil
	})
	for _, t := range targets {
		finish(t, failure)
	}
}

// fetchLarge fetches a file that fills one or more shelves, several shelves at once. Each is added to the
// file's hash as soon as those before it are, while its bytes are still cached.
func (d *Download) fetchLarge(ctx context.Context, t target) error {
	return d.write(ctx, t, func(f *os.File) error {
		info, err := f.Stat()
		if err != nil {
			return err
		}
		group, ctx := task.WithGroup(ctx)
		sum := sha256.New()
		previous := make(chan struct{})
		close(previous)
		var writing sync.Mutex // the kernel lets one write at a time, and the others spin
		write := func(data []byte, at int64) error {
			writing.Lock()
			defer writing.Unlock()
			n, err := f.WriteAt(data, at)
			d.Bytes.Add(int64(n))
			return err
		}
		for _, part := range t.Parts() {
			weight := int64(min(store.Pieces(part.Stored), maxInFlight))
			if err = task.Acquire(ctx, d.pieces, weight); err != nil {
				break
			}
			before, hashed, fill := previous, make(chan struct{}), d.fillPlain
			if part.Packed() {
				fill = d.fillPacked
			}
			group.Try(func() error {
				err := fill(ctx, f, write, part, info.Size())
				d.pieces.Release(weight)
				if err != nil {
					return err
				}
				if _, ok := task.Recv(ctx, before); !ok {
					return ctx.Err()
				}
				defer close(hashed)
				_, err = io.CopyBuffer(sum, io.NewSectionReader(f, part.At, part.Size), make([]byte, min(part.Size+1, store.PieceBytes)))
				return err
			})
			previous = hashed
		}
		if err := cmp.Or(group.Wait(), err); err != nil {
			return err
		}
		if [sha256.Size]byte(sum.Sum(nil)) != t.Hash {
			return errMisdescribed
		}
		return nil
	})
}

// fillPlain makes f hold a part that has a shelf to itself. The file's first old bytes are from an earlier run.
func (d *Download) fillPlain(ctx context.Context, f *os.File, write func([]byte, int64) error, part catalogue.Part, old int64) error {
	s, start := part.Shelf, part.At
	if s.Size == 0 {
		return nil
	}
	source := d.source(s)
	pieces := piecesOf(nil, 0, s.Size)
	if old > start {
		m, err := source.Manifest(ctx)
		if err != nil {
			return err
		}
		buf := make([]byte, store.PieceBytes)
		pieces = slices.DeleteFunc(pieces, func(piece int) bool {
			offset, length := m.Span(piece)
			n, _ := f.ReadAt(buf[:length], start+offset)
			sound := m.Check(piece, buf[:n]) == nil
			if sound {
				d.Bytes.Add(int64(n))
			}
			return sound
		})
	}
	return source.Pieces(ctx, pieces, func(piece int, data []byte) error {
		return write(data, start+int64(piece)*store.PieceBytes)
	})
}
