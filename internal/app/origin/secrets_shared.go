package origin

// A token or stream key that has been replaced is a decision, which the other origin and the keepers hold in a sealed form.
// So an origin that starts from an older copy of the key goes over to the newer secrets when it hears from either.

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"
	"sync/atomic"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/tree/decision"
)

const (
	secretKind                          = "secret"
	tokenKey, streamKeyKey decision.Key = secretKind + "/token", secretKind + "/stream"
)

// fieldsOf gives each secret's place, by the key of its decision.
func fieldsOf(s *secrets) map[decision.Key]*string {
	return map[decision.Key]*string{tokenKey: &s.Token, streamKeyKey: &s.StreamKey}
}

// secretExchange has the secrets that are in use. Anybody may call current, and origin.applying guards the rest.
type secretExchange struct {
	key     atomic.Pointer[datadir.Key] // its Secrets are always set
	derived secrets                     // those that follow from the seed, and need no decision
	sealer  cipher.AEAD
	// edited marks those that the operator replaced at this start, and insisted those for which this run has overruled an older one.
	edited, insisted map[decision.Key]bool
	unsaved          chan struct{}
}

// open takes the key with this start's secrets, and the secrets that its file had.
func (x *secretExchange) open(key datadir.Key, before secrets) error {
	x.key.Store(&key)
	x.edited = map[decision.Key]bool{tokenKey: key.Secrets.Token != before.Token, streamKeyKey: key.Secrets.StreamKey != before.StreamKey}
	x.insisted, x.unsaved = map[decision.Key]bool{}, make(chan struct{}, 1)
	raw, err := hkdf.Key(sha256.New, key.Seed, nil, "umbra sealed secrets 1", 32)
	if err != nil {
		return err
	}
	block, err := aes.NewCipher(raw)
	if err != nil {
		return err
	}
	if x.sealer, err = cipher.NewGCMWithRandomNonce(block); err != nil {
		return err
	}
	x.derived, err = secretsOf(datadir.Key{Seed: key.Seed})
	return err
}

func (x *secretExchange) current() secrets { return x.key.Load().Secrets }

func (x *secretExchange) seal(name decision.Key, secret string) string {
	return base64.RawURLEncoding.EncodeToString(x.sealer.Seal(nil, nil, []byte(secret), []byte(name)))
}

// unseal returns nothing for a decision that has no secret.
func (x *secretExchange) unseal(d decision.Decision) string {
	sealed, _ := base64.RawURLEncoding.DecodeString(d.Value)
	secret, _ := x.sealer.Open(nil, nil, sealed, []byte(d.Key))
	return string(secret)
}

// exchange goes over to the secrets that are decided, unless its own are known to be newer. It returns those as decisions.
func (x *secretExchange) exchange(set decision.Set, now unit.Instant) (newer []decision.Decision) {
	key := *x.key.Load()
	for name, own := range fieldsOf(&key.Secrets) {
		switch decided := x.unseal(set.Get(name)); {
		case x.edited[name]:
			x.edited[name], newer = false, append(newer, set.Next(now, name, x.seal(name, *own)))
		case decided == *own || decided == "" && *own == *fieldsOf(&x.derived)[name]:
		case decided == "":
			// The key does not say when it got the secret, only how many came before.
			newer = append(newer, set.Next(unit.Instant(len(key.Replaced)), name, x.seal(name, *own)))
		case !slices.Contains(key.Replaced, digest(decided)):
			key.Replaced, *own = withReplaced(key.Replaced, *own), decided
		case !x.insisted[name]: // only once, in case each origin knows the other's as replaced
			x.insisted[name], newer = true, append(newer, set.Next(now, name, x.seal(name, *own)))
		}
	}
	x.key.Store(&key)
	return newer
}

// applySecrets shuts out whoever has used a secret that was replaced elsewhere.
func (o *origin) applySecrets(now unit.Instant) {
	before := o.secrets.current()
	o.merge(o.secrets.exchange(o.director.decisions(), now)...)
	after := o.secrets.current()
	if after == before {
		return
	}
	if after.Token != before.Token {
		o.source.hangUp()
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

// saveSecrets writes those that were replaced elsewhere, and tries again until the disk takes them.
func (o *origin) saveSecrets(ctx context.Context) error {
	save := func() error {
		key := *o.secrets.key.Load()
		return errors.Join(o.Dir.Save(string(datadir.OriginKey), key), o.Dir.Save(secretsFile, key.Secrets))
	}
	for {
		select {
		case <-o.secrets.unsaved:
			for save() != nil && wait.For(ctx, retryWrite) {
			}
		case <-ctx.Done():
			return nil
		}
	}
}
