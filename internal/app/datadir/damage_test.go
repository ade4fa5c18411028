package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/base/lacking"
)

func TestNoFlippedBitGivesAnotherKey(t *testing.T) {
	d, key := open(t), NewKey(time.Now())
	sound, err := encode(key)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(sound) {
		text := []byte(string(sound))
		text[bit/8] ^= 1 << (bit % 8)
		write(t, d, string(OriginKey), string(text))
		if got, err := ReadKey(d.Path, OriginKey); err == nil && (!got.Public().Equal(key.Public()) || !got.Made.Equal(key.Made)) {
			t.Fatalf("%s was read as another key", text)
		}
	}
	write(t, d, string(OriginKey), strings.NewReplacer(",", ",\r\n  ", `":`, `": `).Replace(string(sound)))
	if got, err := ReadKey(d.Path, OriginKey); err != nil || !got.Public().Equal(key.Public()) {
		t.Errorf("with other white space: %v", err)
	}
}

func TestAMarkIsSavedAgainAfterItsDriveWasAway(t *testing.T) {
	d, away := open(t), filepath.Join(t.TempDir(), "away")
	mark, err := d.Mark("mark", new(int))
	if err != nil || mark.Set(1) != nil {
		t.Fatal(err)
	}
	defer mark.Close()
	if err := os.Rename(d.Path, away); err != nil {
		lacking.Skip(t, "this system does not move a folder that is in use: %v", err)
	}
	if mark.Set(2) == nil {
		t.Error("it was saved with the drive away")
	}
	if err := os.CopyFS(d.Path, os.DirFS(away)); err != nil {
		t.Fatal(err)
	}
	var got int
	if err := mark.Set(3); err != nil || d.Load("mark", &got) != nil || got != 3 {
		t.Errorf("the folder has %d: %v", got, err)
	}
}
