package origin

// An origin that holds its secrets prints a token of its own, so that the operator can reach the console meanwhile.
// That token goes on working, also after a restart, until the operator next replaces the shared one.
// During a later hold it is one more secret from the disk, and waits like the others.

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"umbra/internal/base/bounded"
)

// maxOwnTokens is for how many starts they are remembered.
const maxOwnTokens = 8

type ownToken struct {
	SHA256 string `json:"sha256"`
	Made   int64  `json:"made"` // in Unix nanoseconds
}

func sha256Of(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

func (o *origin) makeOwnToken() {
	if o.isOwnToken(o.hold.printedToken()) { // from before it changed its seat
		return
	}
	token := rand.Text()
	o.hold.printed.Store(token)
	made := max(o.Hooks.Wall(time.Now()).UnixNano(), o.secrets.key.Load().Chosen.Token)
	o.record.update(func(s *recordState) {
		s.OwnTokens = bounded.Push(slices.Clone(s.OwnTokens), ownToken{sha256Of(token), made}, maxOwnTokens)
	})
}

// forgetOwnTokens is for a replacement that is known to be later than they are, whatever the clocks say.
func (o *origin) forgetOwnTokens() {
	if len(o.record.current().OwnTokens) > 0 {
		o.record.update(func(s *recordState) { s.OwnTokens = nil })
	}
}

func (o *origin) isOwnToken(token string) bool {
	sum, replacedAt := sha256Of(token), o.secrets.key.Load().Chosen.Token
	return slices.ContainsFunc(o.record.current().OwnTokens, func(t ownToken) bool { return t.SHA256 == sum && t.Made >= replacedAt })
}

// printedInHold returns runNote.Printed. Those of earlier starts count only by the note, which a rollback does not bring back.
func (o *origin) printedInHold() string {
	if o.hold.isOpen() {
		return ""
	}
	var sums []string
	own, earlier := sha256Of(o.hold.printedToken()), o.secrets.noted.Printed
	for _, t := range o.record.current().OwnTokens {
		if t.SHA256 == own || !o.hold.woken.Load() && strings.Contains(earlier, t.SHA256) {
			sums = append(sums, t.SHA256)
		}
	}
	return strings.Join(sums, " ")
}

// wasPrintedInHold reports whether a token is one that the operator needs to end the hold, and so works meanwhile.
func (o *origin) wasPrintedInHold(token string) bool {
	return strings.Contains(o.printedInHold(), sha256Of(token))
}

// shownToken is the token to give the operator.
func (o *origin) shownToken() string {
	if token := o.hold.printedToken(); o.isOwnToken(token) {
		return token
	}
	return o.secrets.current().Token
}
