package client

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestACurrentListIsAskedAgainOnlyAboutAFileThatIsDatedLater(t *testing.T) {
	items := itemsNamed("a", "a")
	newest, older := items[0], items[1]
	newest.ReplacedAt, older.Standing = time.Unix(2000, 0).UnixNano(), catalogue.Older
	for date, stays := range map[int64]bool{1000: false, 3000: true} {
		asked := false
		d := &Download{Root: folderWith(t, map[string][]byte{"east/a": contentOf(older)}), Current: true}
		d.CheckReplace = func(catalogue.Item) error { asked = true; return errHasNewer }
		d.Root.Chtimes("east/a", time.Time{}, time.Unix(date, 0))
		d.moveAside("linux", target{Item: older, name: "east/aside"}, newest)
		if err := compare(d.Root, "east/a", older); (err == nil) != stays || asked != stays {
			t.Errorf("for a file of second %d, the name gives %v, and whether it asked is %v", date, err, asked)
		}
	}
}

func TestANameThatLooksLikeAnothersMarkIsMarkedToo(t *testing.T) {
	once := besideOtherCase("a")
	got := KeepCasesApart([]string{"A", "a", once, besideOtherCase(once)})
	if slices.Sort(got); len(slices.Compact(got)) != 4 {
		t.Errorf("they are %q", got)
	}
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

func TestAMirrorOfWgetPassesWithNamesThatHaveBothMarks(t *testing.T) {
	long := strings.Repeat("x", wgetPartBytes-2)
	items := itemsNamed("m31%20a.fits", "M31%20a.fits", "a"+long+"/1%20", "A"+long+"/2", "plain%20")
	var paths []string
	for _, it := range items {
		paths = append(paths, it.Path())
	}
	mirror := map[string][]byte{}
	for i, name := range KeepCasesApart(paths) {
		mirror[ForWget(name)] = contentOf(items[i])
	}
	folder := NewFolder(folderWith(t, mirror), catalogue.Order(slices.Clone(items)))
	for _, it := range items {
		if err := folder.Verify(it); err != nil {
			t.Errorf("%.20s: %v", it.Path(), err)
		}
	}
}
