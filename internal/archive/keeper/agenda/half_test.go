package agenda

import (
	"testing"
	"time"

	"umbra/internal/archive/half"
	"umbra/internal/archive/place"
)

func TestWhatTheKeepersOfHalvesDo(t *testing.T) {
	policy := place.Policy{Absent: 12 * tick, Copies: place.FileCopies}
	for name, c := range map[string]struct {
		silence time.Duration // of all the holders
		excess  int64
		kind    Kind
		keepers int // of the two that have a half
	}{
		"by day":                 {},
		"by night":               {silence: time.Hour, kind: Cover, keepers: 1},
		"with no holder left":    {silence: 48 * time.Hour, kind: Restore, keepers: 1},
		"retiring by night":      {silence: time.Hour, excess: 1, kind: HandOver, keepers: 2},
		"retiring with the last": {silence: 48 * time.Hour, excess: 1, kind: HandOver, keepers: 2},
	} {
		all := keepers(7)
		for _, k := range all[:3] {
			k.Uptime = place.SteadyUptime
		}
		for _, k := range all[3:] {
			k.Silence = c.silence
		}
		whole := place.Shelf{Size: half.MinBytes, Holders: all[3:], Halves: []place.Half{{Keeper: all[0], Kind: half.Even}, {Keeper: all[1], Kind: half.Parity}}}
		var got []Need
		for _, self := range all[:2] {
			got = append(got, Scene{
				Self: self.Key, Present: place.Only(all, policy.Present), Files: policy, Excess: c.excess,
				Sound: []Shelf{{Bytes: 1, Listed: true, IsHalf: true, Whole: whole}},
			}.Needs()...)
		}
		if len(got) != c.keepers || len(got) > 0 && got[0].Kind != c.kind {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
