package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/lab/knownbug"
)

// answersAfter is a keeper that has heard no news for long, and takes so long for each search.
func answersAfter(pause time.Duration) func(*membership.Node) {
	return func(n *membership.Node) {
		rpc.Search.Handle(n.Mux, func(ctx context.Context, _ rpc.Contact, request rpc.SearchRequest) (rpc.SearchReply, error) {
			task.Sleep(ctx, pause)
			reply := rpc.SearchReply{Reached: n.Catalogue.Heads(), SyncState: rpc.SyncState{Informed: true, Quiet: true}}
			matcher, err := request.Filter.Matcher()
			if err == nil {
				err = n.Catalogue.Search(request.From, matcher, func(signed catalogue.Signed, _ []catalogue.Item) bool {
					reply.Entries = append(reply.Entries, signed)
					return true
				})
			}
			return reply, err
		})
	}
}

func TestANameGivesTheCorrectionThatOnlyASlowKeeperOfTheLinkHas(t *testing.T) {
	versions := func(pause time.Duration) (count int) {
		synctest.Test(t, func(t *testing.T) {
			l := newLibrarians(t)
			l.signed = nil
			for version := range byte(2) {
				l.sign(&catalogue.Entry{Telescope: "east", Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: "frame", Hash: [32]byte{version}}}, Added: int64(version) + 1})
			}
			for range 4 {
				l.addKeeper(1, answersAfter(0))
			}
			l.addKeeper(2, answersAfter(pause))
			items, err := List(t.Context(), l.reader(), catalogue.Filter{Wanted: []string{"east/frame"}})
			l.must(err)
			count = len(items)
			time.Sleep(time.Minute)
		})
		return count
	}
	if got := versions(0); got != 2 {
		t.Fatalf("a quick keeper's correction is missed: %d versions", got)
	}
	var seen error
	if versions(2*time.Second) != 2 {
		seen = errors.New("only the earlier version is found")
	}
	knownbug.Open(t, "With the origin off, a file's name can give its earlier version if the only keeper of the link that knows the correction needs over half a second to answer.", seen)
}
