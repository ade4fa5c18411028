package viewer

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
	"umbra/internal/play"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

func TestThePlayedMarkKeepsItsProofAndTakesABareNumber(t *testing.T) {
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	mark, _ := dir.Mark("mark", new(played))
	defer mark.Close()
	proof := bytes.Repeat([]byte{0xff}, chunk.ProofSize)
	var whole, bare played
	mark.Set(played{Seq: math.MaxUint64, Proof: proof})
	dir.Mark("mark", &whole)
	mark.Set(7)
	dir.Mark("mark", &bare)
	if whole.Seq != math.MaxUint64 || whole.proof() == nil || !bytes.Equal(whole.Proof, proof) || bare.Seq != 7 || bare.proof() != nil {
		t.Errorf("read %+v and %+v", whole, bare)
	}
}

func TestAQueuedViewerKeepsNoEndAfterAReopening(t *testing.T) {
	end := (*chunk.Proof)(bytes.Repeat([]byte{0xff}, chunk.ProofSize))
	for _, c := range []struct {
		saved, want *chunk.Proof
	}{{end, nil}, {new(chunk.Proof), new(chunk.Proof)}} { // the second, of a chunk, still tells which numbers are taken
		dir, err := datadir.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		mark, _ := dir.Mark("mark", new(played))
		out := startOutput(mark, play.New(), nil, new(health.Set))
		out.last, out.witness = played{Seq: 7, Proof: c.saved[:], Ended: true}, func() *chunk.Proof { return nil }
		mark.Set(out.last)
		out.State(playout.Queued)
		out.stop()
		var got played
		if dir.Mark("mark", &got); got.Seq != 7 || got.Ended || !reflect.DeepEqual(got.proof(), c.want) {
			t.Errorf("it has saved %+v", got)
		}
	}
}
