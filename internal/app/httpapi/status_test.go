package httpapi

import (
	"reflect"
	"testing"

	"umbra/internal/app/peer"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

func TestRelaysGiveTheirSeatsFromTheChildDown(t *testing.T) {
	grandchild, _ := wire.Route(0).Through(2)
	deeper, _ := grandchild.Through(wire.MaxLabel)
	var p peer.Status
	p.Children = []tree.ChildStatus{{Summary: &wire.Summary{
		Totals: wire.Totals{Size: 9, Behind: 1, MaxDepth: 4},
		Climbers: []wire.Climber{
			{Rank: wire.Rank{Size: 9}},
			{Route: grandchild, Rank: wire.Rank{Size: 5, Upload: 20 * unit.Mbps}},
			{Route: deeper, Rank: wire.Rank{Size: 2}},
		},
	}}}
	child := StatusOf(p).Children[0]
	if want := []Relay{{[]int{2}, 5, 20}, {[]int{wire.MaxLabel, 2}, 2, 0}}; !reflect.DeepEqual(child.Relays, want) {
		t.Errorf("relays are %v, want %v", child.Relays, want)
	}
	if want := (Subtree{Size: 9, Behind: 1, MaxDepth: 4}); child.Subtree != want {
		t.Errorf("the subtree is %+v, want %+v", child.Subtree, want)
	}
}

func TestViewersWhoLostTheirPlacesAreNotCalledCarried(t *testing.T) {
	origin := tree.Status{Rate: 2 * unit.Mbps}
	origin.Origin.People = &wire.People{Watching: 1, Behind: 2}
	if advice := audienceOf(origin).Capacity; advice.Viewers != 3 || advice.Carried != 1 || advice.StreamMbps == 0 {
		t.Errorf("with one place for three viewers, the advice is %+v", advice)
	}
}
