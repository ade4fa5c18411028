package archived_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/net/identity"
)

func TestOnlySignedHeadingsAreRead(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	_, stranger, _ := ed25519.GenerateKey(nil)
	title, errTitle := catalogue.Setting{Key: "title", Value: "a/b %2E", Seq: 7}.Decision()
	other, errOther := catalogue.Setting{Key: "announcement", Value: "c", Seq: 8}.Decision()
	moment, errMoment := catalogue.Moment{Name: "C2 / 1.5%00", Time: time.Unix(0, 9)}.Decision()
	if err := errors.Join(errTitle, errOther, errMoment); err != nil {
		t.Fatal(err)
	}
	record := catalogue.Record(title, other, moment)
	entries := [][]byte{catalogue.Sign(key, catalogue.Position{}, record), catalogue.Sign(stranger, catalogue.Position{}, record)}

	got, err := archived.OpenHeadings(identity.KeyOf(key), codec.Encode(entries[:1]))
	if want := []archived.Heading{{IsTitle: true, Text: "a/b %2E", Seq: 7}, {Text: "C2 / 1.5%00", Time: 9}}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v (%v), want %v", got, err, want)
	}
	if got, err := archived.OpenHeadings(identity.KeyOf(key), codec.Encode(entries)); err == nil || got != nil {
		t.Errorf("a stranger's record gave %v", got)
	}
}
