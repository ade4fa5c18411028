package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/lab/knownbug"
)

func TestAReaderFindsALinksKeeperWhoseKeyHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		l.addKeeper(archiveFiles, nil)
		reader := l.reader()
		_, former, _ := ed25519.GenerateKey(nil)
		reader.Suggest(rpc.Contact{Key: identity.KeyOf(former), Addr: reader.Network.Keepers()[0].Addr})
		if _, _, err := reader.Locate(t.Context(), nil, 1); err != nil {
			t.Error(err)
		}
	})
}

func TestAKeeperThatIsFarBehindDoesNotSpoilASlowOnesList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		// Only a search with no filter gets the first entries, and those take long to send.
		l.addKeeper(archiveFiles, func(n *membership.Node) {
			rpc.Search.Handle(n.Mux, func(ctx context.Context, _ rpc.Contact, request rpc.SearchRequest) (rpc.SearchReply, error) {
				from, end := uint32(archiveFiles-1), uint32(archiveFiles)
				if request.Filter.Name == "" {
					task.Sleep(ctx, 2*time.Second)
					from, end = request.From[1], min(request.From[1]+100, archiveFiles)
				}
				return rpc.SearchReply{Entries: l.signed[from:end], Reached: catalogue.Heads{1: end}, SyncState: rpc.SyncState{Informed: true, Quiet: true}}, nil
			})
		})
		l.addKeeper(10, nil)
		reader := l.reader()
		reader.Timeout = 0
		if items, err := List(t.Context(), reader, catalogue.Filter{Name: fmt.Sprint(1000 + archiveFiles - 1)}); err != nil || len(items) != 1 {
			t.Errorf("the list has %d files (%v)", len(items), err)
		}
	})
}

func TestTwoKeepersTogetherCannotLeaveAFileOutOfAListOfAllFiles(t *testing.T) {
	for _, hidden := range []int{0, 200} { // without the last entry, a list is only an older one
		for _, filter := range []catalogue.Filter{{}, {NoStream: true}} {
			synctest.Test(t, func(t *testing.T) {
				l := newLibrarians(t)
				l.addKeeper(archiveFiles, l.hides(hidden, true))
				l.addKeeper(archiveFiles, l.hides(hidden, true))
				items, err := List(t.Context(), l.reader(), filter)
				if !errors.Is(err, ErrMayBeShort) {
					t.Errorf("with entry %d hidden from %+v, the list has %d files (%v)", hidden, filter, len(items), err)
				}
			})
		}
	}
}

func TestTwoKeepersTogetherCannotLeaveAFileOutOfAListWithAFilter(t *testing.T) {
	hidden := fmt.Sprint(strings.Repeat("folder/", 120), 1200)
	for filter, want := range map[*catalogue.Filter]int{{Telescope: "east"}: archiveFiles, {Name: "120?"}: 10, {Name: "1200"}: 1, {Wanted: []string{"east/folder"}}: archiveFiles, {Wanted: []string{"east/" + hidden}}: 1} {
		for _, truth := range []string{"nobody", "their own logs", "the origin", "a third keeper"} {
			synctest.Test(t, func(t *testing.T) {
				l := newLibrarians(t)
				for range 2 {
					l.addKeeper(archiveFiles, l.hides(200, truth != "their own logs"))
				}
				if truth == "the origin" {
					l.open(l.origin, l.key, archiveFiles, nil)
				} else if truth == "a third keeper" {
					l.addKeeper(archiveFiles, nil)
				}
				reader := l.reader()
				reader.Timeout = 10 * time.Second
				items, err := List(t.Context(), reader, *filter)
				if truth == "nobody" && !errors.Is(err, ErrMayBeShort) || truth != "nobody" && len(items) != want {
					t.Errorf("where %s can tell the truth, %.40v gives %d of %d files (%v)", truth, *filter, len(items), want, err)
				}
			})
		}
	}
}

func TestAFilteredListReadsOnlyTheStartOfALargeArchivesLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		for size := 0; size < 2*maxFilterProofBytes; {
			e := &catalogue.Entry{Telescope: "west", Shelves: []catalogue.Shelf{{}}}
			for i := range 100 {
				e.Files = append(e.Files, catalogue.File{Name: fmt.Sprint(strings.Repeat("folder/", 120), len(l.signed), "-", i)})
			}
			size += len(l.sign(e)[0])
		}
		l.sign(&catalogue.Entry{Telescope: "west", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: "last"}}})
		l.addKeeper(len(l.signed), nil)
		l.addKeeper(len(l.signed), nil)
		reader := l.reader()
		reader.Timeout = time.Minute
		items, coverage, err := ListCovered(t.Context(), reader, catalogue.Filter{Name: "last"})
		if !coverage.Report(false).Unproven {
			t.Errorf("the list does not say that it rests on two keepers: %v", coverage)
		}
		// Peers with no gossip never say that they are up to date, which is the plain ErrMayBeShort.
		if read := reader.logs.size(); len(items) != 1 || errors.Is(err, errUnproven) || read < maxFilterProofBytes || read > maxFilterProofBytes+2*rpc.PageBytes {
			t.Errorf("the list has %d files after %d bytes of the logs (%v)", len(items), read, err)
		}
	})
}

