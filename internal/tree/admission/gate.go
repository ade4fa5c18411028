package admission

import (
	"crypto/ed25519"
	"math"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/roster"
	"umbra/internal/tree/waitlist"
	"umbra/internal/tuning"
)

// maxNeeds bounds the viewers in need that the Gate holds permits for.
const maxNeeds = 256

// Gate is the origin's part of admission. It holds permits back from joiners: a reserve for the viewers
// that will lose their parents, and some for each that is known to be in need. When it has few beyond those, it
// calls the class short. All permits for that class then come to the origin, and go to those that have waited longest.
type Gate struct {
	// Tight holds the classes whose relays should fill more of their upload.
	Tight wire.ReachClasses
	// Surplus and Enough are as in wire.Bulletin.
	Surplus, Enough wire.ReachClasses
	// Counted is how many admitted people the census last found, or wire.MaxCount while it does not know.
	Counted uint32
	// Withheld is how many more permits to hold, for viewers whose places may not last.
	Withheld int

	values      *tuning.Values
	classes     [wire.ReachClassCount]account
	wanted      wire.ReachClasses // the classes that have viewers or joiners
	needs       []need
	spare       int
	tickets     *permit.Tickets
	joinCounts  joinCounts
	lines       lineHolders
	heard       heard
	servers     roster.Register
	rosters     unit.Bucket      // the answers to them
	retryRate   int              // Asks a second from the queue
	waiting     waitlist.Figures // on the small picture
	small       bool             // this is the small picture's gate
	twoPictures bool             // the origin sends both
}

// account is the room of one class.
type account struct {
	held               int // permits that no joiner gets unless it brings room
	hearsay            int // those of them that are for viewers which the origin knows of only from others
	askedUntil         unit.Instant
	short, tight, full bool
	pressedAt          unit.Instant
	queue              queue
	listed             int // viewers that wait on the small picture
}

func (a *account) waiters() int { return a.queue.length() + a.listed }

type need struct {
	host    netip.Prefix
	class   wire.ReachClass
	held    int
	askedAt unit.Instant
}

// NewGate returns the gate of an origin with the given key and upload.
func NewGate(now unit.Instant, key ed25519.PrivateKey, upload unit.Rate, values *tuning.Values) *Gate {
	secret := *permit.NewTickets(key)
	retryRate := upload.Times(tuning.QueueShare*tuning.JoinerShare).Bytes(time.Second) / stampBytes
	return &Gate{values: values, tickets: &secret, joinCounts: joinCounts{secret: secret}, heard: heard{secret: secret}, lines: lineHolders{secret: secret, since: now}, retryRate: max(1, retryRate)}
}

// Spare estimates how many more viewers without upload the tree can take, of the class that most are in.
func (g *Gate) Spare() int { return g.spare }

// Queued returns how many joiners of each class are asking the origin for a place.
func (g *Gate) Queued() (queued wire.ByClass[int]) {
	for class := range wire.ReachClassCount {
		queued[class] = g.classes[class].queue.length()
	}
	return queued
}

// noteNeed holds one more permit for a viewer in need each time that it has to ask again.
// It reports false for a question that repeats one which has just been answered.
func (g *Gate) noteNeed(now unit.Instant, from netip.Addr, class wire.ReachClass) bool {
	host := wire.HostOf(from)
	g.want(class, now.Add(tuning.NeedLasts))
	i := slices.IndexFunc(g.needs, func(n need) bool { return n.host == host && n.class == class })
	if i < 0 {
		g.needs = bounded.Push(g.needs, need{host: host, class: class, askedAt: now}, maxNeeds)
		return true
	}
	n := &g.needs[i]
	if now.Sub(n.askedAt) < tuning.AskAgain {
		return false
	}
	if n.askedAt = now; n.held < g.values.MostHeldForNeed {
		n.held++
		g.classes[class].held++
	}
	return true
}

func (g *Gate) want(class wire.ReachClass, until unit.Instant) {
	g.wanted |= class.Set()
	g.classes[class].askedUntil = max(g.classes[class].askedUntil, until)
}

// reserve returns the slots to keep free for viewers whose relay will leave. The widest relay's children must fit,
// and chance departures grow with the square root of the crowd. The origin's own children need none.
func (g *Gate) reserve(t *wire.Totals, ownChildren int) float64 {
	exposed := float64(max(0, int(t.Size)-ownChildren))
	return min(g.values.MostReserve*exposed, float64(min(t.Widest, tuning.MaxSlots))+g.values.ReserveRoots*math.Sqrt(min(exposed, tuning.ReserveCrowd)))
}

// believed bounds the audience that the summaries claim, so that one relay's cannot inflate the reserve.
// Phones that join at entry peers are never heard from, so the census counts too. A liar can inflate that, but see judge.
func (g *Gate) believed(claimed uint32, ownChildren int) uint32 {
	return min(claimed, uint32(ownChildren)+max(tuning.ViewersPerHeard*g.heard.count(), 2*g.Counted))
}

