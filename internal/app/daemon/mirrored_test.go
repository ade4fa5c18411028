package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/app/datadir"
)

func setHome(t *testing.T, path string) {
	for _, name := range []string{"HOME", "XDG_CONFIG_HOME", "AppData"} {
		t.Setenv(name, path)
	}
}

func newFolder(t *testing.T) *datadir.Dir {
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	return dir
}

func TestAMirroredPortStaysWithItsFirstBroadcast(t *testing.T) {
	expect := func(what string, data *datadir.Dir, broadcast string, port int, allowed bool) {
		t.Helper()
		if err := newMirroredPorts(data, broadcast).claim(port); (err == nil) != allowed {
			t.Errorf("%s gives %v", what, err)
		}
	}
	setHome(t, t.TempDir())
	first := newFolder(t)
	expect("the first broadcast", first, "eclipse", 7480, true)
	expect("another broadcast in another folder", newFolder(t), "comet", 7480, false)
	expect("the first broadcast in another folder", newFolder(t), "eclipse", 7480, true)
	expect("another port", newFolder(t), "comet", 7481, true)

	setHome(t, "")
	expect("another broadcast with no home", first, "comet", 7480, false)
	expect("the first broadcast with no home", first, "eclipse", 7480, true)
	if err := os.Truncate(filepath.Join(first.Path, mirroredFile), 30); err != nil {
		t.Fatal(err)
	}
	expect("a damaged record", first, "comet", 7480, false)
}
