package sender

import (
	"strings"
	"testing"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/unit"
)

func TestASenderWitnessesOnlyWhatTheActingOriginSaidAtTheTime(t *testing.T) {
	pongs := map[rune]uplink.Pong{'L': {Acting: true, Chosen: true}, 'E': {Acting: true, Chosen: true, Ended: true}, 'R': {Acting: true}, 'S': {Ended: true}}
	const heard, want = "LEE..EELRRSSL", "-++--++-++---" // a second each; the origin is live, ended, silent, has it in reserve, or stands by
	at := func(second int) unit.Instant { return unit.Instant(time.Duration(second) * time.Second) }
	var w witness
	for i, state := range heard {
		if state != '.' {
			w.hear(at(i), pongs[state], i > 0 && heard[i-1] == '.')
			w.hear(at(i+1)-1, pongs[state], false)
		}
	}
	for i := range heard {
		second := spool.Second{Made: at(i), Span: 900 * time.Millisecond}
		if got := w.saw(at(len(heard)), second); got != (want[i] == '+') {
			t.Errorf("for second %d it says %v", i, got)
		}
		if across := (spool.Second{Made: at(i).Add(time.Second / 2), Span: second.Span}); w.saw(at(len(heard)), across) != strings.HasPrefix(want[i:], "++") {
			t.Errorf("it is wrong about a second that begins halfway through second %d", i)
		}
		if w.saw(at(i+1).Add(witnessFor), second) {
			t.Errorf("it speaks for second %d long afterwards", i)
		}
	}
}
