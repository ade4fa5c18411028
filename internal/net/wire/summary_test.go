package wire

import (
	"testing"

	"pgregory.net/rapid"
)

func TestARouteLeadsBackDown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		labels := rapid.SliceOfN(rapid.Uint16Range(1, MaxLabel), 0, 11).Draw(t, "labels, from the bottom")
		var route Route
		low := 0 // a high label takes the room of two or three low ones
		for i, label := range labels {
			for rest := label; rest > 0; rest /= moreDigits {
				low++
			}
			var ok bool
			if route, ok = route.Through(label); ok != (low <= 10) {
				t.Fatalf("hop %d fits: %v", i+1, ok)
			} else if !ok {
				return
			}
		}
		for i := len(labels) - 1; i >= 0; i-- {
			var label uint16
			if label, route = route.Next(); label != labels[i] {
				t.Fatalf("hop %d is label %d", i, label)
			}
		}
		if route != 0 {
			t.Fatalf("%v is left over", route)
		}
	})
}
