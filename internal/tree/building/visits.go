package building

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tree/roster"
	"umbra/internal/tuning"
)

// maxDirectories bounds the entry peers that a screen tries before the origin.
const maxDirectories = 6

// visits is a screen's dealings with its directory. All screens at one address have the same order, and use
// the first that answers: the servers that are assigned to the address, then the link's entry peers, and last the origin.
type visits struct {
	s        *Screen
	entries  []netip.AddrPort
	assigned []netip.AddrPort
	hosts    [2]netip.Addr // the screen's public addresses, in IPv4 and in IPv6
	ranked   []directory
	reach    int // each visit goes to this many of them
	// private says that the screen reaches the broadcast without a public address. It then has no line to spare.
	private bool

	nonce      uint32
	told       listed       // in the last visit
	sentAt     unit.Instant // of the last visit
	misses     int          // visits since the last answer
	answeredAt unit.Instant
	took       time.Duration // the last answer
	company    bool
	pause      time.Duration // from the last visit to the next, if the screen has no particular need
	backoff    unit.Backoff
	called     bool // the directory has asked for a visit
}

type directory struct {
	addr netip.AddrPort
	pass uint64 // zero until it has answered
}

// listed is the part of a listing whose change is worth a visit.
type listed struct {
	head      wire.Head // without its size
	vacancy   wire.Vacancy
	via       netip.AddrPort
	unreached bool
}

func familyOf(addr netip.Addr) int {
	if addr.Is6() {
		return 1
	}
	return 0
}

// learn takes an address at which the screen has been seen.
func (v *visits) learn(own netip.Addr) {
	if !own.IsValid() {
		return
	}
	v.private = wire.ScopeOf(own) != wire.Public
	if host := wire.HostOf(own).Addr(); v.hosts[familyOf(own)] != host {
		v.hosts[familyOf(own)] = host
		v.rank()
	}
}

// follow takes the servers that are assigned to the screen's address.
func (v *visits) follow(assigned []netip.AddrPort) {
	if !slices.Equal(assigned, v.assigned) {
		v.assigned = assigned
		v.rank()
	}
}

// atServer reports whether the current directory is any but the origin.
func (v *visits) atServer() bool {
	return slices.Contains(v.assigned, v.current().addr) || slices.Contains(v.entries, v.current().addr)
}

// rank orders the directories. IPv4 comes first, so that screens with both families meet those with one.
func (v *visits) rank() {
	conns := &v.s.node.Conns
	var families [2][]netip.AddrPort
	for family, host := range v.hosts {
		unfit := func(a netip.AddrPort) bool { return familyOf(a.Addr()) != family || !wire.Public.Allows(a) }
		entries := slices.DeleteFunc(slices.Clone(v.entries), unfit)
		roster.Rank(host, entries)
		if family == 0 {
			entries = slices.Concat(v.assigned, slices.DeleteFunc(entries, func(a netip.AddrPort) bool { return slices.Contains(v.assigned, a) }))
		}
		families[family] = append(entries[:min(len(entries), maxDirectories)], slices.DeleteFunc(slices.Clone(conns.Origins), unfit)...)
	}
	order := families[0]
	if v.hosts[1].IsValid() && (!v.hosts[0].IsValid() || len(order) == 0) {
		order = slices.Insert(order, min(1, len(order)), families[1]...)
	}
	if slices.EqualFunc(order, v.ranked, func(a netip.AddrPort, d directory) bool { return a == d.addr }) {
		return
	}
	v.ranked = make([]directory, len(order))
	for i, addr := range order {
		v.ranked[i].addr = addr
	}
	v.reach, v.misses, v.sentAt, v.answeredAt = 1, 0, 0, 0
}

// possible reports whether the screen has a directory, or may have once it knows its address.
func (v *visits) possible() bool {
	return !v.private && (len(v.ranked) > 0 || v.hosts == [2]netip.Addr{})
}

// current returns the directory that answered last.
func (v *visits) current() directory {
	if len(v.ranked) == 0 {
		return directory{}
	}
	return v.ranked[v.reach-1]
}

func (v *visits) at(addr netip.AddrPort) int {
	return slices.IndexFunc(v.ranked, func(d directory) bool { return d.addr == addr })
}

// answerTime returns how long a directory may take to answer.
func (v *visits) answerTime(now unit.Instant) time.Duration {
	wait := tuning.VisitAnswerIn
	asked := v.answeredAt == 0 && len(v.ranked) == 1 // the only directory has just told the screen its address
	if v.s.browser && v.misses <= len(v.ranked) && (v.misses > 1 || !v.present(now) && !asked) {
		wait += tuning.ProgramSetup
		if len(v.assigned) > 0 { // it has just been heard of, so it is more likely far away than dead
			wait += tuning.ProgramSetup
		}
	}
	return max(wait, min(2*v.took, tuning.ListEvery))
}

