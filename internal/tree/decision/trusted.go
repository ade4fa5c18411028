package decision

import (
	"encoding/base64"
	"strings"

	"umbra/internal/net/identity"
)

// Trusted names the keepers of which one must have each item of the archive. An origin with no --trusted-keeper of its own goes by it.
const Trusted Key = "trusted-keepers"

// MaxTrusted keepers fit in that decision. Leaving out the rest trusts fewer, and so weakens nothing.
const MaxTrusted = 12

// TrustedValue returns the value of Trusted.
func TrustedValue(keepers []identity.Key) string {
	var words []string
	for _, key := range keepers[:min(len(keepers), MaxTrusted)] {
		words = append(words, base64.RawURLEncoding.EncodeToString(key[:]))
	}
	return strings.Join(words, " ")
}

// TrustedIn reads such a value. A word that is no key stands for a keeper that never comes.
func TrustedIn(value string) (keepers []identity.Key) {
	for word := range strings.FieldsSeq(value) {
		var key identity.Key
		raw, _ := base64.RawURLEncoding.DecodeString(word)
		copy(key[:], raw)
		keepers = append(keepers, key)
	}
	return keepers
}
