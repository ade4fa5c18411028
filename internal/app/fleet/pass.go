package fleet

import (
	"encoding/hex"
	"errors"
	"strings"
)

// A Pass is the secret by which the origins know the operator's own servers. Package forward uses it too. The zero value is none.
type Pass mac

// PassOf returns a broadcast's pass. It follows from the console's token too, so that the operator replaces it with that.
func PassOf(seed []byte, token string) Pass {
	return Pass(newProver(seed).mac([]byte("umbra server pass 1 " + token)))
}

func (p Pass) String() string { return hex.EncodeToString(p[:]) }

// ParsePass reads what String gave. Nothing is no pass.
func ParsePass(text string) (p Pass, err error) {
	raw, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(raw) != 0 && len(raw) != len(p) {
		return p, errors.New("a pass has 32 digits and letters: copy it from the Servers card on the console")
	}
	copy(p[:], raw)
	return p, nil
}
