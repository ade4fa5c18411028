package datadir

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// KeyFile is the name of a key's file, which also tells whose folder it is.
type KeyFile string

// An origin's key signs the broadcast and is part of its link. A peer's key only names the peer.
const (
	OriginKey KeyFile = "origin.key"
	PeerKey   KeyFile = "peer.key"
	// MachineKey lies beside OriginKey, and names the origin's computer in the tree.
	MachineKey KeyFile = "machine.key"
)

// Key is all of an origin that must be backed up.
type Key struct {
	Seed []byte `json:"seed"`
	// Made is when the broadcast began, from which an origin with an empty disk
	// works out which chunk numbers may have been used.
	Made time.Time `json:"made"`
	// Secrets are the origin's, once the operator has replaced those that follow from Seed.
	Secrets OriginSecrets `json:"secrets,omitzero"`
	// Replaced has a digest of each of the latest secrets that the operator has replaced.
	Replaced []string `json:"replaced,omitempty"`
	// Chosen says when the operator chose each of Secrets, in Unix nanoseconds, if that is known.
	Chosen SecretDates `json:"chosen,omitzero"`
	// Unchecked says that the file which it was read from has no checksum.
	Unchecked bool `json:"-"`
}

// SecretDates has a date for each of OriginSecrets.
type SecretDates struct {
	Token     int64 `json:"token,omitempty"`
	StreamKey int64 `json:"stream_key,omitempty"`
}

// OriginSecrets let their holders publish and control.
type OriginSecrets struct {
	Token     string `json:"token"`
	StreamKey string `json:"stream_key"`
}

// Private returns the signing key.
func (k Key) Private() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(k.Seed) }

// Public returns the key that others know.
func (k Key) Public() ed25519.PublicKey { return k.Private().Public().(ed25519.PublicKey) }

// ReadKey reads a folder's key without its lock, so its owner may be running.
func ReadKey(folder string, name KeyFile) (Key, error) {
	var key Key
	path := filepath.Join(folder, string(name))
	if err := load(path, &key); err != nil {
		return Key{}, err
	}
	if len(key.Seed) != ed25519.SeedSize {
		return Key{}, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	var e envelope
	text, err := readRecord(path)
	key.Unchecked = json.Unmarshal(text, &e) == nil && e.Sum == ""
	return key, err
}

// NewKey makes a key for the caller to Save.
func NewKey(now time.Time) Key {
	key := Key{Seed: make([]byte, ed25519.SeedSize), Made: now.UTC()}
	rand.Read(key.Seed)
	return key
}

// Key returns the folder's key, or else a fresh one for the caller to Save.
func (d *Dir) Key(name KeyFile, now time.Time) (key Key, fresh bool, err error) {
	if key, fresh, err = d.readOrMakeKey(name, now); err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.keyName, d.seed = name, key.Seed
	}
	return key, fresh, err
}

// hasOtherKey reports whether the folder shows that it is not this process's. The caller holds d.mu.
func (d *Dir) hasOtherKey() bool {
	return d.keyName != "" && slices.ContainsFunc([]KeyFile{OriginKey, PeerKey}, func(name KeyFile) bool {
		key, err := ReadKey(d.Path, name)
		return err == nil && !bytes.Equal(key.Seed, d.seed)
	})
}

func (d *Dir) readOrMakeKey(name KeyFile, now time.Time) (key Key, fresh bool, err error) {
	if key, err = ReadKey(d.Path, name); !errors.Is(err, fs.ErrNotExist) {
		return key, false, err
	}
	if target, err := os.Readlink(filepath.Join(d.Path, string(name))); err == nil && name == OriginKey {
		return Key{}, false, fmt.Errorf("%s leads to %s: %w", filepath.Join(d.Path, string(name)), target, ErrGone)
	}
	for other, owner := range map[KeyFile]string{OriginKey: "an origin", PeerKey: "a viewer or keeper"} {
		if _, err := os.Stat(filepath.Join(d.Path, string(other))); err == nil {
			return Key{}, false, fmt.Errorf("data folder %s belongs to %s: give this one a folder of its own", d.Path, owner)
		}
	}
	return NewKey(now), true, nil
}
