package fleet

import (
	"context"
	"testing"

	"umbra/internal/app/datadir"
)

func TestAServerIsAVolunteersOnceItsPassIsReplaced(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a", "198.51.100.1:7400", pass)
		w.run(2)
		w.wantList("own a up")
		w.door.cfg.Pass = func() Pass { return PassOf([]byte("seed"), "another token") }
		w.run(goneAfter + 2)
		if all := w.list.Servers(); len(all) != 1 || all[0].Own {
			w.t.Errorf("the list is %+v", all)
		}
	})
}

func TestNoVolunteersAddressIsSaved(t *testing.T) {
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	inWorld(t, func(w *world) {
		w.start("a", "198.51.100.1:7400", pass)
		w.start("b", "198.51.100.2:7400", Pass{})
		w.run(2)
		w.list.Keep(ended, dir)
	})
	var saved []Server
	if err := dir.Load(listFile, &saved); err != nil || len(saved) != 1 || !saved[0].Own {
		t.Errorf("the file has %+v: %v", saved, err)
	}
}
