// Package replays has the two things that a keeper needs to serve the replay to a crowd: its seats, and its folder of seconds.
package replays

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

const (
	// seatMargin is a seat's cost as a multiple of its picture's rate. A tenth is the carrier's wrapping, and the rest lets a page catch up.
	seatMargin = 1.14
	// seatLife is how long a page keeps its seat after its last second. One that plays asks every second.
	seatLife = 4 * time.Second
	// reviewEvery is how often all seats are fitted to the upload again.
	reviewEvery = time.Second
	// One host may have all seats, but beyond a hostShare'th of them it gives way to other hosts.
	hostShare = 4
	// The upload counts as used up when most pages, and at least leastStarved, get their seconds too slowly. Fewer may have slow lines of their own.
	leastStarved = 3
	// What was then carried is the limit. That rises by regrowth at each review without starvation.
	regrowth = 1.1
	// unlimited is above any real upload. A peer that has not measured its own reports more.
	unlimited = 40_000 * unit.Mbps
)

// Rates has the mean rate of each picture.
type Rates [chunk.Pictures]unit.Rate

// Cost returns the upload that one replay takes of a picture with that rate.
func Cost(rate unit.Rate) unit.Rate { return max(rate.Times(seatMargin), 1) }

// Seats shares an upload among the pages that replay. Everybody gets the small picture before anybody gets the full one,
// and those who came first keep theirs longest. It is safe for concurrent use.
type Seats struct {
	upload func() unit.Rate

	mu         sync.Mutex
	pages      map[*Page]bool
	seated     []*Page // in the order of their coming
	full       int     // of those
	ofHost     map[netip.Prefix]int
	yielding   int // seats beyond their hosts' shares that no newcomer has claimed
	costs      Rates
	limit      unit.Rate // the upload at the last review, or what it was found to carry
	carried    unit.Rate // zero unless pages have starved
	reviewedAt time.Time
}

// NewSeats takes what gives the upload that the live stream leaves over, or zero if that is not known.
func NewSeats(upload func() unit.Rate) *Seats {
	return &Seats{upload: upload, pages: map[*Page]bool{}, ofHost: map[netip.Prefix]int{}, costs: Rates{1, 1}}
}

// Page is one browser's connection.
type Page struct {
	seats   *Seats
	host    netip.Prefix
	seated  bool
	picture chunk.Picture

	servedAt, refusedAt time.Time
	sendingSince        time.Time // or zero
	// Since the last review, it has spent so long on being sent so many bytes.
	sending time.Duration
	bytes   int
}

// Enter notes a page, which has no seat yet.
func (s *Seats) Enter(from netip.Addr) *Page {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &Page{seats: s, host: wire.HostOf(from)}
	s.pages[p] = true
	return p
}

// Leave frees the page's seat.
func (p *Page) Leave() {
	s := p.seats
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.pages, p); p.seated {
		s.unseat(p)
		s.seated = slices.DeleteFunc(s.seated, func(other *Page) bool { return other == p })
	}
}

// SetRates says what the show's pictures take.
func (s *Seats) SetRates(rates Rates) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.costs = Rates{Cost(rates[chunk.Full]), Cost(min(rates[chunk.Small], rates[chunk.Full]))}
}

// Fits reports whether Take would give the page a seat.
func (p *Page) Fits(now time.Time, picture chunk.Picture) bool {
	p.seats.mu.Lock()
	defer p.seats.mu.Unlock()
	return p.fits(now, picture)
}

// Take gives the page a seat for a picture, or lets it keep one, if the upload carries that.
func (p *Page) Take(now time.Time, picture chunk.Picture) bool {
	s := p.seats
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.fits(now, picture) {
		return false
	}
	if !p.seated {
		if len(s.seated) >= s.most() {
			s.yielding--
		}
		p.seated, p.picture, s.seated = true, chunk.Small, append(s.seated, p)
		s.ofHost[p.host]++
	}
	s.show(p, picture)
	p.servedAt, p.refusedAt = now, time.Time{}
	return true
}

func (p *Page) fits(now time.Time, picture chunk.Picture) (fits bool) {
	s := p.seats
	s.review(now)
	others := len(s.seated)
	if p.seated {
		others--
	}
	switch {
	case others == 0 || p.seated && (picture == chunk.Small || p.picture == chunk.Full):
		return true
	case picture == chunk.Full:
		fits = s.used(others+1, s.full+1) <= s.limit
	default:
		fits = others < s.most() || s.yielding > 0 && s.ofHost[p.host] < s.share()
	}
	if !fits {
		p.refusedAt = now
	}
	return fits
}

// Sending notes that an answer is on its way to the page from now on.
func (p *Page) Sending(now time.Time) {
	p.seats.mu.Lock()
	defer p.seats.mu.Unlock()
	p.sendingSince = now
}

// Sent notes that some bytes of that answer have left, and whether they were its last.
func (p *Page) Sent(now time.Time, bytes int, last bool) {
	p.seats.mu.Lock()
	defer p.seats.mu.Unlock()
	p.bytes += bytes
	if p.countSending(now); last {
		p.sendingSince = time.Time{}
	}
}