// addPageLiars adds two keepers that leave the same row off each page, and claim to have so many files.
func (l *librarians) addPageLiars(files int64, alsoCorrupt func(*membership.Node)) {
	for range 2 {
		l.addKeeper(archiveFiles, func(n *membership.Node) {
			rpc.List.Handle(n.Mux, func(_ context.Context, _ rpc.Contact, q catalogue.Query) (reply rpc.ListReply, err error) {
				if reply.Heads, reply.Files, reply.SyncState.Informed = n.Catalogue.Heads(), files, true; q.Limit > 0 {
					reply.Page, err = n.Catalogue.Page(q)
					dropsARow(&reply.Page)
					reply.Digest = reply.Page.Digest()
				}
				return reply, err
			})
			alsoCorrupt(n)
		})
	}
}

func TestTwoKeepersTogetherCannotPassAShortPageForWhole(t *testing.T) {
	for name, c := range map[string]struct {
		claimed       int64
		hidden, files int // a negative entry is none
	}{"in a small archive": {archiveFiles, -1, 10}, "if they withhold the entry": {archiveFiles, 200, 9}, "if they call it large": {maxOwnPageFiles + 1, -1, 9}} {
		synctest.Test(t, func(t *testing.T) {
			l := newLibrarians(t)
			l.addPageLiars(c.claimed, l.hides(c.hidden, true))
			reader := l.reader()
			reader.OwnPages, reader.Timeout = true, 3*time.Second
			var items []catalogue.Item
			var warned bool
			for range 3 { // the reader's line is too slow for the first view to have all the entries
				v, err := reader.View(t.Context())
				l.must(err)
				items, _, err = v.Page(t.Context(), catalogue.Query{Filter: catalogue.Filter{Name: "120?"}, Limit: 50})
				l.must(err)
				if warned = v.MayBeShort || strings.Contains(v.Coverage.String(), "may be short"); len(items) < 10 && !warned {
					t.Errorf("%s, a page with %d of 10 files passes for whole", name, len(items))
				}
			}
			if len(items) != c.files || warned != (c.files < 10) {
				t.Errorf("%s, the page ends up with %d files, and a warning is %v", name, len(items), warned)
			}
		})
	}
}

func TestTwoKeepersTogetherCannotLeaveAFileOffAPageOfALargeArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		l.addPageLiars(maxOwnPageFiles+1, func(*membership.Node) {})
		reader := l.reader()
		reader.OwnPages = true
		v, err := reader.View(t.Context())
		l.must(err)
		var seen error
		if items, _, err := v.Page(t.Context(), catalogue.Query{Filter: catalogue.Filter{Name: "120?"}, Limit: 50}); err == nil && len(items) < 10 {
			seen = fmt.Errorf("the page has %d of 10 files", len(items))
		}
		knownbug.Open(t, "Two dishonest keepers on different hosts can together leave a file or a withdrawal off a list that says that it rests on their word.", seen)
	})
}

func TestTwoKeepersTogetherCannotShortenALargeArchivesPageForAMirror(t *testing.T) {
	for _, truth := range []string{"nobody", "their own logs", "the origin"} {
		synctest.Test(t, func(t *testing.T) {
			l := newLibrarians(t)
			l.addPageLiars(maxOwnPageFiles+1, l.hides(map[bool]int{true: -1, false: 200}[truth == "their own logs"], true))
			if truth == "the origin" {
				l.open(l.origin, l.key, archiveFiles, nil)
			}
			reader := l.reader()
			reader.OwnPages, reader.Timeout = true, 10*time.Second
			reader.ProveViews(t.Context())
			v, err := reader.View(t.Context())
			l.must(err)
			items, _, err := v.Page(t.Context(), catalogue.Query{Filter: catalogue.Filter{Name: "120?"}, Limit: 50})
			if refused := v.MayBeShort || v.Coverage.Unproven || err != nil; truth == "nobody" && !refused || truth != "nobody" && (len(items) != 10 || v.Coverage.Unproven) {
				t.Errorf("where %s can tell the truth, the page has %d of 10 files: %v (%v)", truth, len(items), v.Coverage, err)
			}
		})
	}
}

func TestTwoKeepersTogetherCannotLeaveASecondOutOfAViewersReplay(t *testing.T) {
	for _, large := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 20
			l := newLibrarians(t)
			l.signed = nil
			for seq := range uint64(seconds) {
				l.sign(&catalogue.Entry{Telescope: catalogue.Stream, Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: catalogue.ChunkName(7, seq), Seq: seq}}})
			}
			l.addKeeper(seconds, l.hides(5, true))
			l.addKeeper(seconds, l.hides(5, true))
			reader := l.reader()
			reader.TwoHostsSuffice, reader.OwnPages = true, true
			reader.large.Store(large)
			found, err := Select(t.Context(), reader, catalogue.Filter{Telescope: catalogue.Stream}, nil)
			if warned := errors.Is(err, errUnproven) || large && found.Coverage.Unproven; len(found.Items) != seconds-1 || !warned {
				t.Errorf("the replay has %d of %d seconds, and says %v (%v)", len(found.Items), seconds, found.Coverage, err)
			}
		})
	}
}
