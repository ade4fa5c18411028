package archived_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

var (
	originKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	strangerKey = ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
)

const log = archived.MaxRuns

// rowsOf returns chunks of one run, of which each begins at the second with its number.
func rowsOf(run uint64, seqs ...uint64) (rows []archived.Row) {
	for _, seq := range seqs {
		at := archived.PlaceOf(catalogue.ChunkName(run, seq), seq, int64(seq)*1e9)
		at.Keyframe, at.Print, at.Unseen = true, uint32(seq), seq%2 == 0
		rows = append(rows, archived.Row{At: at, Available: true})
	}
	return rows
}

// listOf returns the list of a keeper that has so many entries, and a checkpoint that names so many.
func listOf(signer ed25519.PrivateKey, has, named uint32, rows []archived.Row) archived.List {
	point := archived.Checkpoint{Run: log, Serial: uint64(named), To: int64(named) * 1e9, Heads: archived.Heads{log: named}}
	stretches, _ := archived.Stretches(rows, func(i int) ([]byte, error) {
		file := catalogue.File{Name: rows[i].At.Name(), Seq: rows[i].At.Seq, Time: int64(rows[i].At.Time), Facts: catalogue.ChunkFacts{Link: rows[i].At.Link}}
		return catalogue.Sign(signer, catalogue.Position{Run: log}, &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}}), nil
	})
	return archived.List{Informed: true, Heads: archived.Heads{log: has}, Checkpoints: []archived.SignedCheckpoint{point.Sign(originKey, codec.Encode)}, Stretches: stretches}
}

