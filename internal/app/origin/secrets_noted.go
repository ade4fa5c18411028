package origin

// A rollback of the data folder takes origin.key and secrets.json back together, so neither can show it.
// An origin therefore keeps its latest secrets in a note too, which lasts until the computer restarts.

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/archive"
	"umbra/internal/base/health"
)

// notePurpose also gives the version of the note, which is in JSON and sealed.
const notePurpose = "umbra noted secrets 1"

// note has the key's record without its seed.
type note struct {
	datadir.Key
	runNote
}

// runNote is what the next start must know of this run, even if the disk takes no writes.
type runNote struct {
	HadPeers  bool   `json:"had_peers,omitzero"`
	LastEpoch uint32 `json:"last_epoch,omitzero"`
	// AfterBoot says that the computer has restarted, and that nobody has confirmed the secrets since.
	AfterBoot bool `json:"after_boot,omitzero"`
	// Printed has the hashes of the tokens that were printed during a hold which is not over, with spaces between them.
	Printed string `json:"printed,omitzero"`
}

func (o *origin) runNote() runNote {
	s, earlier := o.record.current(), o.secrets.noted
	return runNote{s.HadPeers || earlier.HadPeers, max(s.lastEpoch(), earlier.LastEpoch), o.hold.afterBoot && o.hold.isShut(), o.printedInHold()}
}

// noteRun writes the note again if that has changed.
func (o *origin) noteRun() {
	if last := o.secrets.notedRun.Load(); last != nil && *last != o.runNote() {
		o.noteSecrets()
	}
}

func (o *origin) secretsNote() archive.Note {
	cfg := o.ArchiveConfig()
	cfg.Standby = o.cfg.Backup != nil
	return archive.SecretsNote(cfg)
}

// noteSecrets must come before the data folder is written, since that may hang. If it fails, it returns when to try again.
// The note is written before any secret is replaced too, so that it has its room if the folder fills up.
func (o *origin) noteSecrets() (again <-chan time.Time) {
	o.secrets.noting.Lock()
	defer o.secrets.noting.Unlock()
	key, run := *o.secrets.key.Load(), o.runNote()
	o.secrets.notedRun.Store(&run)
	sealer, err := newSealer(key.Seed, notePurpose)
	if err == nil {
		key.Seed = nil
		record, _ := json.Marshal(note{key, run}) // origin.key has the same fields
		err = o.secretsNote().Write(sealer.Seal(nil, nil, record, nil))
	}
	lacking := err != nil && len(key.Replaced) > 0
	o.Health.RaiseIf(lacking, health.Warning{
		Code: "secrets-not-noted", Severity: health.Notice,
		Text:   fmt.Sprintf("The origin cannot note its secrets in the temporary folder (%v), so a rollback of the data folder could bring back the old ones.", err),
		Advice: "Make room there, or set TMPDIR to a folder that only this user can write.",
	})
	if lacking {
		return time.After(retryWrite)
	}
	return nil
}

// readNote returns what the note has. If it is missing or damaged, the computer is taken to have restarted.
func (o *origin) readNote() (noted note) {
	file := o.secretsNote()
	sealer, err := newSealer(o.Key.Seed, notePurpose)
	if err != nil {
		return noted
	}
	record, err := sealer.Open(nil, nil, file.Load(), nil)
	if err != nil || json.Unmarshal(record, &noted) != nil {
		return note{runNote: runNote{AfterBoot: file.Possible()}}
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
