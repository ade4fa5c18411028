package recap

import (
	"fmt"
	"slices"
	"testing"

	"umbra/internal/app/fleet"
	"umbra/lab/knownbug"
)

// The only origin hears neither servers nor viewers for 25 s. Both servers then check in again, in the same run as before.
func TestAnOriginsOwnOutageIsNotBlamedOnItsServers(t *testing.T) {
	both := func(state fleet.State) []fleet.Server {
		return slices.Concat(server("a", "1", state, 100), server("b", "1", state, 100))
	}
	book := NewBook()
	o := startOrigin(book, false)
	o.Servers(began, both(fleet.Up), true)
	o.act(0, 50, People{Full: 6})
	o.act(50, 57, People{})
	o.Servers(began+57, both(fleet.Silent), true)
	o.act(57, 75, People{})
	o.Servers(began+75, both(fleet.Up), true)
	o.act(75, 100, People{Full: 6})
	var seen error
	for _, s := range book.Report(both(fleet.Up), Window{}).List {
		if s.Went > 0 {
			seen = fmt.Errorf("the server %s is said to have gone", s.Name)
		}
	}
	knownbug.Open(t, "When the only origin's own line drops, the report says that its servers went, though they ran throughout.", seen)
}
