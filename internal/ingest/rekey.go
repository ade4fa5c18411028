package ingest

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

func (in *input) key() string { return *in.secret.Load() }

// admit returns the input whose key an encoder has shown. If it refuses the encoder, it tells the operator why.
func (in *Ingest) admit(src source, showsKeyOf func(*input) bool) *input {
	barred := in.bars != nil && in.bars()
	found := in.find(showsKeyOf)
	switch {
	case found == nil:
		in.health.RaiseFor(wrongKey(src), eventShownFor)
	case barred || in.holds != nil && in.holds(found.name):
		in.health.RaiseFor(keyHeld(src), eventShownFor)
		return nil
	}
	return found
}

// telescopeKey follows from the stream key and the name, so a backup origin takes the same one, and it tells nothing about the others.
func telescopeKey(streamKey, name string) string {
	mac := hmac.New(sha256.New, []byte(streamKey))
	mac.Write([]byte(strings.ToLower(name)))
	return hex.EncodeToString(mac.Sum(nil)[:keyBytes])
}

// SetKey replaces the stream key, and with it each telescope's. It hangs up on the encoders that showed the old ones.
func (in *Ingest) SetKey(streamKey string) {
	in.adding.Lock()
	defer in.adding.Unlock()
	for _, i := range *in.switcher.inputs.Load() {
		key := streamKey
		if i != in.input {
			key = telescopeKey(streamKey, i.name)
		}
		i.mu.Lock()
		if i.secret.Store(&key); i.current != nil && i.current.keyReplaced() {
			i.dismiss()
			i.fail()
		}
		i.mu.Unlock()
	}
}

// keyReplaced reports whether the session was let in by a key that no longer holds. Standard input needs none.
func (s *session) keyReplaced() bool { return s.key != "" && s.key != s.in.key() }
