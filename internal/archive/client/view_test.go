package client

import (
	"context"
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
)

func TestAPageWithAFileOfAnotherFolderIsRefused(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	signed := catalogue.Sign(key, catalogue.Position{Run: 1}, &catalogue.Entry{
		Telescope: "east", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: "Ca\u0301diz/frame"}},
	})
	view := View{
		remote: &Remote{Endpoint: &rpc.Endpoint{Config: rpc.Config{Broadcast: identity.KeyOf(key)}}},
		page: func(context.Context, catalogue.Query) (catalogue.Page, error) {
			return catalogue.Page{Entries: []catalogue.Signed{signed}, Rows: []catalogue.PageRow{{}}}, nil
		},
	}
	for folder, inside := range map[string]bool{"": true, "/": true, "/east/": true, "/east/C\u00e1diz/": true, "/west/": false, "/east/a/b/c/": false} {
		if _, _, err := view.Page(t.Context(), catalogue.Query{Folder: folder, Limit: 1}); (err == nil) != inside {
			t.Errorf("in %q: %v", folder, err)
		}
	}
}

func TestAViewThatLagsDoesNotStandInForOneThatFailed(t *testing.T) {
	view := func(entries uint32, until int64) *View {
		return &View{heads: catalogue.Heads{1: entries}, Coverage: catalogue.Coverage{Spans: []archived.Span{{Run: "a", To: time.Unix(until, 0)}}}}
	}
	first := view(5, 100)
	if view(4, 90).standsInFor(first) || !view(5, 90).standsInFor(first) || !view(4, 100).standsInFor(first) {
		t.Error("a view must have the same entries, or be complete for the same time")
	}
}

func TestAListThatBreaksOffEndsWithAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { breakListsOff(t, newLibrarians(t).reader()) })
}

func breakListsOff(t *testing.T, withNoKeepers *Remote) {
	for sound := range 2 * pagesAhead {
		asked := 0
		view := View{
			remote: withNoKeepers,
			page: func(context.Context, catalogue.Query) (catalogue.Page, error) {
				if asked++; asked > sound {
					return catalogue.Page{}, ErrUnavailable
				}
				return catalogue.Page{Next: &catalogue.Cursor{Offset: asked}}, nil
			},
		}
		var last error
		for _, last = range view.All(t.Context(), catalogue.Query{}) {
		}
		if last == nil {
			t.Errorf("a list that failed after %d pages passes for whole", sound)
		}
	}
}
