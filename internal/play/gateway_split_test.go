package play

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
)

func TestGatewaysOnTheTwoSidesOfASplitGiveNoNumberToTwoSegments(t *testing.T) {
	const whileParted = 10
	first, backup := split{}.sides(t)
	one, other := newestFile(t, 0, first[:whileParted]...), newestFile(t, 0, backup[:whileParted]...)
	var clash error
	if one.number == other.number && one.name != other.name {
		clash = fmt.Errorf("number %d is %s at one, and %s at the other", one.number, one.name, other.name)
	}
	knownbug.Open(t, "While both origins act, two gateways can list different segments under one number.", clash)
}
