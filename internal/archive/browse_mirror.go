package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// This file shows the archive as folders, which rclone and wget can mirror.

// mirrorSystem's rules give the names in folders. Mirroring tools adapt a name to their own drive.
const mirrorSystem = "linux"

// namesFor is client.Names for a reader that cannot be told of a doubt, so a version that only may be the newest does not get the plain name.
// In a mirror, nor do two Unicode forms of one name, which rclone and the index take for the same. They are no versions
// of each other, so no later date would tell a tool that the plain name had passed from one to the other.
func namesFor(system string, items []catalogue.Item) []string {
	items = slices.Clone(items)
	spellings, twoForms := map[string]string{}, map[string]bool{}
	for _, it := range items {
		normal := catalogue.NormalName(it.Path())
		if earlier, found := spellings[normal]; found && earlier != it.Path() {
			twoForms[normal] = true
		}
		spellings[normal] = it.Path()
	}
	for i, it := range items {
		if it.Standing == catalogue.Unordered || system == mirrorSystem && twoForms[catalogue.NormalName(it.Path())] {
			items[i].Standing = catalogue.Older
		}
	}
	return client.Names(system, items)
}

// childOf returns what a path is called in a folder above it: a file's name, or a folder's with its slash.
func childOf(path string, depth int) string { return strings.SplitAfter(path, "/")[depth] }

// headOf dates a correction by when it took the name, since it may have the size and the time of the frame that it replaces.
func headOf(it catalogue.Item) head {
	const second = int64(time.Second)
	if date := it.FileDate(); date < -second || date >= second {
		return head{it.Size, date}
	}
	return head{it.Size, second} // to HTTP servers and to wget, the two seconds around the start of 1970 mean no date
}

// wholePage is page for a client that cannot be told of a doubt, so it refuses a list that may be short.
// A client that syncs deletes and replaces files to match the list, so it gets only a current one that is proven.
func (s *browser) wholePage(r *http.Request, archive httpSource, q catalogue.Query) (*client.View, []catalogue.Item, catalogue.Page, error) {
	if listsForMirror(r) {
		archive.Remote.ProveViews(r.Context())
		s.files.forgetIf(func(kept *client.View) bool { return kept.Coverage.Unproven && !kept.TriedProof })
	}
	view, items, page, err := s.page(r.Context(), archive, q)
	switch {
	case err != nil:
	case view.MayBeShort:
		err = client.ErrMayBeShort
	case maySync(r) && !view.Coverage.Current:
		err = fmt.Errorf("%w. A sync could delete newer files, so use 'umbra archive get' or wget", client.ErrNotCurrent)
	case maySync(r) && view.Coverage.Unproven:
		err = fmt.Errorf("%w. A sync could delete files, so use 'umbra archive get', or mirror from a keeper's own page", client.ErrTooLongToCheck)
	}
	return view, items, page, err
}

// namedItem is a file with its name in a folder, or one that stands for a folder below that.
type namedItem struct {
	catalogue.Item
	as string
}

// childrenOf yields what lies directly in a folder, and ends after an error. Names that differ only in case are marked, since the
// mirror's drive may take them for one. Those are not next to each other in the list, so it is read twice.
func childrenOf(ctx context.Context, view *client.View, folder string) iter.Seq2[namedItem, error] {
	return func(yield func(namedItem, error) bool) {
		var cases client.Cases
		for c, err := range childrenInAnyCase(ctx, view, folder) {
			if err != nil {
				yield(c, err)
				return
			}
			cases.Add(c.as)
		}
		for c, err := range childrenInAnyCase(ctx, view, folder) {
			if !yield(namedItem{c.Item, cases.Mark(c.as)}, err) {
				return
			}
		}
	}
}

