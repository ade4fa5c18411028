package client

import (
	"context"
	"crypto/ed25519"
	"testing"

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
