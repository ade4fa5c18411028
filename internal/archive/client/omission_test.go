package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
	"umbra/lab/knownbug"
)

func TestAPageThatLeavesAFileOutIsRefused(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	signed := catalogue.Sign(key, catalogue.Position{Run: 1}, &catalogue.Entry{
		Telescope: "east", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: "a"}, {Name: "b"}},
	})
	view := View{
		remote: &Remote{Endpoint: &rpc.Endpoint{Config: rpc.Config{Broadcast: identity.KeyOf(key)}}},
		page: func(context.Context, catalogue.Query) (catalogue.Page, error) {
			return catalogue.Page{Entries: []catalogue.Signed{signed}, Rows: []catalogue.PageRow{{}}}, nil
		},
	}
	var seen error
	if items, _, err := view.Page(t.Context(), catalogue.Query{Limit: 10}); err == nil && len(items) == 1 {
		seen = errors.New("a page with one of two files passes for the whole list")
	}
	knownbug.Open(t, "A dishonest keeper can leave files out of the Archive page, a mirror or a very long list, and seconds out of a browser's replay.", seen)
}