// childrenInAnyCase is childrenOf for a drive that tells cases apart. It holds only those files in memory whose names could clash.
func childrenInAnyCase(ctx context.Context, view *client.View, folder string) iter.Seq2[namedItem, error] {
	return func(yield func(namedItem, error) bool) {
		depth := strings.Count(folder, "/")
		var rivals []catalogue.Item
		flush := func() bool {
			for i, name := range namesFor(mirrorSystem, rivals) {
				if !yield(namedItem{rivals[i], childOf(name, depth)}, nil) {
					return false
				}
			}
			rivals = rivals[:0]
			return true
		}
		for it, err := range view.All(ctx, catalogue.Query{Folder: "/" + folder}) {
			if err != nil {
				yield(namedItem{}, err)
				return
			}
			if len(rivals) > 0 && !client.MayClash(childOf(rivals[0].Path(), depth), childOf(it.Path(), depth)) && !flush() {
				return
			}
			rivals = append(rivals, it)
		}
		flush()
	}
}

// findChild looks through a whole folder for a name. The item is zero if there is none.
func (s *browser) findChild(r *http.Request, archive httpSource, folder, name string) (catalogue.Item, error) {
	view, _, _, err := s.wholePage(r, archive, catalogue.Query{Folder: "/" + folder, Limit: 1})
	if err != nil {
		return catalogue.Item{}, err
	}
	for c, err := range childrenOf(r.Context(), view, folder) {
		if err != nil || c.as == name || client.ForWget(c.as) == name {
			return c.Item, err
		}
	}
	return catalogue.Item{}, nil
}

// realFolder returns the folder in the archive that a mirror's folder stands for. They differ where a name was shortened.
func (s *browser) realFolder(r *http.Request, archive httpSource, folder string) (real string, err error) {
	for depth, part := range strings.SplitAfter(folder, "/") {
		if _, ok := client.NameBehind(strings.TrimSuffix(part, "/")); !ok {
			if it, err := s.findChild(r, archive, real, part); err != nil {
				return "", err
			} else if it.File != nil {
				part = childOf(it.Path(), depth)
			}
		}
		real += part
	}
	return real, nil
}

func (s *browser) mirror(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	if err := checkBroadcast(r, archive); err != nil {
		return err
	}
	if r.Method != methodPropfind && !strings.HasSuffix(r.URL.Path, "/") {
		err := s.mirrorPath(w, r.WithContext(allowLag(r.Context())), archive)
		if _, denied := errors.AsType[failure](err); !denied {
			return err
		}
	}
	return s.mirrorPath(w, r, archive)
}

func (s *browser) mirrorPath(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	path := r.PathValue("path")
	name := path[strings.LastIndexByte(path, '/')+1:]
	folder, err := s.realFolder(r, archive, strings.TrimSuffix(path, name))
	if err != nil {
		return err
	} else if name != "" {
		return s.mirrorFile(w, r, archive, folder, name)
	}
	view, first, _, err := s.wholePage(r, archive, catalogue.Query{Folder: "/" + folder, Limit: 1})
	if err != nil {
		return err
	} else if len(first) == 0 && path != "" {
		return absent(view.Coverage, "folder")
	}
	s.writeFolder(w, r, func(yield func(child) bool) {
		for c, err := range childrenOf(r.Context(), view, folder) {
			abortIf(err)
			if isWget(r) {
				c.as = client.ForWget(c.as)
			}
			if !yield(child{c.as, headOf(c.Item)}) {
				return
			}
		}
	})
	return nil
}

