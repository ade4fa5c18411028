//go:build js

package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"syscall/js"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// A page that is reloaded comes back with its last key, by which its parent knows it. It stores the key's seed, followed by a wire.Resumption.

// earlier is what the page had before it was reloaded.
type earlier struct {
	resumption *wire.Resumption // nil if it was not
	away       time.Duration
}

// recallEarlier returns the node's key, which is a new one unless the page has left one.
func recallEarlier(left js.Value) (ed25519.PrivateKey, earlier) {
	if left.Truthy() {
		stored := bytesOf(left.Get("bytes"))
		if r := wire.ReadResumption(stored[min(len(stored), ed25519.SeedSize):]); r != nil {
			away := time.Since(time.UnixMilli(int64(left.Get("atMs").Float())))
			return ed25519.NewKeyFromSeed(stored[:ed25519.SeedSize]), earlier{r, max(0, away)}
		}
	}
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed), earlier{}
}

// postResumption keeps the page ready to close, since it can wait for no answer then.
func (n *node) postResumption(now unit.Instant) {
	post("resumption", object{}, append(n.key.Seed(), n.viewer.Full.Resumption(now).Bytes()...))
}
