package peer

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/tree"
)

func TestAPanicInATurnEndsTheProcess(t *testing.T) {
	const inChild = "UMBRA_TEST_PANIC"
	if os.Getenv(inChild) != "" {
		defer func() { recover() }() // as net/http does
		new(Peer).Do(func(tree.Node, unit.Instant) { panic("half changed") })
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	if out, err := child.CombinedOutput(); err == nil || !strings.Contains(string(out), "(*Peer).Do") {
		t.Errorf("the process ended with %v, and said %s", err, out)
	}
}