func (s *browser) mirrorFile(w http.ResponseWriter, r *http.Request, archive httpSource, folder, name string) error {
	as := name
	plain, marked := client.BehindCaseMark(name)
	if _, evident := client.NameBehind(plain); marked && evident { // which spares each of many such files a look through the whole folder
		_, same, _, err := s.wholePage(r, archive, catalogue.Query{Filter: catalogue.Filter{Wanted: []string{folder + name}}, Limit: 1})
		if err != nil {
			return err
		} else if len(same) == 0 {
			name = plain
		}
	}
	original, evident := client.NameBehind(name)
	if !evident {
		if it, err := s.findChild(r, archive, folder, name); err != nil {
			return err
		} else if it.File != nil {
			return s.serveByName(w, r, archive, it, as)
		}
	}
	// A name in the archive may itself look like that of an older version.
	wanted := catalogue.Filter{Wanted: slices.Compact([]string{folder + name, folder + original})}
	view, items, page, err := s.wholePage(r, archive, catalogue.Query{Filter: wanted, Limit: catalogue.MaxPageRows})
	if err != nil {
		return err
	}
	items = slices.DeleteFunc(items, func(it catalogue.Item) bool { // a name may also look like a SHA-256
		return !strings.HasPrefix(catalogue.NormalName(it.Path()), catalogue.NormalName(folder+original))
	})
	names := namesFor(mirrorSystem, items)
	for i := range names {
		names[i] = childOf(names[i], strings.Count(folder, "/"))
	}
	find := func(name string) int {
		if exact := slices.Index(names, name); exact >= 0 {
			return exact
		}
		return slices.IndexFunc(names, func(other string) bool { return catalogue.NormalName(other) == catalogue.NormalName(name) })
	}
	switch i := find(name); {
	case i >= 0:
		return s.serveByName(w, r, archive, items[i], as)
	case find(name+"/") >= 0:
		http.Redirect(w, r, r.URL.EscapedPath()+"/", http.StatusTemporaryRedirect)
		return nil
	case slices.ContainsFunc(items, func(it catalogue.Item) bool { return it.Path() == folder+name }):
		return failure{http.StatusConflict, errors.New("which version of this file was added last is unknown; its folder lists each under a name of its own")}
	case page.Next != nil: // the name has more versions than a page holds
		if it, err := s.findChild(r, archive, folder, name); err != nil {
			return err
		} else if it.File != nil {
			return s.serveByName(w, r, archive, it, as)
		}
	}
	return absent(view.Coverage, "file")
}

// serveByName is serveInFolder for a name that may get other bytes. Those always get a later date too. So a client
// that says that its file is later than this one keeps it, unless the list is current, or this peer has given it that file.
func (s *browser) serveByName(w http.ResponseWriter, r *http.Request, archive httpSource, item catalogue.Item, name string) error {
	has, err := http.ParseTime(r.Header.Get("If-Modified-Since"))
	served := archive.Remote.Memory()
	if err == nil && catalogue.Nanos(has) > headOf(item).date && !served.MayHaveLeft(downloadOf(r, item), has) {
		view, err := s.view(forbidLag(r.Context()), archive)
		if err != nil {
			return err
		}
		if !view.Coverage.Current && !hadTime(r.Context(), archive, item, has) {
			return fmt.Errorf("your file is later than the one in this list, and %w. If a download of it broke off, delete it", client.ErrNotCurrent)
		}
	}
	if err := checkOneVersion(r, item); err != nil {
		return err
	}
	return recordForWget(w, r, served, item, func(w http.ResponseWriter) error { return s.serveInFolder(w, r, archive, item, name) })
}

// hadTime reports whether an item's bytes were once added with the given time, to the second.
func hadTime(ctx context.Context, archive httpSource, item catalogue.Item, at time.Time) (had bool) {
	archive.Fetcher.Index.Search(ctx, catalogue.Filter{Wanted: []string{item.Path()}}, func(_ catalogue.Signed, versions []catalogue.Item) {
		had = had || slices.ContainsFunc(versions, func(v catalogue.Item) bool { return v.Hash == item.Hash && time.Unix(0, v.Time).Unix() == at.Unix() })
	})
	return had
}

// serveInFolder is serveItem for mirrors. They ask for the head of every file, to learn its size and time, and that needs no holder.
func (s *browser) serveInFolder(w http.ResponseWriter, r *http.Request, archive httpSource, item catalogue.Item, name string) error {
	file := *item.File
	file.Time, item.File = headOf(item).date, &file
	switch r.Method {
	case methodPropfind:
		writeProperties(w, r, child{name, headOf(item)}, nil)
	case http.MethodHead:
		sendItem(w, r, item, name, archive.Fetcher.Open(r.Context(), item, nil))
	default:
		return s.serveItem(w, r, archive, item, name)
	}
	return nil
}
