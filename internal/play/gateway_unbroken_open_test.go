package play

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
)

func TestTwoGatewaysGiveASecondOneNumberInTheUnbrokenPlaylist(t *testing.T) {
	numberOfLast := func(signed ...uint64) uint64 {
		var last *gatewayFile
		for _, number := range signed {
			f := &gatewayFile{liveFile: liveFile{number: number}}
			f.unbroken, last = f.unbrokenAfter(last), f
		}
		return last.unbroken.number
	}
	var seen error
	if steady, cutOff := numberOfLast(1, 2, 3, 4, 5), numberOfLast(1, 5); steady != cutOff {
		seen = fmt.Errorf("one gateway gives it %d, and one that was cut off %d", steady, cutOff)
	}
	knownbug.Open(t, "Behind a proxy with two gateways, the numbers of `/live-unbroken.m3u8` can fall after one gateway has missed seconds.", seen)
}
