package origin

// A rollback of the data folder takes origin.key and secrets.json back together, so neither can show it.
// An origin whose secrets were ever replaced therefore keeps the latest in a note too, which lasts until the computer restarts.

import (
	"encoding/json"
	"slices"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/archive/registrar"
)

// notePurpose also gives the version of the note, which is the key's record in JSON, sealed and without its seed.
const notePurpose = "umbra noted secrets 1"

func (o *origin) secretsNote() registrar.BootNote {
	cfg := o.ArchiveConfig()
	cfg.Standby = o.cfg.Backup != nil
	return archive.SecretsNote(cfg)
}

// noteSecrets must come before the data folder is written, since that may hang.
func (o *origin) noteSecrets() {
	key := *o.secrets.key.Load()
	if len(key.Replaced) == 0 {
		return
	}
	sealer, err := newSealer(key.Seed, notePurpose)
	if err == nil {
		key.Seed = nil
		record, _ := json.Marshal(key) // origin.key has the same fields
		err = o.secretsNote().Store(sealer.Seal(nil, nil, record, nil))
	}
	if err != nil {
		o.Log.Warn("a rollback of the data folder could bring back the old token and stream key", "err", err)
	}
}

// notedKey returns what the note has, or nothing if there is none or it is damaged.
func (o *origin) notedKey() (noted datadir.Key) {
	sealer, err := newSealer(o.Key.Seed, notePurpose)
	if err != nil {
		return noted
	}
	record, err := sealer.Open(nil, nil, o.secretsNote().Load(), nil)
	if err != nil || json.Unmarshal(record, &noted) != nil {
		return datadir.Key{}
	}
	return noted
}

// withNoted returns a key in which each secret that the note knows to be replaced has given way to the note's.
func withNoted(key, noted datadir.Key) datadir.Key {
	latest := fieldsOf(&noted)
	for i, f := range fieldsOf(&key) {
		if slices.Contains(noted.Replaced, digest(*f.value)) {
			*f.value, *f.chosen = *latest[i].value, *latest[i].chosen
		}
	}
	onlyKeys := slices.DeleteFunc(slices.Clone(key.Replaced), func(d string) bool { return slices.Contains(noted.Replaced, d) })
	all := slices.Concat(onlyKeys, noted.Replaced)
	key.Replaced = all[max(0, len(all)-maxReplaced):]
	return key
}
