package viewer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/app/datadir"
)

func TestNegativeSettingsCountAsDamage(t *testing.T) {
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	edit := func(record string) {
		if err := os.WriteFile(filepath.Join(dir.Path, settingsFile), []byte(`{"version":1,"record":`+record+`}`), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	negative := []string{`{"keep_bytes":-1}`, `{"keep_bytes":5000000,"max_upload_bps":-1}`}
	for _, record := range negative {
		edit(record)
		if _, err := dir.LoadMirrored(settingsFile, new(savedSettings)); !errors.Is(err, datadir.ErrDamaged) {
			t.Errorf("%s with no second copy gives %v", record, err)
		}
	}
	want := savedSettings{choices: choices{Keep: 2e9}}
	if err := dir.SaveMirrored(settingsFile, want); err != nil {
		t.Fatal(err)
	}
	for _, record := range negative {
		edit(record)
		var got savedSettings
		if needsSave, err := dir.LoadMirrored(settingsFile, &got); err != nil || !needsSave || got != want {
			t.Errorf("%s with a second copy gives %+v, %v, %v", record, got, needsSave, err)
		}
	}
}
