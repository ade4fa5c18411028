package client

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"umbra/internal/archive/catalogue"
)

// ErrSuperseded says that a folder holds the version that has since taken an
// item's name in place of the item. That is how an edited file should look.
var ErrSuperseded = errors.New("a newer version has replaced it")

// Folder checks items against files: those that a Download wrote, or those that
// a station added. It is safe for concurrent use.
type Folder struct {
	// Current says that no version is newer than the items' newest. A receipt cannot know that.
	Current bool
	// WasWithdrawn, if set, is true for an item that a Download may have replaced with another of the items.
	WasWithdrawn func(catalogue.Item) bool

	root   linked
	items  []catalogue.Item
	names  map[*catalogue.File]string // where a Download of all the items puts each
	newest map[string]func() bool     // by path: whether the station's file is the newest version

	mu       sync.Mutex
	listings map[string]map[string][]string // by folder and folded name: the names on disk
}

// linked is a folder whose symbolic links are followed wherever they lead, as add follows a path that is one. It is only read.
type linked string

func (l linked) path(name string) string               { return filepath.Join(string(l), name) }
func (l linked) Stat(name string) (fs.FileInfo, error) { return os.Stat(l.path(name)) }
func (l linked) Readlink(name string) (string, error)  { return os.Readlink(l.path(name)) }
func (l linked) Open(name string) (*os.File, error)    { return os.Open(l.path(name)) }

// NewFolder prepares to check ordered items.
func NewFolder(root *os.Root, items []catalogue.Item) *Folder {
	f := &Folder{root: linked(root.Name()), items: items, names: map[*catalogue.File]string{}, newest: map[string]func() bool{}, listings: map[string]map[string][]string{}}
	for i, name := range namesOn(runtime.GOOS, items) {
		f.names[items[i].File] = filepath.ToSlash(name)
		if i > 0 && items[i-1].Path() == items[i].Path() && f.newest[items[i].Path()] == nil {
			newest := items[i-1]
			f.newest[newest.Path()] = sync.OnceValue(func() bool { return f.compare(newest.Name, newest) == nil })
		}
	}
	return f
}

// Verify looks for an item's bytes under each name that a Download may have
// given it, and if none exists, under its name at the station.
func (f *Folder) Verify(it catalogue.Item) error {
	err := f.find(it)
	if err != nil && f.WasWithdrawn != nil && f.WasWithdrawn(it) && f.gaveWay(it) {
		return ErrSuperseded
	}
	return err
}

// gaveWay reports whether another of the items has an item's plain name, and nothing has its marked one.
func (f *Folder) gaveWay(it catalogue.Item) bool {
	return slices.ContainsFunc(systems, func(system string) bool {
		plain := plainName(system, it)
		return errors.Is(f.compare(markedName(plain, it), it), fs.ErrNotExist) && slices.ContainsFunc(f.items, func(other catalogue.Item) bool {
			return other.Name == it.Name && other.Path() == it.Path() && f.compare(plain, other) == nil
		})
	})
}

func (f *Folder) find(it catalogue.Item) error {
	err := f.compare(f.names[it.File], it)
	if err == nil {
		return nil
	}
	// A Download of other items, or onto another drive, may have named it otherwise.
	tried := []string{f.names[it.File]}
	for _, system := range systems {
		plain := plainName(system, it)
		for _, name := range []string{plain, markedName(plain, it)} {
			if !slices.Contains(tried, name) && f.compare(name, it) == nil {
				if name == plain || it.Standing == catalogue.Older || it.Standing == catalogue.Unordered || plain != plainName(runtime.GOOS, it) || f.hasRival(plain) || f.hasOtherForm(it) {
					return nil
				}
				// Only the marked name has its bytes, so the plain name is wrong unless a later version has it.
				if err == ErrDiffers && !f.Current {
					return ErrSuperseded
				} else if errors.Is(err, fs.ErrNotExist) && !f.Current {
					return nil
				}
				return err
			}
			tried = append(tried, name)
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Up to the third release, a Download marked no telescope's folder.
	if !slices.Contains(tried, it.Path()) && f.compare(it.Path(), it) == nil {
		return nil
	}
	err = f.compare(it.Name, it)
	if holdsNewest := f.newest[it.Path()]; err == ErrDiffers && holdsNewest != nil && holdsNewest() {
		return ErrSuperseded
	}
	return err
}

// compare is Compare for a name that the disk may spell in another way.
func (f *Folder) compare(name string, it catalogue.Item) error {
	err := compare(f.root, filepath.FromSlash(name), it)
	if err == nil {
		return nil
	}
	// A mirror that deletes nothing may have an old version under the name, beside the marked one.
	marked := errors.Is(err, fs.ErrNotExist)
	for _, spelling := range slices.DeleteFunc(f.spellings(name, catalogue.NormalName, marked), func(s string) bool { return s == name }) {
		if other := compare(f.root, filepath.FromSlash(spelling), it); other == nil {
			return nil
		} else if errors.Is(err, fs.ErrNotExist) {
			err = other
		}
	}
	return err
}

// hasOtherForm reports whether another of the items has this one's name in another Unicode form or case. Then either may be marked.
func (f *Folder) hasOtherForm(it catalogue.Item) bool {
	return slices.ContainsFunc(f.items, func(other catalogue.Item) bool {
		return other.Path() != it.Path() && catalogue.FoldName(other.Path()) == catalogue.FoldName(it.Path())
	})
}

// hasRival reports whether the disk has a folder of that name, or something that some drives cannot tell from it.
func (f *Folder) hasRival(name string) bool {
	return slices.ContainsFunc(f.spellings(name, catalogue.FoldName, true), func(found string) bool {
		info, err := f.root.Stat(filepath.FromSlash(found))
		return found != name || err == nil && info.IsDir()
	})
}

// spellings returns the paths on disk that have the same form as name, and if asked also those with the marks of a mirror.
func (f *Folder) spellings(name string, form func(string) string, marked bool) []string {
	paths := []string{"."}
	for whole := range strings.SplitAfterSeq(name, "/") {
		var below []string
		part, isFolder := strings.CutSuffix(whole, "/")
		parts := []string{part}
		if marked {
			beside := besideOtherCase(part)
			parts = slices.Compact([]string{part, partForWget(part, !isFolder), beside, partForWget(beside, !isFolder)})
		}
		for _, dir := range paths {
			for _, part := range parts {
				for _, found := range f.list(dir)[catalogue.FoldName(part)] {
					if form(found) == form(part) {
						below = append(below, path.Join(dir, found))
					}
				}
			}
		}
		paths = below
	}
	return paths
}

// list reads a folder once. One that cannot be read offers no other spelling.
func (f *Folder) list(dir string) map[string][]string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.listings[dir] == nil {
		f.listings[dir] = map[string][]string{}
		entries, _ := os.ReadDir(f.root.path(filepath.FromSlash(dir)))
		for _, entry := range entries {
			folded := catalogue.FoldName(entry.Name())
			f.listings[dir][folded] = append(f.listings[dir][folded], entry.Name())
		}
	}
	return f.listings[dir]
}
