package downstream

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// inTime is the Source of a node that has the stream, and offers no room.
type inTime struct{ Source }

func (inTime) Flowing(unit.Instant) bool                   { return true }
func (inTime) Late(unit.Instant) bool                      { return false }
func (inTime) Advertise(unit.Instant) (wire.Contact, bool) { return wire.Contact{}, false }

func TestOnlyLargeBranchesAndServersClimbInACrowdThatIsShortOfRoom(t *testing.T) {
	home, branch, server := wire.Rank{Size: 4, Slots: 3}, wire.Rank{Size: 30, Slots: 3}, wire.Rank{Size: 1, Slots: 400}
	fullCrowd := local.Position{Audience: 10_000, Full: wire.AllClasses}
	for name, test := range map[string]struct {
		picture  chunk.Picture
		position local.Position
		rank     wire.Rank
		climbs   bool
	}{
		"a home in a full crowd":       {chunk.Full, fullCrowd, home, false},
		"a branch in a full crowd":     {chunk.Full, fullCrowd, branch, true},
		"a new server in a full crowd": {chunk.Full, fullCrowd, server, true},
		"a home in a crowd with room":  {chunk.Full, local.Position{Audience: 10_000}, home, true},
		"a home in a full club":        {chunk.Full, local.Position{Audience: 100, Full: wire.AllClasses}, home, true},
		"a home on the small picture":  {chunk.Small, local.Position{Audience: 10_000}, home, false},
	} {
		n := &local.Node{Tuning: &tuning.Default, Position: test.position, Counterpart: new(local.Node)}
		n.Conns.Picture = test.picture
		st := Subtree{node: n, source: inTime{}, children: &Children{node: n}}
		st.Promote(1, &test.rank)
		_, climbers := st.matcher.Unmatched()
		if (len(climbers) > 0) != test.climbs {
			t.Errorf("%s reports %d climbers", name, len(climbers))
		}
	}
}
