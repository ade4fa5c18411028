package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

func open(t *testing.T) *Dir {
	d, err := Open(filepath.Join(t.TempDir(), "new", "folder"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d
}

func write(t *testing.T, d *Dir, name, text string) {
	if err := os.WriteFile(filepath.Join(d.Path, name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestFolderHasOneUserAtATime(t *testing.T) {
	d := open(t)
	if _, err := Open(d.Path); !errors.Is(err, ErrInUse) {
		t.Fatal(err)
	}
	d.Close()
	again, err := Open(d.Path)
	if err != nil {
		t.Fatal(err)
	}
	again.Close()
}

func TestKeyIsMadeOnceAndNeverReplaced(t *testing.T) {
	d := open(t)
	made := time.Unix(1e9, 0)
	key, fresh, err := d.Key(OriginKey, made)
	if !fresh || err != nil || d.Save(string(OriginKey), key) != nil {
		t.Fatal(fresh, err)
	}
	again, fresh, err := d.Key(OriginKey, time.Now())
	if fresh || err != nil || !again.Public().Equal(key.Public()) || !again.Made.Equal(made) {
		t.Fatal(again, fresh, err)
	}
	if _, _, err := d.Key(PeerKey, made); err == nil || !strings.Contains(err.Error(), "belongs to an origin") {
		t.Fatal(err)
	}
	for _, damaged := range []string{"", "{", `{"version":1,"record":{"seed":"AAAA"}}`} {
		write(t, d, string(OriginKey), damaged)
		if _, _, err := d.Key(OriginKey, made); !errors.Is(err, ErrDamaged) {
			t.Errorf("%q: %v", damaged, err)
		}
	}
}

func TestNewerFormatIsNotTakenForDamage(t *testing.T) {
	d := open(t)
	write(t, d, "mark", `{"version":2,"record":[]}`)
	if _, err := d.Mark("mark", new(uint64)); err == nil || !strings.Contains(err.Error(), "newer umbra") {
		t.Fatal(err)
	}
}

func TestMarkSurvivesWithoutCloseAndHeals(t *testing.T) {
	d := open(t)
	write(t, d, "mark", strings.Repeat("\x00", 3*markBytes))
	var value, got uint64
	mark, err := d.Mark("mark", &value)
	if value != 0 || err != nil {
		t.Fatal(value, err)
	}
	defer mark.Close()
	for _, want := range []uint64{1<<64 - 1, 7} {
		if err := mark.Set(want); err != nil {
			t.Fatal(err)
		}
		if _, err := d.Mark("mark", &got); got != want || err != nil {
			t.Fatal(got, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"version":1,"record":12}`))
	f.Add([]byte(`{"version":9}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var value, again uint64
		if decode(text, &value) != nil {
			return
		}
		if text, err := encode(value); err != nil || decode(text, &again) != nil || again != value {
			t.Fatal(value, again, err)
		}
	})
}

func TestHugeRecordIsDamagedAndNotReadWhole(t *testing.T) {
	d := open(t)
	write(t, d, "huge", `{"version":1,"record":1}`)
	if err := os.Truncate(filepath.Join(d.Path, "huge"), 1<<30); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := d.Load("huge", new(int))
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrDamaged) || used > 1<<20 {
		t.Fatal(err, used)
	}
}

func TestOneFlippedBitInTheHeadIsReportedAndMended(t *testing.T) {
	d, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	const sound = `{"version":1,"record":12}`
	reported := func() (count int) {
		CheckRecords(d.Path, func(string, error) { count++ })
		return count
	}
	for bit := range 8 * len(head) {
		text := []byte(sound)
		text[bit/8] ^= 1 << (bit % 8)
		write(t, d, "a.json", string(text))
		before, record := reported(), 0
		if err := d.Load("a.json", &record); err != nil || record != 12 || before != 1 || reported() != 0 {
			t.Fatalf("%q gave %d and %v; it was reported %d times before and %d times after", text, record, err, before, reported())
		}
	}
}
