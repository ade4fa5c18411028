package archive_test

import (
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/station"
)

const composed, apart = "\u00c4", "A\u0308"

func TestAMirrorHasBothOfTwoNamesThatDifferOnlyInTheirUnicodeForm(t *testing.T) {
	mirrorBoth(t, composed, apart, catalogue.NormalName)
}

func TestAMirrorHasBothOfTwoNamesThatDifferOnlyInCase(t *testing.T) {
	mirrorBoth(t, "M31", "m31", catalogue.FoldName)
}

// mirrorBoth follows the pages of links into a mirror that takes the names with one key for the same.
func mirrorBoth(t *testing.T, one, other string, key func(string) string) {
	s := newSwarm(t, 3)
	for _, letter := range []string{one, other} {
		s.add(map[string][]byte{letter + "/in": []byte("in " + letter), letter + ".fits": []byte(letter)})
	}
	page, dir := s.origin.origin.Handler(), t.TempDir()
	mirrored := map[string]string{}
	for todo := []string{""}; len(todo) > 0; todo = todo[1:] {
		body := s.request(page, "/archive/files/"+todo[0]).Body.String()
		if name, _ := url.PathUnescape(todo[0]); name != "" && !strings.HasSuffix(name, "/") {
			mirrored[key(name)] = body
			must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o777))
			must(t, os.WriteFile(filepath.Join(dir, name), []byte(body), 0o666))
		}
		for _, link := range regexp.MustCompile(`href="(.*?)"`).FindAllStringSubmatch(body, -1) {
			todo = append(slices.Clip(todo), todo[0]+link[1])
		}
	}
	if len(mirrored) != 4 {
		t.Errorf("the mirror has %q", mirrored)
	}
	root, err := os.OpenRoot(dir)
	must(t, err)
	defer root.Close()
	items := s.listedFiles()
	folder := client.NewFolder(root, items)
	folder.Current = true
	for _, it := range items {
		if err := folder.Verify(it); err != nil {
			t.Errorf("%+q: %v", it.Path(), err)
		}
	}
}

// addAt adds a file with a given time, and returns its content.
func (s *swarm) addAt(name string, at time.Time) []byte {
	content := noise(10)
	dir := frames(s.t, map[string][]byte{name: content})
	must(s.t, os.Chtimes(filepath.Join(dir, name), at, at))
	must(s.t, s.addAs(s.t.Context(), s.authority(), station.AddJob{Paths: []string{dir}, Receipt: filepath.Join(s.t.TempDir(), "receipt")}, ignore))
	return content
}

// mirroredDate is the date that a mirror gives a file.
func (s *swarm) mirroredDate(name string) time.Time {
	page := s.origin.origin.Handler()
	s.await("the list is current", func() bool {
		return s.askAsRclone(page, "PROPFIND", s.frameFolder()).Code == http.StatusMultiStatus
	})
	date, err := http.ParseTime(s.askAsRclone(page, http.MethodHead, "/archive/files/east/night/"+url.PathEscape(name)).Header().Get("Last-Modified"))
	must(s.t, err)
	return date
}

// correctAs adds a file under one name, and a correction with its size and time under another. Then it withdraws the first.
func correctAs(t *testing.T, name, other string) error {
	s, at := newSwarm(t, 3), time.Unix(1_700_000_000, 0)
	wrong := s.addAt(name, at)
	before := s.mirroredDate(name)
	s.addAt(other, at)
	s.withdrawBytes(wrong)
	if !s.mirroredDate(other).After(before) {
		return errors.New("the correction has the withdrawn file's date, so a mirror that takes the names for one keeps that")
	}
	return nil
}

func TestACorrectionInAnotherUnicodeFormGetsALaterDate(t *testing.T) {
	must(t, correctAs(t, composed, apart))
}

func TestACorrectionInAnotherCaseGetsALaterDate(t *testing.T) {
	for _, names := range [][2]string{{"M31", "m31"}, {"m31", "M31"}, {"Ngc", "NGC"}} {
		t.Run(names[0], func(t *testing.T) { must(t, correctAs(t, names[0], names[1])) })
	}
}

func TestAFileFromTheStartOf1970HasADateInAMirror(t *testing.T) {
	s := newSwarm(t, 3)
	for name, second := range map[string]int64{"at": 0, "before": -1} {
		if s.addAt(name, time.Unix(second, 0)); s.mirroredDate(name).Unix() != 1 {
			t.Errorf("a file from second %d is dated %v", second, s.mirroredDate(name))
		}
	}
}
