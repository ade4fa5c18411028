package main

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"umbra/internal/net/invite"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"umbra": main}) }

// TestScripts runs testdata/script. $LINK is well formed, and leads to a loopback port where no origin is.
// The file zeros is long enough for an origin to give up on it as a stream.
func TestScripts(t *testing.T) {
	link := invite.Link{
		Key:     ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey),
		Origins: []invite.Address{{Host: "127.0.0.1", Port: 9}},
	}
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata/script",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("LINK", link.String())
			env.Setenv("KEY", link.ID())
			env.Setenv("HOME", env.WorkDir)
			return os.WriteFile(filepath.Join(env.WorkDir, "zeros"), make([]byte, 2<<20), 0o666)
		},
	})
}