// round judges each class's room, and adds the permits that the origin wants to demand.
func (g *Gate) round(now unit.Instant, since time.Duration, tree *downstream.Subtree, p *local.Position, demand *wire.ByClass[float64]) {
	g.needs = slices.DeleteFunc(g.needs, func(n need) bool { return now.Sub(n.askedAt) >= tuning.NeedLasts })
	t, stock := tree.Totals(), tree.Pool.Stock()
	t.Size = g.believed(t.Size, tree.Fed())
	if g.small {
		t.Widest = min(t.Widest, tuning.ProbedSlots) // a server's children are too many to keep joiners in the dark for
	}
	reserve, most := g.reserve(&t, tree.Fed()), -1
	proved := g.reserve(&wire.Totals{Size: min(t.Size, uint32(tree.Fed())+g.heard.count()), Widest: t.Widest}, tree.Fed())
	g.wanted, g.Tight, p.Short, p.Full, p.Scarce, p.Audience = 0, 0, 0, 0, 0, t.Size
	g.Surplus, g.Enough = 0, 0
	for class := range wire.ReachClassCount {
		a, totals := &g.classes[class], &t.Classes[class]
		a.queue.round(now, since)
		a.listed = int(g.waiting[class].Count)
		share := math.Sqrt(min(1, float64(totals.Viewers)/float64(max(1, t.Size))))
		// A server's children need more room than permits can bring here, so half the room that stays below counts towards theirs.
		forServer := int(min(reserve, float64(max(t.Widest, tuning.ProbedSlots)-tuning.ProbedSlots)) * share)
		below := min(forServer, max(0, int(totals.Room)-stock[class])/2)
		a.held = int(reserve*share) - below
		a.hearsay = max(0, a.held-int(proved*share))
		starved := max(stock[class], int(totals.Room)/tuning.RoomPerPermit) <= a.held
		few := 2*a.held + tuning.ShortMargin // needs do not count, because most are only late
		beyond := int(totals.Room) - tree.Pool.Doubted(class) - a.held - below - g.Withheld - tuning.SurplusMargin
		a.held += g.Withheld
		if class == wire.OverIPv4 && !g.small { // phones go sooner than other relays, and their orphans need seconds for each dial
			forOrphans := int(min(uint32(t.BelowPhones), t.Size) / tuning.BelowPhonesPerSpare)
			a.held, beyond = a.held+forOrphans, beyond-forOrphans
		}
		for _, n := range g.needs {
			if n.class == class {
				a.held += n.held
				beyond -= min(n.held, 1)
			}
		}
		if people := int(totals.Viewers) + a.waiters(); people > most {
			most, g.spare = people, max(0, int(totals.Room)-tree.Pool.Doubted(class)-a.held-below)
		}
		if totals.Viewers == 0 && a.listed == 0 && now >= a.askedUntil {
			a.short, a.tight, a.full = false, false, false
			continue
		}
		g.wanted |= class.Set()
		low := 2*a.held - (forServer - below) + tuning.ShortMargin + a.listed
		if a.queue.all.crowded > 0 { // unless the class stays short, entry peers would give them the room that is kept for other hosts
			low += a.queue.kept()
		}
		demand[class] += float64(2 * low)
		if a.judge(now, stock[class], low, starved, totals); a.short {
			p.Short |= class.Set()
		}
		if a.full = a.short && (stock[class] <= few || a.full && stock[class] <= few*3/2); a.full {
			p.Full |= class.Set()
		}
		if a.short && stock[class] <= a.held+a.waiters()+tuning.ShortMargin/2 || totals.Room < min(totals.Viewers, t.Size)/tuning.ViewersPerFreeSlot {
			p.Scarce |= class.Set()
		}
		if g.twoPictures && beyond > 0 {
			g.Surplus |= class.Set()
		}
		if g.Surplus.Has(class) && int(totals.Free) > a.listed {
			g.Enough |= class.Set()
		}
		if a.tight {
			g.Tight |= class.Set()
		}
	}
	p.Tight = g.Tight != 0
}

// judge decides whether the class is short of permits, and whether its relays should fill more of their upload.
// A part of the room that is reported counts as supply, because in a rush entry peers use up most permits before they get here.
// A class is starved when it lacks its reserve. Viewers in need do not count there: most are only late, and fuller relays would keep them so.
func (a *account) judge(now unit.Instant, stock, low int, starved bool, t *wire.ClassTotals) {
	supply := max(stock, int(t.Room)/tuning.RoomPerPermit)
	a.short = supply <= low || a.short && supply <= low*3/2
	fill := float64(int(t.Fed)+a.waiters()) / float64(max(t.Usual, 1))
	if fill > tuning.EasyFill || starved {
		a.pressedAt = now
	}
	a.tight = starved || a.short && fill > tuning.EasyFill || fill > tuning.TightFill || a.tight && fill > tuning.AmpleFill && now.Sub(a.pressedAt) < tuning.EaseAfter
}

