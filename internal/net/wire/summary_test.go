package wire

import (
	"testing"

	"pgregory.net/rapid"
)

func TestARouteLeadsBackDown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seats := rapid.SliceOfN(rapid.Uint16Range(1, MaxSeat), 0, 11).Draw(t, "seats, from the bottom")
		var route Route
		low := 0 // a high seat takes the room of two or three low ones
		for i, seat := range seats {
			for rest := seat; rest > 0; rest /= moreDigits {
				low++
			}
			var ok bool
			if route, ok = route.Through(seat); ok != (low <= 10) {
				t.Fatalf("hop %d fits: %v", i+1, ok)
			} else if !ok {
				return
			}
		}
		for i := len(seats) - 1; i >= 0; i-- {
			var seat uint16
			if seat, route = route.Next(); seat != seats[i] {
				t.Fatalf("hop %d is seat %d", i, seat)
			}
		}
		if route != 0 {
			t.Fatalf("%v is left over", route)
		}
	})
}
