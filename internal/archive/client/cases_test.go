package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"umbra/internal/archive/catalogue"
)

func TestOnlyNamesThatDifferInCaseAreMarked(t *testing.T) {
	got := KeepCasesApart([]string{"east/A", "east/a", "east/b", "west/B", "west/Run/x", "west/run/X"})
	mark := besideOtherCase
	if want := []string{"east/" + mark("A"), "east/" + mark("a"), "east/b", "west/B", "west/" + mark("Run") + "/x", "west/" + mark("run") + "/X"}; !slices.Equal(got, want) {
		t.Errorf("they are %q", got)
	}
}

// A drive that ignores case shows the file of one item under the other's name.
func TestAnItemInAnotherCaseIsNotReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolders(t, 1, 0)
		h.items = itemsNamed("M31", "m31")
		wanted, other := h.items[0], h.items[1]
		f, _ := h.fetcher(0)
		for content, kept := range map[string]bool{string(contentOf(other)): true, "?": false} {
			d := &Download{Fetcher: f, Root: folderWith(t, map[string][]byte{wanted.Path(): []byte(content)}), Replace: true, system: "darwin"}
			if err := d.mayReplace(t.Context(), target{Item: wanted, name: wanted.Path()}); errors.Is(err, ErrDiffers) != kept {
				t.Errorf("for a file with %q it gives %v", content, err)
			}
		}
	})
}

func TestAnOldVersionBesideAMarkedFolderFails(t *testing.T) {
	items := itemsNamed("lights/a")
	files := map[string][]byte{"east/" + besideOtherCase("lights") + "/a": contentOf(items[0])}
	if err := NewFolder(folderWith(t, files), items).Verify(items[0]); err != nil {
		t.Errorf("the marked folder alone gives %v", err)
	}
	files["east/lights/a"] = []byte("?")
	if err := NewFolder(folderWith(t, files), items).Verify(items[0]); err != ErrDiffers {
		t.Errorf("with other bytes under the plain name it gives %v", err)
	}
}

func TestACurrentListIsNotAskedAgainBeforeAnOlderVersionMovesAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, items := newHolders(t, 1, 0), itemsNamed("a", "a")
		f, _ := h.fetcher(0)
		older := items[1]
		older.Standing = catalogue.Older
		d := &Download{Fetcher: f, Root: folderWith(t, map[string][]byte{"east/a": contentOf(older)}), Current: true}
		d.CheckReplace = func(catalogue.Item) error { t.Error("it was asked"); return nil }
		d.moveAside("linux", target{Item: older, name: "east/aside"}, items[0])
		if err := compare(d.Root, "east/aside", older); err != nil {
			t.Error(err)
		}
	})
}

func TestAMarkedFilePassesIfAnotherItemHasItsNameInAnotherCase(t *testing.T) {
	items := itemsNamed("LIGHT/001", "Light/001")
	// A drive that ignores case has both in the folder that was made first.
	root := folderWith(t, map[string][]byte{items[0].Path(): contentOf(items[1]), markedName(items[0].Path(), items[0]): contentOf(items[0])})
	folder := NewFolder(root, catalogue.Order(items))
	folder.Current = true
	if err := folder.Verify(items[0]); err != nil {
		t.Error(err)
	}
}
