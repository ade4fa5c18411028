package placement

import (
	"testing"
	"time"

	"umbra/internal/archive/store"
)

func TestWhatTheKeepersOfHalvesDo(t *testing.T) {
	policy := Policy{Absent: 12 * tick, Copies: FileCopies}
	for name, c := range map[string]struct {
		silence time.Duration // of all the holders
		excess  int64
		kind    RepairKind
		keepers int // of the two that have a half
	}{
		"by day":                 {},
		"by night":               {silence: time.Hour, kind: ReplaceHalf, keepers: 1},
		"with no holder left":    {silence: 48 * time.Hour, kind: Restore, keepers: 1},
		"retiring by night":      {silence: time.Hour, excess: 1, kind: HandOver, keepers: 2},
		"retiring with the last": {silence: 48 * time.Hour, excess: 1, kind: HandOver, keepers: 2},
	} {
		all := keepers(7)
		for _, k := range all[:3] {
			k.Uptime = SteadyUptime
		}
		for _, k := range all[3:] {
			k.Silence = c.silence
		}
		whole := Shelf{Size: store.MinHalvedBytes, Holders: all[3:], Halves: []Half{{Keeper: all[0], Kind: store.Even}, {Keeper: all[1], Kind: store.Parity}}}
		var got []RepairNeed
		for _, self := range all[:2] {
			got = append(got, RepairInput{
				Self: self.Key, Present: Only(all, policy.Present), Files: policy, Excess: c.excess,
				Sound: []HeldShelf{{Bytes: 1, Listed: true, IsHalf: true, Whole: whole}},
			}.Needs()...)
		}
		if len(got) != c.keepers || len(got) > 0 && got[0].Kind != c.kind {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
