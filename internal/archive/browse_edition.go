package archive

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/edition"
)

// This file shows each edition as folders, as browse_mirror.go does the whole archive.

const sumsFile = client.SumsFile

type openedEdition struct {
	*edition.Edition
	plain, apart, forWget func() editionNames
}

// editionNames are the names that an edition's files get on disk.
type editionNames struct {
	names []string    // in the edition's order
	files []namedItem // in the order of those names
}

// from returns the files from a file on, or from a folder's first. It is empty if there is no such file or folder.
func (n editionNames) from(wanted string) []namedItem {
	first, isFile := slices.BinarySearchFunc(n.files, wanted, func(f namedItem, name string) int { return strings.Compare(f.as, name) })
	rest, isFolder := n.files[first:], wanted == "" || strings.HasSuffix(wanted, "/")
	if isFile || isFolder && len(rest) > 0 && strings.HasPrefix(rest[0].as, wanted) {
		return rest
	}
	return nil
}

// namesIn returns a function that names an edition's files once, when it is first called.
func namesIn(e *edition.Edition, adapt func([]string) []string) func() editionNames {
	return sync.OnceValue(func() editionNames {
		n := editionNames{names: adapt(e.Names())}
		for i, name := range n.names {
			n.files = append(n.files, namedItem{e.Items[i], name})
		}
		slices.SortFunc(n.files, func(a, b namedItem) int { return strings.Compare(a.as, b.as) })
		return n
	})
}

// mostEditions are kept open, so that mirrors of several do not make the peer fetch their lists again and again.
const mostEditions = 4

// recentEditions are those that were asked for last. One never changes.
type recentEditions struct {
	mu     sync.Mutex
	latest []*recentEdition // the latest first
}

type recentEdition struct {
	id edition.ID
	recent[openedEdition]
}

func (r *recentEditions) of(id edition.ID) *recentEdition {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := &recentEdition{id: id}
	if i := slices.IndexFunc(r.latest, func(e *recentEdition) bool { return e.id == id }); i >= 0 {
		e = r.latest[i]
		r.latest = slices.Delete(r.latest, i, i+1)
	}
	r.latest = slices.Insert(r.latest[:min(len(r.latest), mostEditions-1)], 0, e)
	return e
}

func (s *browser) openEdition(ctx context.Context, archive httpSource, text string) (openedEdition, error) {
	id, err := edition.ParseID(text)
	if err != nil {
		return openedEdition{}, failure{http.StatusNotFound, err}
	}
	e, err := s.editions.of(id).get(replayLife, func() (e openedEdition, err error) {
		if e.Edition, err = edition.Fetch(ctx, archive.Fetcher, id); err != nil {
			return e, err
		}
		e.plain, e.apart = namesIn(e.Edition, slices.Clip), namesIn(e.Edition, client.KeepCasesApart)
		e.forWget = namesIn(e.Edition, func(names []string) []string {
			for i, name := range client.KeepCasesApart(names) {
				names[i] = client.ForWget(name)
			}
			return names
		})
		return e, nil
	})
	if errors.Is(err, edition.ErrUnknown) && !errors.Is(err, client.ErrNotCurrent) || errors.Is(err, edition.ErrInvalid) {
		return e, failure{http.StatusNotFound, err}
	}
	return e, err
}

func (s *browser) mirrorEdition(w http.ResponseWriter, r *http.Request, archive httpSource) error {
	e, err := s.openEdition(r.Context(), archive, r.PathValue("id"))
	if err != nil {
		return err
	}
	wanted, naming := r.PathValue("path"), e.apart
	if isWget(r) {
		naming = e.forWget
	}
	named := naming()
	if wanted != edition.FileName && wanted != sumsFile && len(named.from(wanted)) == 0 {
		named = e.plain() // each file also answers at the name that the edition gives it
	}
	own := func(name string) ([]byte, child) {
		content := e.File
		if name == sumsFile {
			content = e.Sums(named.names)
		}
		return content, child{name, head{int64(len(content)), catalogue.Nanos(e.Published)}}
	}
	switch rest := named.from(wanted); {
	case wanted == edition.FileName || wanted == sumsFile:
		if content, file := own(wanted); r.Method == methodPropfind {
			writeProperties(w, r, file, nil)
		} else {
			asDownload(w, wanted)
			serveContent(w, r, file.head, bytes.NewReader(content))
		}
	case len(rest) > 0 && rest[0].as == wanted:
		return s.serveOfEdition(w, r, archive, rest[0].Item, path.Base(wanted))
	case len(rest) > 0:
		var children []child
		for ; len(rest) > 0 && strings.HasPrefix(rest[0].as, wanted); rest = rest[1:] {
			if name := childOf(rest[0].as, strings.Count(wanted, "/")); len(children) == 0 || name != children[len(children)-1].name {
				children = append(children, child{name, headOf(rest[0].Item)})
			}
		}
		if wanted == "" {
			_, list := own(edition.FileName)
			_, sums := own(sumsFile)
			children = append(children, list, sums)
		}
		s.writeFolder(w, r, slices.Values(children))
	default:
		return failure{http.StatusNotFound, errors.New("the edition has no such file or folder")}
	}
	return nil
}

func (s *browser) serveOfEdition(w http.ResponseWriter, r *http.Request, archive httpSource, it catalogue.Item, name string) error {
	if r.Method != http.MethodGet {
		return s.serveInFolder(w, r, archive, it, name)
	}
	// The view is quick, but has no chunks, and no file that another origin withdrew without knowing of the edition.
	_, versions, _, _ := s.page(allowLag(r.Context()), archive, catalogue.Query{Filter: catalogue.Filter{Wanted: []string{it.Path()}}, Limit: defaultLimit})
	listed := slices.DeleteFunc(versions, func(other catalogue.Item) bool { return other.Hash != it.Hash })
	if len(listed) == 0 {
		var err error
		if listed, _, err = edition.Resolve(r.Context(), archive.Fetcher.Index, []catalogue.Item{it}, nil); len(listed) == 0 {
			return errors.Join(err, edition.ErrUnknown)
		}
	}
	listed[0].File, listed[0].ReplacedAt = it.File, 0 // for its time
	return s.serveInFolder(w, r, archive, listed[0], name)
}
