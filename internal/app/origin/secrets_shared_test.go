package origin

import (
	"fmt"
	"strings"
	"testing"

	"umbra/internal/app/datadir"
	"umbra/internal/tree/decision"
)

// keyWith returns the secrets of an origin whose token has had these values in turn, and got the last at the given time.
func keyWith(t *testing.T, chosen int64, tokens ...string) *secretExchange {
	key := datadir.Key{Seed: make([]byte, 32), Chosen: datadir.SecretDates{Token: chosen}}
	key.Secrets, _ = secretsOf(key)
	for _, token := range tokens {
		key.Replaced, key.Secrets.Token = withReplaced(key.Replaced, key.Secrets.Token), token
	}
	x := new(secretExchange)
	if err := x.open(key); err != nil {
		t.Fatal(err)
	}
	return x
}

func TestTwoKeysEndWithTheNewerSecret(t *testing.T) {
	type history struct {
		chosen int64
		tokens []string
	}
	for name, c := range map[string]struct{ older, newer history }{
		"the first copy":                        {history{}, history{5, []string{"newest"}}},
		"a copy from in between":                {history{3, []string{"second"}}, history{5, []string{"second", "newest"}}},
		"keys that have no dates":               {history{0, []string{"second"}}, history{0, []string{"second", "newest"}}},
		"an old secrets.json beside an old key": {history{9, []string{"second"}}, history{5, []string{"second", "newest"}}},
		"an old key with a fresh edit":          {history{5, []string{"second", "third"}}, history{9, []string{"newest"}}},
	} {
		// The two never run together. They meet only in the decisions, which keepers or a backup with the first copy hold.
		for _, newerFirst := range []bool{false, true} {
			older, newer, backup := keyWith(t, c.older.chosen, c.older.tokens...), keyWith(t, c.newer.chosen, c.newer.tokens...), keyWith(t, 0)
			turns := []*secretExchange{older, backup, newer, backup, older}
			if newerFirst {
				turns = turns[2:]
			}
			var set decision.Set
			for _, x := range append(turns, backup) {
				set = set.Merge(x.exchange(set)...)
			}
			if older.current().Token != "newest" || older.current() != newer.current() || backup.current() != newer.current() || strings.Contains(fmt.Sprint(set.All()), "newest") {
				t.Errorf("with %s, they have %v, %v and %v, and the decisions are %v", name, older.current(), newer.current(), backup.current(), set.All())
			}
		}
	}
}
