package edition

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestTheSumsHoldOnlyBesideTheirOwnEdition(t *testing.T) {
	e := Edition{File: []byte("a list")}
	if got := string(e.Sums(nil)); got != fmt.Sprintf("%x  edition.jsonl\n", sha256.Sum256(e.File)) {
		t.Errorf("the sums are %q", got)
	}
}