func (p *Page) countSending(now time.Time) {
	if !p.sendingSince.IsZero() {
		p.sending, p.sendingSince, p.servedAt = p.sending+now.Sub(p.sendingSince), now, now
	}
}

func (s *Seats) show(p *Page, picture chunk.Picture) {
	if p.picture == chunk.Full {
		s.full--
	}
	if p.picture = picture; picture == chunk.Full {
		s.full++
	}
}

// unseat leaves the page in s.seated.
func (s *Seats) unseat(p *Page) {
	s.show(p, chunk.Small)
	p.seated = false
	if s.ofHost[p.host]--; s.ofHost[p.host] == 0 {
		delete(s.ofHost, p.host)
	}
}

func (s *Seats) used(seats, full int) unit.Rate {
	return unit.Rate(full)*s.costs[chunk.Full] + unit.Rate(seats-full)*s.costs[chunk.Small]
}

// most is how many seats there are. The narrowest line has one, since a page can use several keepers.
func (s *Seats) most() int { return max(1, int(min(s.limit/s.costs[chunk.Small], 1<<30))) }

func (s *Seats) share() int { return max(1, s.most()/hostShare) }

// review fits the seats to the upload, if that is due.
func (s *Seats) review(now time.Time) {
	span := now.Sub(s.reviewedAt)
	if span < reviewEvery {
		return
	}
	s.reviewedAt = now
	s.measure(now, span)
	if s.limit = s.upload(); s.limit == 0 || s.limit > unlimited {
		s.limit = unlimited
	}
	if s.carried >= s.limit {
		s.carried = 0
	} else if s.carried != 0 {
		s.limit = s.carried
	}

	var line, yielding []*Page
	counted := map[netip.Prefix]int{}
	for _, p := range s.seated {
		if now.Sub(p.servedAt) > seatLife {
			s.unseat(p)
		} else if counted[p.host]++; counted[p.host] > s.share() {
			yielding = append(yielding, p)
		} else {
			line = append(line, p)
		}
	}
	within := len(line)
	line = append(line, yielding...)
	kept := min(len(line), s.most())
	for _, p := range line[kept:] {
		s.unseat(p)
	}
	for _, p := range slices.Backward(line[:kept]) {
		if kept > 1 && s.used(kept, s.full) > s.limit {
			s.show(p, chunk.Small)
		}
	}
	s.yielding = max(0, kept-within)
	s.seated = slices.DeleteFunc(s.seated, func(p *Page) bool { return !p.seated })
}

// measure finds out whether the line or the processor carries less than the upload that is known.
func (s *Seats) measure(now time.Time, span time.Duration) {
	var carried unit.Rate
	starved := 0
	for _, p := range s.seated {
		p.countSending(now)
		rate := unit.Rate(float64(p.bytes) * 8 / span.Seconds())
		if carried += rate; p.sending > span*9/10 && Cost(rate) < s.costs[p.picture] {
			starved++
		}
		p.sending, p.bytes = 0, 0
	}
	if starved >= leastStarved && 2*starved > len(s.seated) {
		// A stall of the computer itself must not empty the room.
		s.carried = max(carried, s.used(len(s.seated), s.full)/2)
		return
	}
	for ; span >= reviewEvery && s.carried != 0 && s.carried < unlimited; span -= reviewEvery {
		s.carried = max(s.carried.Times(regrowth), s.carried+1)
	}
}

// Load is a keeper's work for the replay.
type Load struct {
	// Full and Small count the pages that get each picture, and Waiting those that were refused within the last seconds and get neither.
	Full    uint32 `json:"full" cbor:"1,keyasint"`
	Small   uint32 `json:"small" cbor:"2,keyasint"`
	Waiting uint32 `json:"waiting" cbor:"3,keyasint"`
	// FreeMbps is the upload that is left for more. It is nil while the upload is not known.
	FreeMbps *float32 `json:"free_mbps" cbor:"4,keyasint"`
}

// Load returns the present figures.
func (s *Seats) Load(now time.Time) Load {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.review(now)
	load := Load{Full: uint32(s.full), Small: uint32(len(s.seated) - s.full)}
	for p := range s.pages {
		if !p.seated && now.Sub(p.refusedAt) < seatLife {
			load.Waiting++
		}
	}
	if free, known := s.free(); known {
		load.FreeMbps = new(float32(free.InMbps()))
	}
	return load
}

// Free returns the upload that is left for more pages, if that is known.
func (s *Seats) Free(now time.Time) (free unit.Rate, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.review(now)
	return s.free()
}

func (s *Seats) free() (unit.Rate, bool) {
	return max(0, s.limit-s.used(len(s.seated), s.full)), s.limit < unlimited
}

// Known returns an upload that a peer has announced, or zero if that only says that it has not measured its own.
func Known(upload unit.Rate) unit.Rate {
	if upload >= unlimited {
		return 0
	}
	return upload
}

// Upload returns what the seats share.
func (s *Seats) Upload() unit.Rate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limit
}
