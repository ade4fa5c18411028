package viewer

import (
	"bytes"
	"math"
	"testing"

	"umbra/internal/app/datadir"
	"umbra/internal/stream/chunk"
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
