package archive_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/station"
	"umbra/internal/net/identity"
)

func ignore(station.AddEvent) {}

// planned returns what a dry run would add, without the telescope's name.
func planned(t *testing.T, job station.AddJob) (names []string, err error) {
	job.Telescope, job.Receipt = "east", filepath.Join(t.TempDir(), "receipt")
	err = station.Plan(t.Context(), job, identity.Key{}, func(e station.AddEvent) {
		if e.Event == "planned" {
			names = append(names, strings.TrimPrefix(e.Item, "east/"))
		}
	})
	return names, err
}

func TestAddPublishesNoSecretWhereverItLies(t *testing.T) {
	a := newAdder(t)
	read := func(path ...string) []byte {
		content, err := os.ReadFile(filepath.Join(path...))
		must(t, err)
		return content
	}
	night := frames(t, map[string][]byte{"frame.fits": []byte("corona"), "settings.json": []byte(`{"seed": 42, "token": "none"}`)})
	data, err := datadir.Open(filepath.Join(night, "eclipse"))
	must(t, err)
	defer data.Close()
	must(t, data.Save(string(datadir.OriginKey), datadir.NewKey(time.Now())))
	must(t, data.Save(datadir.SecretsFile, datadir.PeerSecrets{Token: "0123456789"}))
	must(t, data.Save("programme.json", "not for the public yet"))
	stationFile, err := station.Authorise(a.origin.cfg.Key, a.link, "west")
	must(t, err)
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(stationFile)
	must(t, err)
	must(t, archive.AddAtOrigin(t.Context(), a.origin.cfg.Dir, station.AddJob{Telescope: "east", Receipt: a.receipt}, ignore)) // its desk is open
	named := []string{filepath.Join(data.Path, "programme.json")}
	for name, content := range map[string][]byte{
		"key backup.txt": read(data.Path, string(datadir.OriginKey)), "tokens": read(data.Path, datadir.SecretsFile), "west": stationFile, "west.txt": wide,
		"desk": read(a.origin.cfg.Dir, archive.Folder, "desk.json"), "origin.log": []byte("Console  http://127.0.0.1:7480/#token=0123456789abcdef\n"),
	} {
		named = append(named, filepath.Join(night, name))
		must(t, os.WriteFile(filepath.Join(night, name), content, 0o600))
	}
	a.run(night)
	if a.addAs(t.Context(), a.authority(), station.AddJob{Paths: named, Receipt: a.receipt}, ignore) == nil {
		t.Error("adding the secrets by name succeeded")
	}
	if got := paths(a.list(catalogue.Filter{})); !slices.Equal(got, []string{"east/night/frame.fits", "east/night/settings.json"}) {
		t.Errorf("the archive has %q", got)
	}
}

func TestExcludeLeavesOutWhatItsPathNames(t *testing.T) {
	night := frames(t, map[string][]byte{"a.fits": nil, "M42 [Ha]/private/deep/notes.txt": nil})
	home := filepath.Join(filepath.Dir(night), "home")
	must(t, os.Mkdir(home, 0o700))
	must(t, os.Symlink(night, filepath.Join(home, "linked")))
	t.Chdir(home)
	for _, c := range [][2]string{
		{"../night", "../night/M42 [Ha]/private"}, {"../night", "linked/M42 [Ha]/private/"}, {"../night", "../night/M42 [Ha]/*/deep"}, {"../night", "night/**/notes.txt"},
		{"linked", filepath.Join(home, "linked/M42 [Ha]/private")}, {"linked", filepath.Join(night, "M42 [Ha]/private")}, {"linked/M42 [Ha]/private/deep/notes.txt", "private"},
		{"../night/M42 [Ha]/private/deep", "../night/M42 [Ha]/private"},
	} {
		names, err := planned(t, station.AddJob{Paths: []string{c[0], "../night/a.fits"}, Exclude: []string{c[1]}})
		if err != nil || !slices.Contains(names, "a.fits") || strings.Contains(strings.Join(names, " "), "notes.txt") {
			t.Errorf("add %q --exclude %q gave %q, %v", c[0], c[1], names, err)
		}
	}
	for _, pattern := range []string{"../elsewhere/*", "../night/privat", "/private", "~/private", `night\private`, "*.{txt,log}"} {
		if names, err := planned(t, station.AddJob{Paths: []string{"../night"}, Exclude: []string{pattern}}); err == nil {
			t.Errorf("--exclude %q can match nothing, and gave %q", pattern, names)
		}
	}
}

func TestExcludeCoversWhatAShellFindsOutsideTheWorkingFolder(t *testing.T) {
	card := frames(t, map[string][]byte{"lights/a.fits": nil, "mine/b.fits": nil})
	t.Chdir(t.TempDir())
	here, _ := os.Getwd()
	relative, err := filepath.Rel(here, card)
	must(t, err)
	for _, folder := range []string{card, relative} {
		for _, pattern := range []string{"mine", "**/mine", "min?"} {
			paths := []string{filepath.Join(folder, "lights/a.fits"), filepath.Join(folder, "mine/b.fits")}
			if names, err := planned(t, station.AddJob{Paths: paths, Exclude: []string{pattern}}); err != nil || !slices.Equal(names, []string{"a.fits"}) {
				t.Errorf("add %s/*/*.fits --exclude %q gave %q, %v", folder, pattern, names, err)
			}
		}
		if names, err := planned(t, station.AddJob{Paths: []string{filepath.Join(folder, "mine/b.fits")}, Exclude: []string{"mine"}}); err == nil {
			t.Errorf("with only the private folder's file, it gave %q", names)
		}
	}
}