// joiner is what the gate knows of one asker.
type joiner struct {
	class   wire.ReachClass
	crowded bool          // its address has joined many times
	waited  time.Duration // as its ticket shows
}

// rank orders the queue, earliest first. It is when the joiner began to wait, or far in the future for a crowded one.
func (j joiner) rank(now unit.Instant) unit.Instant {
	if j.crowded {
		now += unit.Never / 2
	}
	return now.Add(-j.waited)
}

// recognise checks a joiner's ticket, and counts its join.
func (g *Gate) recognise(now unit.Instant, from netip.AddrPort, m *wire.Ask, class wire.ReachClass) joiner {
	j, host := joiner{class: class}, from.Addr()
	uncrowded := g.honours(now, host, m.Ticket, false) // a joiner keeps its rank, whatever this run has counted of its address
	ticketed := uncrowded || g.honours(now, host, m.Ticket, true)
	if ticketed {
		j.waited = max(0, now.Sub(m.Ticket.Issued))
	}
	seen := g.joinCounts.count(now, from, m.Process, !ticketed)
	g.heard.note(now, host, uint16(min(seen.joins, tuning.ManyJoins)))
	if !ticketed && seen.joins == 1 && seen.repeats == 0 {
		g.classes[class].queue.newcomers++
	}
	j.crowded = !g.twoPictures && !uncrowded && (ticketed || seen.joins > tuning.ManyJoins)
	return j
}

// greet gives a joiner that gets a whole answer its new ticket.
func (g *Gate) greet(now unit.Instant, w *wire.Welcome, j *joiner) {
	if a := &g.classes[j.class]; a.full {
		a.queue.raise(now, j)
	}
	w.Ticket = g.ticket(now, w.Observed.Addr(), now.Add(-j.waited), j.crowded)
	g.want(j.class, now.Add(tuning.NeedLasts))
}

// judge returns the classes that have no permit to spare, and whether it is the turn of a joiner that brings no room.
// The part of the reserve that rests on hearsay holds a joiner back only for a while, so a peer that inflates the audience can only delay it.
func (g *Gate) judge(now unit.Instant, stock wire.ByClass[int], j joiner) (closed wire.ReachClasses, turn bool) {
	spare, others := stock[j.class], 0
	for class := range g.wanted.All {
		beyond := stock[class] - g.classes[class].held
		if j.waited >= tuning.HearsayHolds {
			beyond += g.classes[class].hearsay
		}
		if g.Surplus.Has(class) {
			beyond = max(1, stock[class])
		}
		if beyond <= 0 {
			closed |= class.Set()
		}
		if stock[class] >= stock[j.class] {
			spare = min(spare, beyond)
		}
		if j.crowded && class != j.class && beyond > 0 { // the classes share most permits
			others += min(g.classes[class].queue.all.others, beyond)
		}
	}
	spare -= others
	if j.waited < g.waiting[j.class].Longest {
		spare -= g.classes[j.class].listed
	}
	return closed, g.classes[j.class].queue.admits(now, j, spare)
}

// closedToWaiters returns the classes that have no permit to spare for a viewer that has waited so long on the small picture.
// Joiners that have been asking for longer have their turn first.
func (g *Gate) closedToWaiters(now unit.Instant, stock wire.ByClass[int], waited time.Duration) (closed wire.ReachClasses) {
	for class := range g.wanted.All {
		a := &g.classes[class]
		held := a.held
		if waited >= tuning.HearsayHolds {
			held -= a.hearsay
		}
		if g.Surplus.Has(class) {
			held = -1
		}
		if a.queue.longest(now) > waited {
			held += min(a.queue.all.others, frontSize)
		}
		if stock[class] <= held {
			closed |= class.Set()
		}
	}
	return closed
}

// answered records what a joiner was given, and queues it if that is nothing.
func (g *Gate) answered(now unit.Instant, j joiner, w *wire.Welcome) {
	a := &g.classes[j.class]
	if len(w.Offers) > 0 {
		a.queue.admitted++
		return
	}
	waiting := 0
	for class := range g.wanted.All {
		waiting += g.classes[class].queue.length()
	}
	w.Retry = min(max(time.Duration(waiting)*time.Second/time.Duration(g.retryRate), tuning.LeastQueueRetry), tuning.MostQueueRetry)
	w.Wait = a.queue.add(now, j, w.Retry)
	g.want(j.class, now.Add(w.Retry+tuning.NeedLasts))
}
