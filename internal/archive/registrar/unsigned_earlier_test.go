package registrar

import (
	"syscall"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
)

func TestVideoThatTheSixthReleaseSetAsideIsOwed(t *testing.T) {
	const folder = 9
	for name, c := range map[string]struct {
		word rpc.Debt
		owed int64
	}{
		"the sixth release":                   {rpc.Debt{Telescope: "east", Folder: folder, State: rpc.Settled}, 2},
		"the same, beside an upgraded backup": {rpc.Debt{Telescope: ownDebtor, Folder: folder + 2, State: rpc.Settled}, 2},
		"a later one, which did not owe them": {rpc.Debt{Telescope: ownDebtor, Folder: folder, State: rpc.Settled}, 0},
	} {
		fsys := disk.Dir(t.TempDir())
		var earlier debts
		earlier.hear(0, c.word)
		earlier.save(fsys)
		fsys.Mkdir(maybeOnAirDir)
		for _, file := range []string{catalogue.ChunkName(0, 1001), catalogue.ChunkName(0, 1002), catalogue.ChunkName(7, 1)} {
			if err := disk.WriteFile(fsys, maybeOnAirDir+"/"+file, []byte("video")); err != nil {
				t.Fatal(err)
			}
		}
		feed := &Feed{Leftovers: Leftovers{Folder: folder, Count: func() (int, bool) { return 0, true }}}
		for start := range 2 { // the first may have been cut short
			err := feed.oweEarlierAside(fsys)
			names, _ := fsys.ReadDir(maybeOnAirDir)
			feed.unsigned.noteOnDisk(names, 0)
			if owed, _ := feed.unsigned.owed(); err != nil || owed != c.owed || len(names) != 3 {
				t.Errorf("%s: at start %d it owes %d of %q (%v)", name, start, owed, names, err)
			}
		}
	}
}

func TestEarlierVideoIsOwedThoughTheDiskRefusesToMarkIt(t *testing.T) {
	fsys, name := fakedisk.New(), catalogue.ChunkName(0, 1001)
	fsys.Mkdir(maybeOnAirDir)
	disk.WriteFile(fsys, maybeOnAirDir+"/"+name, []byte("video"))
	fsys.SetFault(func(write bool) error { return map[bool]error{true: syscall.EROFS}[write] })
	feed := &Feed{Leftovers: Leftovers{Folder: 9, Count: func() (int, bool) { return 0, true }}}
	err := feed.oweEarlierAside(fsys)
	feed.unsigned.noteOnDisk([]string{name}, 0)
	if owed, _ := feed.unsigned.owed(); err == nil || owed != 1 {
		t.Errorf("it owes %d files (%v)", owed, err)
	}
}
