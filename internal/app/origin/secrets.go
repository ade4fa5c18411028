package origin

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"

	"umbra/internal/app/datadir"
)

const (
	secretsFile = datadir.SecretsFile
	secretBytes = 16
	// What SRT takes as a passphrase.
	leastSecret, longestSecret = 10, 79
)

// secrets let their holders publish and control. They are derived from the
// key, so an origin restored from its key alone still takes the same encoder.
// An operator replaces one that has leaked by editing the file.
type secrets struct {
	Token     string `json:"token"`
	StreamKey string `json:"stream_key"`
}

func (o *origin) loadSecrets() error {
	s := &o.secrets
	if err := o.Dir.Load(secretsFile, s); errors.Is(err, datadir.ErrDamaged) {
		// Deriving them again would bring back a secret that was replaced because it had leaked.
		return fmt.Errorf("%w. Put it back from a backup, or delete it to go back to the first token and stream key", err)
	} else if err != nil {
		return err
	}
	if *s == (secrets{}) {
		raw, err := hkdf.Key(sha256.New, o.Key.Seed, nil, "umbra secrets 1", 2*secretBytes)
		if err != nil {
			return err
		}
		*s = secrets{Token: hex.EncodeToString(raw[:secretBytes]), StreamKey: hex.EncodeToString(raw[secretBytes:])}
		// The file is only there to be read and edited: the next start derives the same.
		o.SaveLater(secretsFile, s, "the token and the stream key were not written")
		return nil
	}
	for _, secret := range []string{s.Token, s.StreamKey} {
		if len(secret) < leastSecret || len(secret) > longestSecret || url.QueryEscape(secret) != secret {
			return fmt.Errorf("%s: the token and the stream key each need %d to %d letters or digits",
				filepath.Join(o.Dir.Path, secretsFile), leastSecret, longestSecret)
		}
	}
	return nil
}
