package chunk

import (
	"crypto/ed25519"
	"testing"
)

func TestNothingSignedForOnePicturePassesForTheOther(t *testing.T) {
	signer, verifier := keys(1)
	_, stranger := keys(2)
	for signedAs := range Pictures {
		whole, slices := sliced(signedAs.Signer(signer), 7, "the ", "corona")
		statement := signedAs.Signer(signer).Statement("bulletin", []byte("body"))
		for name, c := range map[string]struct {
			Verifier
			accepts bool
		}{
			"the broadcast's":     {verifier, signedAs == Full},
			"the full picture's":  {Full.Verifier(verifier), signedAs == Full},
			"the small picture's": {Small.Verifier(verifier), signedAs == Small},
			"another broadcast's": {signedAs.Verifier(stranger), false},
		} {
			errs := map[string]error{"statement": c.Statement("bulletin", []byte("body"), statement)}
			_, errs["slice"] = c.Slice(slices[0].Raw)
			_, errs["chunk"] = c.Chunk(slices)
			_, errs["proof"] = new(slices[0].Proof()).Open(c)
			for what, err := range errs {
				if (err == nil) != c.accepts {
					t.Errorf("%s verifier says %v to a %s of the %s picture", name, err, what, signedAs)
				}
			}
		}
		// This is the check by which keepers take a chunk into the archive.
		if err := whole.Verify(signer.Key.Public().(ed25519.PublicKey), whole.Sig); (err == nil) != (signedAs == Full) {
			t.Errorf("the archive says %v to a chunk of the %s picture", err, signedAs)
		}
	}
}
