package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
	"umbra/lab/knownbug"
)

// showLog signs entries into the log that has chunks and records, as an origin does.
type showLog struct {
	*librarians
	entries uint32
	records int64
}

func (l *showLog) sign(e *catalogue.Entry) {
	if e.IsRecord() {
		l.records++
		e.Added = l.records
	}
	l.signed = append(l.signed, catalogue.Sign(l.key, catalogue.Position{Run: 2, Index: l.entries}, e))
	l.entries++
}

func (l *showLog) play(seconds int) {
	for range seconds {
		seq := uint64(l.entries)
		l.sign(&catalogue.Entry{Telescope: catalogue.Stream, Shelves: []catalogue.Shelf{{}}, Files: []catalogue.File{{Name: catalogue.ChunkName(1, seq), Seq: seq}}})
	}
}

// withdrawFirst withdraws the archive's first file.
func (l *showLog) withdrawFirst() {
	first, err := l.signed[0].Open(identity.KeyOf(l.key))
	l.must(err)
	l.sign(catalogue.Record(catalogue.Withdrawal(first.Items()[0], false)))
}

// searches is a keeper that is up to date. It counts the entries that it sends, and hides one from each search that asks for records.
func searches(sent *atomic.Int64, hidden catalogue.Position) func(*membership.Node) {
	return func(n *membership.Node) {
		rpc.Search.Handle(n.Mux, func(_ context.Context, _ rpc.Contact, request rpc.SearchRequest) (rpc.SearchReply, error) {
			reply := rpc.SearchReply{Reached: n.Catalogue.Heads(), SyncState: rpc.SyncState{Informed: true, Quiet: true}}
			matcher, err := request.Filter.Matcher()
			if err == nil {
				err = n.Catalogue.Search(request.From, matcher, func(signed catalogue.Signed, _ []catalogue.Item) bool {
					if signed.Position() != hidden || !request.Filter.Records {
						reply.Entries = append(reply.Entries, signed)
					}
					return true
				})
			}
			sent.Add(int64(len(reply.Entries)))
			return reply, err
		})
	}
}

const fewFiles = 10

func newShowLog(t *testing.T) *showLog {
	l := &showLog{librarians: newLibrarians(t)}
	l.signed = l.signed[:fewFiles]
	return l
}

func TestAListOfFilesIsProvenWithoutReadingTheShow(t *testing.T) {
	const seconds = 200
	withdrawal := catalogue.Position{Run: 2, Index: seconds}
	for _, keepers := range []int{1, 2} {
		for _, filter := range []catalogue.Filter{{NoStream: true}, {NoStream: true, Telescope: "east"}} {
			for _, hidden := range []catalogue.Position{{}, withdrawal} {
				synctest.Test(t, func(t *testing.T) {
					l := newShowLog(t)
					l.play(seconds)
					l.withdrawFirst()
					l.play(seconds)
					l.sign(catalogue.Closing())
					var sent atomic.Int64
					for range keepers {
						l.addKeeper(len(l.signed), searches(&sent, hidden))
					}
					reader := l.reader()
					reader.Timeout = time.Minute
					items, _, err := ListCovered(t.Context(), reader, filter)
					if err != nil || len(items) != fewFiles-1 || hidden != withdrawal && sent.Load() > seconds {
						t.Errorf("%d keepers that hide %v send %d entries for %+v, and the list has %d files: %v", keepers, hidden, sent.Load(), filter, len(items), err)
					}
				})
			}
		}
	}
}

func TestAListThatLacksAWithdrawalWhichThePeerHadNoRoomForIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newShowLog(t)
		l.withdrawFirst()
		for size := 0; size <= maxRecordBytes; size += len(l.signed[len(l.signed)-1]) {
			var many []catalogue.File
			for i := range catalogue.MaxFiles {
				many = append(many, catalogue.Withdrawal(catalogue.Item{File: &catalogue.File{Name: fmt.Sprint(size, i)}, Entry: new(catalogue.Entry)}, false))
			}
			many[0].Seq = uint64(size + 1)
			l.sign(catalogue.Record(many...))
		}
		var served, restored Served
		list := func(served *Served, entries int) ([]catalogue.Item, error) {
			l.link.Keepers = nil
			l.addKeeper(entries, nil)
			reader := l.reader()
			reader.Served = served
			items, _, err := ListCovered(t.Context(), reader, catalogue.Filter{NoStream: true})
			return items, err
		}
		for range 2 {
			if items, err := list(&served, len(l.signed)); len(items) != fewFiles-1 || errors.Is(err, ErrOutdated) {
				t.Fatalf("a keeper that is up to date lists %d files: %v", len(items), err)
			}
		}
		l.must(restored.Restore(identity.KeyOf(l.key), served.Record()))
		for _, memory := range []*Served{&served, &restored} {
			if items, err := list(memory, fewFiles); !errors.Is(err, ErrOutdated) {
				t.Errorf("an outdated keeper lists %d files: %v", len(items), err)
			}
		}
	})
}

func TestTwoKeepersCanHideTheLastWithdrawalWhileTheShowGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newShowLog(t)
		l.withdrawFirst()
		l.play(10)
		for range 2 {
			l.addKeeper(len(l.signed), searches(new(atomic.Int64), catalogue.Position{Run: 2}))
		}
		var seen error
		if items, coverage, err := ListCovered(t.Context(), l.reader(), catalogue.Filter{NoStream: true}); err == nil && !coverage.Unproven && len(items) == fewFiles {
			seen = errors.New("the withdrawn file is listed, with no word of doubt")
		}
		knownbug.Open(t, "Two dishonest keepers can hide a withdrawal that some of the show has followed, and the list does not say so.", seen)
	})
}
