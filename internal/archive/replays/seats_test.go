package replays

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

var usual = Rates{chunk.Full: 2 * unit.Mbps, chunk.Small: 300 * unit.Kbps}

// room is some pages that each ask for a second every second: the full picture, or else the small one.
type room struct {
	*Seats
	upload unit.Rate
	now    time.Time
	pages  []*Page
}

func newRoom(upload unit.Rate) *room {
	r := &room{upload: upload, now: time.Unix(1e9, 0)}
	r.Seats = NewSeats(func() unit.Rate { return r.upload })
	r.SetRates(usual)
	return r
}

func (r *room) add(count int, host func(i int) int) []*Page {
	for i := range count {
		n := host(i)
		r.pages = append(r.pages, r.Enter(netip.AddrFrom4([4]byte{198, 18, byte(n >> 8), byte(n)})))
	}
	return r.pages[len(r.pages)-count:]
}

func apart(i int) int { return i + 1 }
func school(int) int  { return 0 }

func (r *room) play(seconds int) Load {
	for range seconds {
		r.now = r.now.Add(time.Second)
		for _, p := range r.pages {
			_ = p.Take(r.now, chunk.Full) || p.Take(r.now, chunk.Small)
		}
	}
	return r.Load(r.now)
}

func TestAKeeperSeatsAsManyAsItsUploadCarries(t *testing.T) {
	for _, c := range []struct {
		pages                int
		full, small, waiting uint32
	}{{385, 385, 0, 0}, {1000, 277, 723, 0}, {3000, 0, 2573, 427}} {
		r := newRoom(880 * unit.Mbps)
		r.add(c.pages, apart)
		if got := r.play(3); got.Full != c.full || got.Small != c.small || got.Waiting != c.waiting {
			t.Errorf("of %d pages: %+v", c.pages, got)
		}
	}
}

func TestThoseWhoWaitAreLetInWhenOthersLeaveOrPause(t *testing.T) {
	r := newRoom(10 * Cost(usual[chunk.Small]))
	r.add(12, apart)
	r.play(2)
	r.pages[0].Leave()
	r.pages = r.pages[2:] // the second stays connected, and asks for nothing
	if got := r.play(1); got.Waiting != 1 {
		t.Errorf("after one has left: %+v", got)
	}
	if got := r.play(5); got.Waiting != 0 || got.Small != 10 {
		t.Errorf("after one has paused: %+v", got)
	}
}

func TestOneAddressGetsEverySeatUntilOthersWantSome(t *testing.T) {
	r := newRoom(40 * Cost(usual[chunk.Small]))
	r.add(60, school)
	if got := r.play(3); got.Small != 40 {
		t.Errorf("the school alone: %+v", got)
	}
	others := r.add(20, apart)
	r.play(3)
	for i, p := range others {
		if !p.seated {
			t.Errorf("page %d of the others has no seat", i)
		}
	}
}

func TestSeatsNeverTakeMoreThanTheLiveShowLeaves(t *testing.T) {
	chance := rand.New(rand.NewPCG(1, 2))
	r := newRoom(0)
	for range 300 {
		r.upload = unit.Rate(5+chance.IntN(100)) * unit.Mbps
		r.add(chance.IntN(4), func(int) int { return chance.IntN(8) })
		if i := chance.IntN(len(r.pages) + 1); i < len(r.pages) {
			r.pages[i].Leave()
			r.pages = append(r.pages[:i], r.pages[i+1:]...)
		}
		r.play(1)
		r.now = r.now.Add(reviewEvery)
		if got := r.Load(r.now); r.used(int(got.Full+got.Small), int(got.Full)) > r.upload || got.Full+got.Small == 0 && len(r.pages) > 0 {
			t.Fatalf("%+v on %v", got, r.upload)
		}
	}
}

func TestAKeeperThatDoesNotKnowItsUploadFindsItsLimit(t *testing.T) {
	const line = 10 * unit.Mbps
	r := newRoom(0)
	r.add(20, apart)
	var most unit.Rate
	for second := range 120 {
		load := r.play(1)
		wanted := r.used(int(load.Full+load.Small), int(load.Full))
		if second > 10 {
			most = max(most, wanted)
		}
		for _, p := range r.seated { // each gets its share of the line
			share := min(1, float64(line)/float64(wanted)*seatMargin)
			p.Sending(r.now)
			p.Sent(r.now.Add(time.Duration(min(1, float64(wanted)/float64(line)/seatMargin)*float64(time.Second))), int(share*float64(usual[p.picture])/8), true)
		}
	}
	if most < line/2 || most > 3*line/2 {
		t.Errorf("it seated up to %.1f Mbps on a line of %.1f", most.InMbps(), line.InMbps())
	}
}
