package datadir

import (
	"crypto/rand"
	"errors"
)

// SecretsFile holds the token that unlocks a process's controls.
const SecretsFile = "secrets.json"

// ServiceFile holds the pass of a relay that runs as a service, as a line for --config.
const ServiceFile = "umbra-service.conf"

// PeerSecrets is the SecretsFile of a viewer or keeper.
type PeerSecrets struct {
	Token string `json:"token"`
}

// PeerSecrets returns the folder's secrets, or else fresh ones for the caller to Save.
// A damaged file is replaced, since a new token lets nobody in and a keeper must start.
func (d *Dir) PeerSecrets() (secrets PeerSecrets, fresh bool, err error) {
	if err = d.Load(SecretsFile, &secrets); err != nil && !errors.Is(err, ErrDamaged) {
		return secrets, false, err
	}
	if err != nil || secrets.Token == "" {
		return PeerSecrets{Token: rand.Text()}, true, nil
	}
	return secrets, false, nil
}
