package registrar

import (
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk/fakedisk"
)

func TestAChunkThatAnEarlierRunSignedButLeftInTheSpoolIsNotCountedAsArchived(t *testing.T) {
	run := newOriginRun(t, 0, time.Now())
	left, err := spoolOn(t, fakedisk.New())
	if err != nil {
		t.Fatal(err)
	}
	var last *catalogue.Entry
	for seq := range uint64(50) {
		file := catalogue.File{Name: catalogue.ChunkName(1, seq+1), Seq: seq + 1}
		last = &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{file}, Shelves: []catalogue.Shelf{{ID: store.ID{byte(seq + 1)}}}}
		if run.learn(catalogue.Sign(versionsKey, catalogue.Position{Run: run.log, Index: uint32(seq)}, last)); seq >= 47 {
			left.enqueue(file.Name)
		}
	}
	left.enqueue(catalogue.ChunkName(1, 51)) // it has no entry yet

	r := &Registrar{Node: &membership.Node{Catalogue: run.Catalogue}, stream: &stream{spool: left}}
	if err := r.recallUnannounced(); err != nil {
		t.Fatal(err)
	}
	if chunks, _ := r.unannounced.subtractFrom(r.Catalogue); chunks != 47 {
		t.Errorf("%d chunks count as archived, of 50 entries with 3 in the spool", chunks)
	}
	r.unannounced.remove(last)
	if chunks, _ := r.unannounced.subtractFrom(r.Catalogue); chunks != 48 {
		t.Errorf("%d chunks count as archived, once one of the 3 is announced", chunks)
	}
}
