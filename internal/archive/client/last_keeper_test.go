package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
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

func TestTwoKeepersTogetherCannotLeaveAFileOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrarians(t)
		l.addKeeper(archiveFiles, l.hides(200, true))
		l.addKeeper(archiveFiles, l.hides(200, true))
		var seen error
		switch items, err := List(t.Context(), l.reader(), catalogue.Filter{Telescope: "east"}); {
		case err == nil && len(items) == archiveFiles-1:
			seen = errors.New("a list that lacks a file passes for whole")
		case !errors.Is(err, ErrMayBeShort):
			t.Fatalf("the list has %d files (%v)", len(items), err)
		}
		knownbug.Open(t, "Two dishonest keepers on different hosts can together leave a file or a withdrawal out of a filtered list, or a page.", seen)
	})
}
