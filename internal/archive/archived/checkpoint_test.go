package archived

import (
	"crypto/ed25519"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/codec"
	"umbra/internal/net/identity"
)

func TestACheckpointOpensAsItWasSigned(t *testing.T) {
	_, origin, _ := ed25519.GenerateKey(nil)
	rapid.Check(t, func(t *rapid.T) {
		c := Checkpoint{Run: RunID(rapid.Uint64().Draw(t, "run")), Serial: rapid.Uint64().Draw(t, "serial"),
			From: rapid.Int64().Draw(t, "from"), To: rapid.Int64().Draw(t, "to"), LostDisk: rapid.Bool().Draw(t, "lost disk"), Unwatched: rapid.Bool().Draw(t, "unwatched")}
		if rapid.Bool().Draw(t, "has heads") {
			c.Heads = rapid.MapOf(rapid.Uint64(), rapid.Uint32()).Draw(t, "heads")
		}
		if rapid.Bool().Draw(t, "has unfinished entries") {
			c.Unfinished = rapid.MapOfN(rapid.Uint64(), rapid.SliceOfN(rapid.Uint32(), 1, 30), 1, 3).Draw(t, "unfinished")
		}
		if rapid.Bool().Draw(t, "has a note") {
			c.Note = rapid.SliceOfN(rapid.Byte(), 1, 30).Draw(t, "note")
		}
		if got, err := c.Sign(origin, codec.Encode).Open(identity.KeyOf(origin)); err != nil || !reflect.DeepEqual(got, c) {
			t.Fatalf("got %+v (%v), want %+v", got, err, c)
		}
	})
}

func TestOnlyTheOriginsNewestCheckpointOfEachRunIsKept(t *testing.T) {
	_, origin, _ := ed25519.GenerateKey(nil)
	_, stranger, _ := ed25519.GenerateKey(nil)
	var held Checkpoints
	add := func(key ed25519.PrivateKey, c Checkpoint) bool {
		added, _ := held.Add(identity.KeyOf(origin), c.Sign(key, codec.Encode))
		return added
	}
	if !add(origin, Checkpoint{Run: 1, Serial: 2, Heads: Heads{1: 1}}) || add(origin, Checkpoint{Run: 1, Serial: 1}) || add(stranger, Checkpoint{Run: 1, Serial: 3}) {
		t.Fatalf("it holds %v", held.All())
	}
	if len(held.Newer(Serials{1: 1})) != 1 || len(held.Newer(held.Serials())) != 0 {
		t.Error("it does not offer a peer just what that peer lacks")
	}
	// An origin that restarts in a loop pushes out no run that archived something.
	for i := range 2 * maxCheckpoints {
		add(origin, Checkpoint{Run: RunID(2 + i), Serial: 1, To: int64(1 + i)})
	}
	if serials := held.Serials(); len(held.Newer(nil)) != maxCheckpoints || serials[1] != 2 || serials[2*maxCheckpoints+1] != 1 {
		t.Errorf("it holds %v", serials)
	}
}

func TestCoverageNamesOnlyRunsWhoseEntriesWereRead(t *testing.T) {
	const minute = int64(time.Minute)
	first := Checkpoint{Run: MaxRuns, To: 2 * minute, Heads: Heads{MaxRuns + 1: 3}}
	rival := Checkpoint{Run: 2 * MaxRuns, From: minute, To: 3 * minute, Heads: Heads{2*MaxRuns + 1: 1}}
	for want, heads := range map[string]Heads{
		"No checkpoint": {MaxRuns + 1: 2},
		"Complete as of 1970-01-01T00:02:00Z for what the origin archived from 1970-01-01T00:00:00Z to 1970-01-01T00:02:00Z. Other times are unknown.": {MaxRuns + 1: 3},
		"each covers one origin only": {MaxRuns + 1: 4, 2*MaxRuns + 1: 1},
	} {
		if got := Cover(heads, []Checkpoint{first, rival}).String(); !strings.Contains(got, want) {
			t.Errorf("read up to %v, it says: %s", heads, got)
		}
	}
}

func TestHistoryIsLostUntilAnEarlierRunIsKnown(t *testing.T) {
	afterLoss := Checkpoint{Run: MaxRuns, LostDisk: true}
	for name, c := range map[string]struct {
		heads       Heads
		checkpoints []Checkpoint
		lost        bool
	}{
		"nothing is known":           {nil, nil, true},
		"only a run after a loss":    {Heads{MaxRuns + 1: 9}, []Checkpoint{afterLoss}, true},
		"and an earlier run":         {nil, []Checkpoint{{Run: 2 * MaxRuns}, afterLoss}, false},
		"and a log of first release": {Heads{7: 1}, []Checkpoint{afterLoss}, false},
		"only such a log":            {Heads{7: 1}, nil, false},
	} {
		if HistoryLost(c.heads, c.checkpoints) != c.lost {
			t.Errorf("%s: lost is %v", name, !c.lost)
		}
	}
}
