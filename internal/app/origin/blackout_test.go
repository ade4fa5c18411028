package origin

import (
	"testing"
	"time"

	"umbra/internal/app/sender/receiver"
	"umbra/internal/stream/playout"
)

func TestOnlyASenderThatFellSilentOnAirMakesABlackout(t *testing.T) {
	const live, idle, ended = playout.Live, playout.SourceIdle, playout.Ended
	type look struct {
		second  int64
		state   playout.State
		sender  string
		silentS int
		want    bool
	}
	for name, looks := range map[string][]look{
		"until the picture is back":   {{1, idle, "silent", 3, true}, {30, idle, "silent", 32, true}, {31, idle, "connected", 0, true}, {32, live, "connected", 0, false}},
		"until the show is ended":     {{1, idle, "silent", 3, true}, {2, ended, "silent", 4, false}, {3, idle, "silent", 5, false}},
		"until the sender stops":      {{1, idle, "silent", 3, true}, {9, idle, "stopped", 0, false}},
		"not after the encoder stops": {{1, idle, "connected", 0, false}, {20, idle, "silent", 3, false}},
		"not for one that went early": {{1, idle, "silent", 60, false}},
	} {
		var w blackoutWatch
		w.look(time.Unix(0, 0), live, sources{})
		for _, l := range looks {
			if got := w.look(time.Unix(l.second, 0), l.state, sources{senders: []receiver.Sender{{State: l.sender, SilentS: l.silentS}}}) == senderCutOff; got != l.want {
				t.Errorf("%s: got %t at %+v", name, got, l)
			}
		}
	}
}

func TestASilentEncoderOrTheLastRunsBlackoutIsDarkUntilThePictureOrTheEnd(t *testing.T) {
	const live, idle, ended = playout.Live, playout.SourceIdle, playout.Ended
	silent, earlier := sources{encoderSilent: true}, sources{lastWarnings: []string{"over-budget", senderCutOff}}
	stopped := sources{senders: []receiver.Sender{{State: "stopped"}}}
	for name, looks := range map[string][]struct {
		state playout.State
		seen  sources
		want  string
	}{
		"until the encoder hangs up": {{live, sources{}, ""}, {idle, silent, encoderCutOff}, {idle, sources{}, ""}},
		"not after a reopening":      {{live, sources{}, ""}, {ended, silent, ""}, {idle, silent, ""}},
		"across a restart":           {{idle, sources{}, ""}, {idle, earlier, senderCutOff}, {idle, sources{}, senderCutOff}, {live, earlier, ""}, {idle, earlier, ""}},
		"until the sender stops":     {{idle, earlier, senderCutOff}, {idle, stopped, ""}, {idle, earlier, ""}},
	} {
		var w blackoutWatch
		for i, l := range looks {
			if got := w.look(time.Unix(int64(i), 0), l.state, l.seen); got != l.want {
				t.Errorf("%s: look %d gave %q", name, i, got)
			}
		}
	}
}
