package origin

import (
	"strings"
	"testing"

	"umbra/internal/app/datadir"
	"umbra/internal/tree/decision"
)

// keyWith returns the secrets of an origin whose token has had these values in turn. edited says that it got the last at this start.
func keyWith(t *testing.T, edited bool, tokens ...string) *secretExchange {
	key := datadir.Key{Seed: make([]byte, 32)}
	key.Secrets, _ = secretsOf(key)
	before := key.Secrets
	for _, token := range tokens {
		before, key.Replaced = key.Secrets, withReplaced(key.Replaced, key.Secrets.Token)
		key.Secrets.Token = token
	}
	if !edited {
		before = key.Secrets
	}
	x := new(secretExchange)
	if err := x.open(key, before); err != nil {
		t.Fatal(err)
	}
	return x
}

func TestTwoKeysEndWithTheNewerSecret(t *testing.T) {
	for name, c := range map[string]struct{ older, newer *secretExchange }{
		"the first copy":                        {keyWith(t, false), keyWith(t, true, "newest")},
		"a copy from in between":                {keyWith(t, false, "second"), keyWith(t, false, "second", "newest")},
		"an old secrets.json beside an old key": {keyWith(t, true, "second"), keyWith(t, false, "second", "newest")},
		"an old key with a fresh edit":          {keyWith(t, false, "second", "third"), keyWith(t, true, "newest")},
	} {
		var set decision.Set
		for range 3 {
			set = set.Merge(c.older.exchange(set, someTime)...)
			set = set.Merge(c.newer.exchange(set, someTime)...)
		}
		if c.older.current().Token != "newest" || c.older.current() != c.newer.current() || len(set.All()) != 1 || strings.Contains(set.All()[0].Value, "newest") {
			t.Errorf("with %s, the two have %v and %v, and the decisions are %v", name, c.older.current(), c.newer.current(), set.All())
		}
	}
}
