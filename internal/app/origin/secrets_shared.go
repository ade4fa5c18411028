package origin

// Each token or stream key that the operator has chosen is a decision, which the other origin and the keepers hold in a sealed form.
// So is the fact that one was replaced. The latest that was never replaced is in use, so an origin with an old key goes over to it when it hears from either.

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/tree/decision"
)

const secretKind, replacedKind = decision.SecretKind, decision.ReplacedKind

// A secretField is the place of one secret in a key.
type secretField struct {
	name   string
	value  *string
	chosen *int64
}

func fieldsOf(key *datadir.Key) [2]secretField {
	return [2]secretField{{"token", &key.Secrets.Token, &key.Chosen.Token}, {"stream key", &key.Secrets.StreamKey, &key.Chosen.StreamKey}}
}

// secretExchange has the secrets that are in use. Anybody may call current, and origin.applying guards the rest.
type secretExchange struct {
	key      atomic.Pointer[datadir.Key] // its Secrets are always set
	derived  secrets                     // those that follow from the seed, and need no decision
	sealer   cipher.AEAD
	unsaved  chan struct{}
	first    []func()                // the writes of this start
	noted    note                    // as the start found it
	noting   sync.Mutex              // held while the note is written
	notedRun atomic.Pointer[runNote] // the last that was written
	filed    []secrets               // those that secretsFile had at the start, or has been given since; saveSecrets' own
}

// open takes the key with this start's secrets.
func (x *secretExchange) open(key datadir.Key) (err error) {
	x.key.Store(&key)
	x.unsaved = make(chan struct{}, 1)
	x.sealer, err = newSealer(key.Seed, "umbra sealed secrets 1")
	if err != nil {
		return err
	}
	x.derived, err = secretsOf(datadir.Key{Seed: key.Seed})
	return err
}

// newSealer returns a cipher for one purpose, which only those who have the broadcast's key can use.
func newSealer(seed []byte, purpose string) (cipher.AEAD, error) {
	raw, err := hkdf.Key(sha256.New, seed, nil, purpose, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(raw)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func (x *secretExchange) current() secrets { return x.key.Load().Secrets }

// keyOf names a decision about a secret, in a way that tells nothing to anybody who lacks the seed.
func (x *secretExchange) keyOf(kind, about string) decision.Key {
	mac := hmac.New(sha256.New, x.key.Load().Seed)
	mac.Write([]byte("umbra " + kind + " " + about))
	return decision.KeyOf(kind, string(mac.Sum(nil)))
}

// unseal returns nothing for a decision that does not hold the secret of that name.
func (x *secretExchange) unseal(name string, d decision.Decision) string {
	sealed, _ := base64.RawURLEncoding.DecodeString(d.Value)
	secret, _ := x.sealer.Open(nil, nil, sealed, []byte(name))
	return string(secret)
}

// untold returns what the key knows and the decisions lack. A secret with no date comes before all that have one.
func (x *secretExchange) untold(set decision.Set) (news []decision.Decision) {
	key := *x.key.Load()
	for _, digest := range key.Replaced {
		if name := x.keyOf(replacedKind, digest); set.Get(name).Value == "" {
			news = append(news, set.Next(0, name, replacedKind))
		}
	}
	for _, f := range fieldsOf(&key) {
		if name := x.keyOf(secretKind, f.name+*f.value); set.Get(name).Value == "" && *f.value != x.derived.Token && *f.value != x.derived.StreamKey {
			sealed := x.sealer.Seal(nil, nil, []byte(*f.value), []byte(f.name))
			news = append(news, set.Next(unit.Instant(*f.chosen), name, base64.RawURLEncoding.EncodeToString(sealed)))
		}
	}
	return news
}

// exchange goes over to the latest secrets that were never replaced. It returns the decisions that the set lacks.
func (x *secretExchange) exchange(set decision.Set) (news []decision.Decision) {
	news = x.untold(set)
	key, set := *x.key.Load(), set.Merge(news...)
	replaced := func(secret string) bool { return set.Get(x.keyOf(replacedKind, digest(secret))).Value != "" }
	for _, f := range fieldsOf(&key) {
		for _, d := range set.All() {
			if d.Key.Kind() != secretKind {
				continue
			}
			if secret := x.unseal(f.name, d); secret != "" && !replaced(secret) {
				if secret != *f.value && replaced(*f.value) && !slices.Contains(key.Replaced, digest(*f.value)) {
					key.Replaced = withReplaced(key.Replaced, *f.value)
				}
				*f.value, *f.chosen = secret, int64(d.At)
				break
			}
		}
	}
	x.key.Store(&key)
	return news
}

// applySecrets shuts out whoever has used a secret that was replaced elsewhere.
func (o *origin) applySecrets() {
	before := o.secrets.current()
	o.director.Merge(o.secrets.exchange(o.director.Decisions())...)
	after := o.secrets.current()
	if after == before {
		return
	}
	if after.Token != before.Token {
		o.source.hangUp()
		if o.hold.state() != held && !o.hold.keptByOperator.Swap(false) {
			o.forgetOwnTokens()
		}
	}
	if after.StreamKey != before.StreamKey {
		o.ingest.SetKey(after.StreamKey)
	}
	signal(o.secrets.unsaved)
	o.Health.RaiseFor(health.Warning{
		Code: "secret-replaced-elsewhere", Severity: health.Notice,
		Text:   "The token or the stream key was replaced after this origin.key was copied. The newer one is now in use, and the old one is refused.",
		Advice: "Both are in secrets.json in the data folder. Back up origin.key again.",
	}, backupNotice)
}

// saveFirst is SaveLater for the files that saveSecrets writes too, so that it cannot undo a later write.
func (o *origin) saveFirst(write func() error, warning string) {
	o.secrets.first = append(o.secrets.first, func() {
		if err := write(); err != nil {
			o.Log.Warn(warning, "err", err)
		}
	})
}

// saveSecrets writes those of this start, and then those that were replaced elsewhere. It tries the latter again until the disk takes them.
func (o *origin) saveSecrets(ctx context.Context) error {
	noteAgain := o.noteSecrets()
	for _, write := range o.secrets.first {
		write()
	}
	save := func() error {
		key := *o.secrets.key.Load()
		return errors.Join(o.Dir.Save(string(datadir.OriginKey), key), o.writeSecretsFile(key.Secrets))
	}
	for {
		select {
		case <-o.secrets.unsaved:
			noteAgain = o.noteSecrets()
			for save() != nil && wait.For(ctx, retryWrite) {
			}
		case <-noteAgain:
			noteAgain = o.noteSecrets()
		case <-ctx.Done():
			return nil
		}
	}
}

// signal wakes the task that waits on c. It never blocks.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
