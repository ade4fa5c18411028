package station

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// A watch that took this for a failure would have the origin sign the same files again, without end.
func TestFilesAreArchivedThoughTheReceiptTakesNoWrites(t *testing.T) {
	for _, recovers := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "receipt")
		before, writer, err := OpenReceipt(path, identity.KeyOf(origin))
		if err != nil {
			t.Fatal(err)
		}
		writable := writer.file
		defer writable.Close()
		if writer.file, err = os.Open(path); err != nil {
			t.Fatal(err)
		}
		defer writer.file.Close()
		warned := false
		s := newAdder(t.Context(), AddJob{Telescope: "east"}, before, func(e AddEvent) { warned = warned || e.Event == "waiting" })
		s.receipt, s.link = writer, invite.Link{Key: origin.Public().(ed25519.PublicKey), Origins: []invite.Address{{Host: "example.org", Port: 1}}}
		e := &catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: "a"}}}
		err = s.record(rpc.RegisterReply{Entry: catalogue.Sign(origin, catalogue.Position{}, e), Holders: make([][]catalogue.Holder, 1)}, e)
		if err != nil || !s.registered["a"] || !warned {
			t.Fatalf("it gave %v, and warned: %v", err, warned)
		}
		if recovers {
			writer.file = writable
		}
		err = writer.Close()
		if text, _ := os.ReadFile(path); (err == nil) != recovers || (len(text) > 0) != recovers {
			t.Errorf("with room again: %v, closing gave %v and left %q", recovers, err, text)
		}
	}
}