// present reports whether the directory can reach the screen, and a visit costs no new connection.
func (v *visits) present(now unit.Instant) bool {
	return v.answeredAt != 0 && now.Sub(v.answeredAt) < tuning.PresentFor
}

// crowdPause spreads the visits that every screen of the audience makes, so that their number in a second is bounded.
func (v *visits) crowdPause() time.Duration {
	servers := 1
	if v.atServer() {
		servers = max(len(v.entries), len(v.assigned))
	}
	return local.ClaimEvery(v.s.node.Position.Audience / uint32(servers))
}

// due returns when the next visit is.
func (v *visits) due(now unit.Instant) unit.Instant {
	s := v.s
	rivalled := v.company && !s.search.apart && s.family.parent == nil && (s.feeds[chunk.Full].Strained || s.feeds[chunk.Small].Strained)
	eager := rivalled || s.seeking() || s.family.standing || s.crowding.felt != wire.NoSqueeze
	news := v.told != v.listing()
	wait := v.pause
	switch {
	case len(v.ranked) == 0 || v.private:
		return unit.Never
	case v.sentAt == 0 || v.called && v.misses == 0:
		return now
	case v.misses > 0 && (eager || v.called || v.misses < len(v.ranked) && v.reach < min(len(v.entries), maxDirectories)):
		wait = min(v.answerTime(now)<<min(v.misses/(2*visitsBeforeGoing), 8), tuning.LastRetry)
	case s.seeking():
		wait = tuning.RevisitEvery
	case news && v.misses == 0 && v.present(now) && (v.company || len(s.neighbours) > 0):
		wait = tuning.ReportGap
	case eager:
		wait = tuning.ListEvery
	case s.family.parent != nil || s.node.Quitting:
		return unit.Never
	case v.misses > 0:
		wait = min(v.crowdPause()<<min(max(0, v.misses-2*visitsBeforeGoing), 8), max(v.crowdPause(), tuning.LoneVisitEvery))
	case news && v.present(now) && v.atServer():
		wait = tuning.ListEvery
	case news && (s.places > 0 || v.present(now)):
		wait = min(wait, v.crowdPause())
	}
	return v.sentAt.Add(wait)
}

func (v *visits) listing() listed {
	door := v.s.door()
	door.Head.Screens = 0
	return listed{door.Head, vacancyAt(&door), v.s.introducer, door.Unreached}
}

func (v *visits) advance(now unit.Instant) unit.Instant {
	if due := v.due(now); due > now {
		return due
	}
	s := v.s
	if v.misses > 0 {
		v.reach = min(v.reach+1, len(v.ranked))
	}
	v.nonce, v.told, v.sentAt = cmp.Or(v.nonce, s.rand.Uint32()), v.listing(), now
	v.misses++
	for _, d := range v.ranked[:v.reach] {
		s.send(now, d.addr, &wire.Indoors{Visit: &wire.Visit{
			Nonce: v.nonce, Pass: d.pass, Self: s.door(), Via: s.introducer, Lost: s.search.lost.Tag(),
			Squeeze: s.crowding.felt, Line: s.node.Line, Home: s.family.home, Foreign: s.meetings.foreign,
		}})
	}
	return v.due(now)
}

// hurry brings the next visits forward, because a neighbour may have come or the line may be overloaded.
func (v *visits) hurry() {
	v.backoff, v.pause = 0, min(v.pause, v.crowdPause())
}

// onDoors takes an answer, and reports whether it is from the directory that the screen's neighbours use.
func (v *visits) onDoors(now unit.Instant, from netip.AddrPort, m *wire.Doors) bool {
	if v.at(from) < 0 || m.Nonce != v.nonce {
		return false
	}
	if !v.hosts[familyOf(m.Observed.Addr())].IsValid() {
		v.learn(m.Observed.Addr())
	}
	i := v.at(from)
	if i < 0 || i >= v.reach || v.sentAt == 0 {
		return false
	}
	v.ranked[i].pass, v.reach, v.misses, v.called = m.Pass, i+1, 0, false
	v.answeredAt, v.took, v.company = now, now.Sub(v.sentAt), m.Company
	v.s.crowding.felt = wire.NoSqueeze
	switch {
	case !m.Company && (m.Screens <= 1 || v.s.places > 0): // whoever comes can call this screen back
		v.pause = max(unit.Jitter(v.s.rand, tuning.LoneVisitEvery), v.crowdPause())
	case v.s.seeking() && m.Company && !m.Apart:
		v.pause = tuning.ListEvery
	default:
		v.pause = v.backoff.Next(v.s.rand, v.crowdPause(), max(tuning.LastCompanyVisit, v.crowdPause()))
	}
	return true
}