func TestAPathGoesUpFromWhereALinkHasLed(t *testing.T) {
	card := frames(t, map[string][]byte{"lights/a.fits": nil, "flats/named.fits": nil})
	home := frames(t, map[string][]byte{"flats/other.fits": nil})
	must(t, os.Symlink(filepath.Join(card, "lights"), filepath.Join(home, "latest")))
	t.Chdir(home)
	for _, path := range []string{"latest/../flats", "./latest/../lights/../flats/", home + "/latest/../flats"} {
		if names, err := planned(t, station.AddJob{Paths: []string{path}}); err != nil || !slices.Equal(names, []string{"flats/named.fits"}) {
			t.Errorf("add %s gave %q, %v", path, names, err)
		}
	}
}

func TestExcludeNeverLeavesOutEverythingForTheNameOfAFolderAbove(t *testing.T) {
	night := frames(t, map[string][]byte{"darksite/captures/light.fits": nil, "darksite/captures/dark.fits": nil, "town/captures/moon.fits": nil})
	t.Chdir(night)
	for _, c := range []struct {
		paths   []string
		pattern string
		want    []string // nil if the job must be refused
	}{
		{[]string{"darksite/captures"}, "dark*", []string{"captures/light.fits"}},
		{[]string{filepath.Join(night, "darksite/captures")}, "**/dark*", []string{"captures/light.fits"}},
		{[]string{"darksite/captures", "town/captures"}, "dark*", nil},
		{[]string{"darksite/captures", "town/captures/moon.fits"}, "dark*", nil},
		{[]string{"darksite/captures", "town/captures"}, "./dark*", []string{"captures/moon.fits"}},
		{[]string{"darksite/captures", "town/captures"}, "captures/**/dark*", []string{"captures/light.fits", "captures/moon.fits"}},
		{[]string{"darksite", "town"}, "dark*", []string{"town/captures/moon.fits"}},
		{[]string{"."}, ".*", []string{"night/darksite/captures/dark.fits", "night/darksite/captures/light.fits", "night/town/captures/moon.fits"}},
		{[]string{"darksite/captures/light.fits", "darksite/captures/dark.fits"}, "dark*", nil},
		{[]string{"darksite/captures"}, "darksite", nil},
		{[]string{"darksite/captures"}, "./dark*", nil},
	} {
		names, err := planned(t, station.AddJob{Paths: c.paths, Exclude: []string{c.pattern}})
		if !slices.Equal(names, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("add %q --exclude %q gave %q, %v", c.paths, c.pattern, names, err)
		}
	}
}

func TestAddAtTheOriginTakesPathsThatAreNotUTF8(t *testing.T) {
	a := newAdder(t)
	night := frames(t, map[string][]byte{"priv\xe9/letter.txt": []byte("private"), "caf\xe9.txt": []byte("public")})
	job := station.AddJob{Telescope: "east", Paths: []string{night, filepath.Join(night, "caf\xe9.txt")}, Exclude: []string{"priv\xe9"}, Receipt: a.receipt}
	must(t, archive.AddAtOrigin(t.Context(), a.origin.cfg.Dir, job, ignore))
	if got := paths(a.list(catalogue.Filter{})); !slices.Equal(got, []string{"east/caf%E9.txt", "east/night/caf%E9.txt"}) {
		t.Errorf("the archive has %q", got)
	}
}

func TestAddFindsASecretLateInALargeZIP(t *testing.T) {
	a := newAdder(t)
	pack := func(log string) []byte {
		var out bytes.Buffer
		w := zip.NewWriter(&out)
		for i, content := range append(slices.Repeat([][]byte{make([]byte, 16<<10)}, 1100), []byte(log)) {
			member, err := w.Create(fmt.Sprint(i))
			must(t, err)
			member.Write(content)
		}
		must(t, w.Close())
		return out.Bytes()
	}
	night := frames(t, map[string][]byte{"clean.zip": pack("a log"), "leaky.zip": pack("http://127.0.0.1:7480/#token=0123456789abcdef")})
	if names, err := planned(t, station.AddJob{Paths: []string{night}}); err == nil || !slices.Equal(names, []string{"night/clean.zip"}) {
		t.Errorf("a dry run plans %q, and gives %v", names, err)
	}
	err := a.addAs(t.Context(), a.authority(), station.AddJob{Paths: []string{night}, Receipt: a.receipt}, ignore)
	if got := paths(a.list(catalogue.Filter{})); err == nil || !slices.Equal(got, []string{"east/night/clean.zip"}) {
		t.Errorf("add gives %v, and the archive has %q", err, got)
	}
	a.awaitState("safe") // a file that must not be archived is no debt
}

func TestAddTakesAFileThatItCannotSearchOnlyWhenToldTo(t *testing.T) {
	a := newAdder(t)
	night := frames(t, map[string][]byte{"frame.raw": []byte("pixels"), "cut.zip": []byte("PK\x03\x04 and no index")})
	job := station.AddJob{Paths: []string{night}}
	if names, err := planned(t, job); err == nil || !slices.Equal(names, []string{"night/frame.raw"}) {
		t.Errorf("a dry run plans %q, and gives %v", names, err)
	}
	job.Receipt = a.receipt
	err := a.addAs(t.Context(), a.authority(), job, ignore)
	if got := paths(a.list(catalogue.Filter{})); err == nil || !slices.Equal(got, []string{"east/night/frame.raw"}) {
		t.Errorf("add gives %v, and the archive has %q", err, got)
	}
	job.IncludeUnsearched = true
	must(t, a.addAs(t.Context(), a.authority(), job, ignore))
	if got := paths(a.list(catalogue.Filter{})); len(got) != 2 {
		t.Errorf("with the flag the archive has %q", got)
	}
	a.awaitState("safe")
}
