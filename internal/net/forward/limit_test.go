package forward

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const narrow = 2 * unit.Mbps

func TestAServerForwardsNoMoreThanItsLimitInAnySecond(t *testing.T) {
	const tick = 10 * time.Millisecond
	for _, answer := range []string{shortPacket(30), shortPacket(1200)} {
		w := newWorld(1, rightPass)
		o, s := w.origins[0], w.servers[0]
		s.cfg.Limit = func() unit.Rate { return narrow }
		o.AddSender(sender)
		for second := range 3 {
			o.bytes, s.sent[Door{}] = 0, nil
			for range time.Second / tick {
				for range testBudget.Bytes(tick) / 1200 {
					w.knock(s, sender, shortPacket(1200))
					w.send(o, sender, answer)
				}
				w.run(tick)
			}
			sent := o.bytes + len(s.sent[Door{}])*(len(answer)+wire.IPOverhead)
			if most := narrow.Bytes(time.Second); sent > most || sent < most*2/3 {
				t.Errorf("with answers of %d bytes, it has sent %d bytes in second %d, and may send %d", len(answer), sent, second, most)
			}
		}
	}
}

func TestANarrowServersDoorIsUsedOnlyWhileNoWideOneIsOpen(t *testing.T) {
	w := newWorld(1, rightPass, rightPass)
	o, small, wide := w.origins[0], w.servers[0], w.servers[1]
	small.cfg.Limit = func() unit.Rate { return narrow }
	for _, down := range []bool{false, true, false} {
		wide.down, o.got = down, nil
		w.run(2 * time.Second)
		if w.knock(small, keeper, "hello"); (len(o.got) > 0) != down {
			t.Errorf("the wide server is down: %v, and the narrow one has passed on %v", down, o.got)
		}
	}
}
