package director

import (
	"fmt"
	"testing"
)

func TestEveryTimeThatAMarkerHasHadCanBePutBack(t *testing.T) {
	d := draft{now: someTime}
	d.put(markerKey("C2"), timedValue(1, "C2")) // as an earlier release stored it
	other := draft{Set: d.Set, now: someTime + 20}
	d.now += 10
	d.putMarker(0, "C2", timedValue(2, "C2"))
	other.putMarker(0, "Second contact", timedValue(3, "Second contact"))
	d.Set, d.now = d.Merge(other.All()...), someTime+30
	if got := fmt.Sprint(earlierMarkers(d.Set)); got != "[{C2 1} {C2 2}]" {
		t.Errorf("after both sides of a split have moved it, the earlier times are %s", got)
	}
	d.putMarker(0, "C2", "")
	if got := fmt.Sprint(earlierMarkers(d.Set)); got != "[{Second contact 3} {C2 1} {C2 2}]" {
		t.Errorf("after its removal, they are %s", got)
	}
}