func surveyOf(t *testing.T, lists ...archived.List) *archived.Survey {
	s := archived.NewSurvey(identity.KeyOf(originKey))
	for i, list := range lists {
		if err := s.Add(fmt.Sprint(i), codec.Encode(list)); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func TestOneKeeperCannotHideOrMoveAChunk(t *testing.T) {
	whole := rowsOf(7, 1, 2, 3, 4, 5, 6, 9)
	lies := rowsOf(7, 1, 2, 3, 4)
	whole[2].Break, lies[0].Break = true, true
	whole[1].At.CaughtUp, whole[3].At.CaughtUp, whole[5].At.CaughtUp = true, true, true // no list has that, and the reader finds it
	whole[1].MaybeOffAir = true
	lies[1].At.Time += 500e6
	lies[2].At.Keyframe, lies[2].Available = false, false
	lies[0].At.Unseen, lies[3].At.Unseen, lies[3].At.Print = true, false, 77
	for liar := range archived.PeersCompared {
		lists := slices.Repeat([]archived.List{listOf(originKey, 7, 7, whole)}, archived.PeersCompared)
		lists[liar] = listOf(originKey, 7, 7, lies)
		if got := surveyOf(t, lists...).Show(nil); !slices.Equal(got, whole) {
			t.Errorf("got %v, want %v", got, whole)
		}
	}
}

// record returns a decision that is the last of so many entries in a log.
func record(signer ed25519.PrivateKey, log uint64, entries uint32) []byte {
	return catalogue.Sign(signer, catalogue.Position{Run: log, Index: entries - 1}, catalogue.Record(catalogue.File{Name: "withdrawn/0"}))
}

// ruled returns the answer of a keeper whose show has the given chunks, and which lists some of them.
func ruled(heads archived.Heads, show, some []archived.Row, records ...[]byte) []byte {
	list := listOf(originKey, 1, 1, some)
	if list.Heads = heads; len(records) == 0 {
		return codec.Encode(list)
	}
	var places []archived.Place
	for _, row := range show {
		places = append(places, row.At)
	}
	return append(codec.Encode(list), codec.Encode(archived.Ruling{Records: records, Kept: archived.Kept(places)})...)
}

func TestAPagesShowLeavesOutWhatOnlyAnOutdatedKeeperLists(t *testing.T) {
	const otherLog = 2 * log
	all, onAir := rowsOf(7, 1, 2, 3, 4, 5), rowsOf(7, 1, 2, 5)
	end := record(originKey, log, 7) // it says that chunks 3 and 4 are from off air
	outdated, current := ruled(archived.Heads{log: 6}, all, all), ruled(archived.Heads{log: 7}, onAir, onAir, end)
	type answer struct {
		keeper string
		list   []byte
	}
	for name, c := range map[string]struct {
		answers []answer
		want    []uint64
		short   bool
	}{
		"one is outdated":        {[]answer{{"a", current}, {"b", current}, {"c", outdated}}, []uint64{1, 2, 5}, false},
		"only one has heard":     {[]answer{{"a", current}, {"b", outdated}, {"c", outdated}}, []uint64{1, 2, 5}, true},
		"all hear of it later":   {[]answer{{"a", outdated}, {"b", outdated}, {"a", current}, {"b", current}}, []uint64{1, 2, 5}, false},
		"one has lost its disk":  {[]answer{{"a", current}, {"a", outdated}, {"b", outdated}}, []uint64{1, 2, 5}, true},
		"the end takes none out": {[]answer{{"a", ruled(archived.Heads{log: 7}, all, all, end)}, {"b", outdated}}, []uint64{1, 2, 3, 4, 5}, false},
		"they list another block": {[]answer{
			{"a", outdated}, {"b", ruled(archived.Heads{log: 7}, onAir, onAir[2:], end)}, {"c", ruled(archived.Heads{log: 7}, onAir, onAir[2:], end)},
		}, []uint64{1, 2, 5}, false},
		"those that have heard lack the other origin's chunks": {[]answer{
			{"a", current}, {"b", current}, {"c", ruled(archived.Heads{log: 6, otherLog: 1}, nil, rowsOf(8, 6))},
		}, []uint64{1, 2, 5}, false},
		"each lacks the other's decision": {[]answer{
			{"a", current}, {"b", ruled(archived.Heads{log: 6, otherLog: 1}, all[1:], all[1:], record(originKey, otherLog, 1))},
		}, []uint64{2, 5}, true},
		"a later decision puts them back": {[]answer{
			{"a", current}, {"b", ruled(archived.Heads{log: 8}, all, all, record(originKey, log, 8))},
		}, []uint64{1, 2, 3, 4, 5}, false},
		"one hides more than the decision does": {[]answer{
			{"a", current}, {"b", ruled(archived.Heads{log: 7}, nil, nil, end)}, {"c", outdated},
		}, []uint64{1, 2, 5}, false},
	} {
		for _, order := range []string{"in order", "in reverse"} {
			s := surveyOf(t)
			for _, a := range c.answers {
				if err := s.Add(a.keeper, a.list); err != nil {
					t.Fatalf("%s: %v", name, err)
				}
			}
			var got []uint64
			for _, row := range s.Show(nil) {
				got = append(got, row.At.Seq)
			}
			if _, doubt := s.Coverage(); !slices.Equal(got, c.want) || (doubt != nil) != c.short {
				t.Errorf("%s, %s: the show has %v, and the doubt %v", name, order, got, doubt)
			}
			slices.Reverse(c.answers)
		}
	}
}

func TestARulingKeepsExactlyItsChunks(t *testing.T) {
	all := slices.Concat(rowsOf(7, 1, 2, 3, 4, 255, 256), rowsOf(8, 257, 258), rowsOf(6, 300))
	for picked := range 1 << len(all) {
		var kept []archived.Row
		for i, row := range all {
			if picked>>i&1 == 1 {
				kept = append(kept, row)
			}
		}
		s := surveyOf(t)
		err := s.Add("a", ruled(archived.Heads{log: 7}, kept, all, record(originKey, log, 7)))
		if got, want := s.Show(nil), surveyOf(t, listOf(originKey, 1, 1, kept)).Show(nil); err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v (%v)", got, want, err)
		}
	}
}

func TestAListOfWhatTheOriginDidNotSignIsRefused(t *testing.T) {
	changed := func(change func(*archived.List)) []byte {
		list := listOf(originKey, 3, 3, slices.Concat(rowsOf(7, 1, 2), rowsOf(8, 4)))
		change(&list)
		return codec.Encode(list)
	}
	for what, list := range map[string][]byte{
		"a stranger's entries": codec.Encode(listOf(strangerKey, 2, 2, rowsOf(7, 1, 2))),
		"a forged checkpoint": changed(func(l *archived.List) {
			l.Checkpoints[0] = archived.Checkpoint{Run: log, Serial: 9}.Sign(strangerKey, codec.Encode)
		}),
		"a chunk past the last entry": changed(func(l *archived.List) { l.Stretches[0].Rows = append(l.Stretches[0].Rows, 0, 3) }),
		"two runs in one stretch": changed(func(l *archived.List) {
			l.Stretches[0].Last, l.Stretches[0].Rows = l.Stretches[1].Last, append(l.Stretches[0].Rows, 0, 3, 0, 3)
		}),
		"a stranger's decision":           ruled(archived.Heads{log: 7}, nil, rowsOf(7, 1), record(strangerKey, log, 7)),
		"a decision beyond its own heads": ruled(archived.Heads{log: 6}, nil, rowsOf(7, 1), record(originKey, log, 7)),
		"a chunk for a decision":          ruled(archived.Heads{log: 7}, nil, rowsOf(7, 1), listOf(originKey, 1, 1, rowsOf(7, 1)).Stretches[0].First),
		"half a row":                      changed(func(l *archived.List) { l.Stretches[1].Rows = l.Stretches[1].Rows[:1] }),
		"nothing":                         nil,
	} {
		if s := surveyOf(t); s.Add("a", list) == nil || len(s.Show(nil)) > 0 {
			t.Errorf("%s passed", what)
		}
	}
}

func TestTheShowIsShortUntilItHasAllThatAnyCheckpointNames(t *testing.T) {
	old, behind := listOf(originKey, 2, 2, rowsOf(7, 1, 2)), listOf(originKey, 3, 4, rowsOf(7, 1, 2, 3))
	if _, err := surveyOf(t, old).Coverage(); err != archived.ErrOneKeepersWord {
		t.Errorf("a keeper alone gives the error %v", err)
	}
	if coverage, err := surveyOf(t, old, old).Coverage(); err != nil || !coverage.AsOf().Equal(time.Unix(2, 0)) {
		t.Errorf("two old keepers give: %v (%v)", coverage, err)
	}
	s := surveyOf(t, old, behind)
	if coverage, err := s.Coverage(); !errors.Is(err, archived.ErrMayBeShort) || strings.Contains(coverage.String(), "Complete") {
		t.Errorf("with a keeper that knows that it is behind: %v (%v)", coverage, err)
	}
	// The third keeper gives all, and then loses its disk.
	for _, list := range []archived.List{listOf(originKey, 4, 4, rowsOf(7, 1, 2, 3, 4)), {}} {
		added := s.Add("third", codec.Encode(list))
		if coverage, err := s.Coverage(); added != nil || err != nil || !coverage.AsOf().Equal(time.Unix(4, 0)) || len(s.Show(nil)) != 4 {
			t.Errorf("%d chunks, %v (%v, %v)", len(s.Show(nil)), coverage, added, err)
		}
	}
}

func TestTheListsOfTwoOriginsMakeOneShow(t *testing.T) {
	s := surveyOf(t, listOf(originKey, 3, 3, rowsOf(8, 1, 2, 3)), listOf(originKey, 3, 3, rowsOf(7, 2, 3, 4, 5)))
	want := slices.Concat(rowsOf(8, 1, 2, 3), rowsOf(7, 5))
	want[1].At.CaughtUp = true
	if got := s.Show(nil); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAListKeepsWhichOfASendersSecondsEachChunkIs(t *testing.T) {
	rows := rowsOf(7, 1, 2, 3, 4, 5, 6, chunk.Number(3, 1), chunk.Number(3, 2))
	for i, second := range []uint32{1, 2, 3, 6, 7, 8, 4, 5} {
		at := &rows[i].At
		at.Time = rowsOf(7, uint64(second))[0].At.Time
		at.Link = chain.Record{Late: at.Seq > 6, Tape: chain.TapeFor(at.Seq, sent.ID{Tape: 9, Number: second}, 0)}.Link()
	}
	var got []uint32
	for _, row := range surveyOf(t, listOf(originKey, 3, 3, rows)).Show(nil) {
		got = append(got, row.At.Sent().Number)
	}
	if !slices.Equal(got, []uint32{1, 2, 3, 4, 5, 6, 7, 8}) {
		t.Errorf("the show has the seconds %v", got)
	}
}

func FuzzList(f *testing.F) {
	f.Add(codec.Encode(listOf(originKey, 3, 3, rowsOf(7, 1, 2, 4))))
	f.Add(ruled(archived.Heads{log: 3}, rowsOf(7, 1, 4), rowsOf(7, 1, 2, 4), record(originKey, log, 3)))
	f.Fuzz(func(t *testing.T, list []byte) {
		s := surveyOf(t)
		s.Add("a", list)
		if show := s.Show(nil); slices.ContainsFunc(show, func(r archived.Row) bool { return r.At.Seq < 1 || r.At.Seq > 4 }) {
			t.Errorf("the show has a chunk that the origin never signed: %v", show)
		}
	})
}
