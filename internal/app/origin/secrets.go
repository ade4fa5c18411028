package origin

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
)

const (
	secretsFile = datadir.SecretsFile
	secretBytes = 16
	// What SRT takes as a passphrase.
	leastSecret, longestSecret = 10, 79
	// backupNotice is how long the console asks for a new backup of the key.
	backupNotice = time.Hour
	// The key's file remembers maxReplaced secrets.
	maxReplaced = 256
)

// secrets are derived from the key, so an origin restored from its key alone still takes the same encoder.
// An operator replaces one that has leaked by editing the file. The key's file then gets the new ones too.
type secrets = datadir.OriginSecrets

// secretsOf returns those that go with a key.
func secretsOf(key datadir.Key) (secrets, error) {
	if key.Secrets != (secrets{}) {
		return key.Secrets, nil
	}
	raw, err := hkdf.Key(sha256.New, key.Seed, nil, "umbra secrets 1", 2*secretBytes)
	if err != nil {
		return secrets{}, err
	}
	return secrets{Token: hex.EncodeToString(raw[:secretBytes]), StreamKey: hex.EncodeToString(raw[secretBytes:])}, nil
}

func (o *origin) loadSecrets() error {
	onDisk, err := secretsOf(o.Key)
	if err != nil {
		return err
	}
	key := o.Key
	key.Secrets = onDisk
	o.secrets.noted = o.readNote()
	key = withNoted(key, o.secrets.noted.Key)
	known := key.Secrets
	s, path := new(secrets), filepath.Join(o.Dir.Path, secretsFile)
	err = o.Dir.Load(secretsFile, s)
	// The file has no checksum, since people edit it. They do not replace a secret with one that is a bit away.
	// Beside a key of an earlier release, though, such a secret may be in use already.
	if err == nil && !o.Key.Unchecked && (datadir.OneBitApart(s.Token, known.Token) || datadir.OneBitApart(s.StreamKey, known.StreamKey)) {
		err = fmt.Errorf("%s: %w, or only one letter of a secret was changed", path, datadir.ErrDamaged)
	}
	if errors.Is(err, datadir.ErrDamaged) {
		// The damage may be a slip in an edit that was to replace a secret which has leaked.
		return fmt.Errorf("%w. Put it back from a backup, or delete it to go back to the token and stream key of the last start", err)
	} else if err != nil {
		return err
	}
	found := *s
	// A file whose values were emptied is refused below, since the operator meant to replace them.
	if _, err := os.Lstat(path); err != nil && found == (secrets{}) {
		*s = known
	}
	for _, secret := range []struct {
		now    *string
		known  string
		chosen *int64
	}{{&s.Token, known.Token, &key.Chosen.Token}, {&s.StreamKey, known.StreamKey, &key.Chosen.StreamKey}} {
		switch now := *secret.now; {
		case len(now) < leastSecret || len(now) > longestSecret || url.QueryEscape(now) != now:
			return fmt.Errorf("%s: the token and the stream key each need %d to %d letters or digits. Write new ones there, or delete the file to go back to those of the last start", path, leastSecret, longestSecret)
		case now == secret.known:
		case slices.Contains(key.Replaced, digest(now)): // the file is older than the key, or than the note
			*secret.now = secret.known
			o.Health.RaiseFor(health.Warning{
				Code: "secret-was-replaced", Severity: health.Notice,
				Text:   "secrets.json had a token or stream key that was replaced earlier. The newer one is in use.",
				Advice: "A secret that was replaced never works again. To change one, choose a new one.",
			}, backupNotice)
		default:
			// One that is still in use for the other purpose has not been replaced.
			if *secret.chosen = o.editedAt(path).UnixNano(); secret.known != s.Token && secret.known != s.StreamKey {
				key.Replaced = withReplaced(key.Replaced, secret.known)
			}
		}
	}
	if o.secrets.filed = []secrets{found}; *s != found {
		// The file is only there to be read and edited: the next start gets the same from the key.
		o.saveFirst(func() error { return o.writeSecretsFile(*s) }, "the token and the stream key were not written")
	}
	key.Secrets = o.Key.Secrets // the file leaves out those that follow from the seed
	if *s != onDisk {
		key.Secrets = *s
	}
	o.updateKeyFile(key, *s != onDisk)
	o.Go(o.saveSecrets)
	key.Secrets = *s
	return o.secrets.open(key)
}

// writeSecretsFile leaves what the operator has put there since the start, which the next start is to take up.
func (o *origin) writeSecretsFile(s secrets) error {
	var found secrets
	if err := o.Dir.Load(secretsFile, &found); errors.Is(err, datadir.ErrDamaged) {
		return nil // an edit may be half done
	} else if err != nil {
		return err
	}
	filed := o.secrets.filed
	if !slices.Contains(filed, s) {
		o.secrets.filed = append(filed, s)
	}
	if found.Token != "" && !slices.ContainsFunc(filed, func(f secrets) bool { return f.Token == found.Token }) {
		s.Token = found.Token
	}
	if found.StreamKey != "" && !slices.ContainsFunc(filed, func(f secrets) bool { return f.StreamKey == found.StreamKey }) {
		s.StreamKey = found.StreamKey
	}
	return o.Dir.Save(secretsFile, s)
}

// editedAt dates a secret that the key does not know. An earlier release's key knows none, however long ago they were chosen.
func (o *origin) editedAt(path string) time.Time {
	at := time.Now()
	if info, err := os.Stat(path); err == nil && o.Key.Unchecked && info.ModTime().Before(at) {
		at = info.ModTime()
	}
	return o.Hooks.Wall(at)
}

// withReplaced returns a key's list of replaced secrets with one more.
func withReplaced(list []string, secret string) []string {
	return append(slices.Clip(list[max(0, len(list)+1-maxReplaced):]), digest(secret))
}

func digest(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:8])
}

// updateKeyFile writes the key's file again if it lacks new secrets, or a checksum.
func (o *origin) updateKeyFile(key datadir.Key, newSecrets bool) {
	if newSecrets {
		o.Health.RaiseFor(health.Warning{
			Code: "key-backup-outdated", Severity: health.Notice,
			Text:   "The token or the stream key has changed. An older copy of origin.key would bring back the old ones, until it hears from the backup origin or the keepers.",
			Advice: "Back up origin.key again.",
		}, backupNotice)
	}
	if newSecrets || key.Unchecked {
		o.saveFirst(func() error { return o.Dir.Save(string(datadir.OriginKey), key) }, "origin.key was not brought up to date; the next start tries again")
	}
}
