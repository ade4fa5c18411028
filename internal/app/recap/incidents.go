package recap

import (
	"cmp"
	"slices"
)

const (
	// A stretch counts as dark if one in darkOneIn of its seconds was, which is where the console's figure stops being green.
	darkOneIn = 1000
	// A viewer gives a second up after 8 s, and tells of a long gap bit by bit. So a cause may lie causeBefore seconds before an incident.
	causeBefore = 20
	// A server is missed at about the time that its viewers give their first second up, or at most causeAfter seconds later.
	causeAfter = 2
	// The parts of an origin's failure lie within failureReach seconds of the moment at which the next process began to act.
	failureReach = 30
	// maxIncidents keeps the page readable.
	maxIncidents = 200
	// maxNamed is the most servers that an incident names.
	maxNamed = 10
)

// Kind is what was wrong during an incident.
type Kind string

const (
	Dark    Kind = "dark"    // people had no picture
	OffAir  Kind = "off-air" // the origin had no source, or the show was ended
	Unknown Kind = "unknown" // no origin counted the audience
	Parted  Kind = "parted"  // both origins had an audience, and only the larger counts
)

// An Incident is a time in which something was lost, with what else the origins saw then.
type Incident struct {
	Kind  Kind  `json:"kind"`
	From  int64 `json:"from"`
	To    int64 `json:"to"`
	OwedS int64 `json:"owed_s"`
	DarkS int64 `json:"dark_s"`
	// These are the most people at once.
	Audience int64 `json:"audience"`
	Queued   int64 `json:"queued"`
	Behind   int64 `json:"behind"`

	Warnings []string `json:"warnings"`
	// ServersGone went at about that time, and Servers names the first few. Those that never fed anybody do not count.
	ServersGone int         `json:"servers_gone"`
	Servers     []Departure `json:"servers"`
	// Origin is "takeover" or "restart" if another process began to act then.
	Origin string `json:"origin,omitempty"`
	// Ended says that the show was off air because the operator had ended it. Nothing else is then given as a cause.
	Ended bool `json:"ended,omitzero"`
	// Unheard says that an origin was running, and heard from nobody or from only a part of the audience.
	Unheard bool `json:"unheard,omitzero"`
	// Unexplained says that an origin came back to a silent source, and could not tell whether that had stopped or was cut off.
	Unexplained bool `json:"unexplained,omitzero"`

	originAt int64 // when the process that Origin tells of began to act
}

// The values of Incident.Origin.
const takeover, restart = "takeover", "restart"

func (s stretch) kind() Kind {
	switch {
	case s.contested:
		return Parted
	case !s.counted():
		return Unknown
	case !s.OnAir:
		return OffAir
	case s.Sums.dark() > 0 && s.Sums.dark()*darkOneIn >= s.Sums.Owed:
		return Dark
	}
	return ""
}

// incidents returns the gravest in the order of time, and how many more there were.
func incidents(show []stretch, went []Departure) (list []Incident, more int) {
	list = []Incident{}
	add := func(kind Kind, ended bool, from, to int64) {
		if n := len(list); n > 0 && list[n-1].Kind == kind && list[n-1].Ended == ended && list[n-1].To == from {
			list[n-1].To = to
		} else if kind != "" && from < to {
			list = append(list, Incident{Kind: kind, Ended: ended, From: from, To: to, Warnings: []string{}, Servers: []Departure{}})
		}
	}
	for i, s := range show {
		if i > 0 {
			add(Unknown, false, show[i-1].to, s.from)
		}
		add(s.kind(), s.kind() == OffAir && s.Ended, s.from, s.to)
	}
	for i := range list {
		list[i].measure(show)
	}
	shareOriginChanges(list)
	list = slices.DeleteFunc(list, func(in Incident) bool { return in.Kind == Dark && in.DarkS == 0 })
	slices.SortStableFunc(list, func(a, b Incident) int { return cmp.Compare(b.gravity(), a.gravity()) })
	more = max(0, len(list)-maxIncidents)
	list = list[:len(list)-more]
	slices.SortFunc(list, func(a, b Incident) int { return cmp.Compare(a.From, b.From) })
	for i := range list {
		list[i].blame(went)
	}
	return list, more
}

// gravity is the seconds that were lost, or may have been, summed over people.
func (in Incident) gravity() int64 {
	if in.Kind == Dark {
		return in.DarkS
	}
	return (in.To - in.From) * max(in.Audience, 1)
}

func (in *Incident) measure(show []stretch) {
	var sums Sums
	first, _ := slices.BinarySearchFunc(show, in.From-causeBefore, func(s stretch, t int64) int { return cmp.Compare(s.to, t) })
	for i := first; i < len(show) && show[i].from <= in.To; i++ {
		s := show[i]
		recent := i > 0 && s.from >= in.From-causeBefore
		if in.Kind == Parted || recent && s.ofOtherOrigin(show[i-1]) {
			in.Origin, in.originAt = takeover, s.from
		} else if recent && s.run != show[i-1].run {
			in.Origin, in.originAt = cmp.Or(in.Origin, restart), s.from
		}
		if s.from == in.To { // it may bring the news that the small picture had some of those seconds
			sums.Small += max(0, s.Sums.Small-s.Sums.Lost)
			break
		}
		for _, code := range s.Warnings {
			if !slices.Contains(in.Warnings, code) {
				in.Warnings = append(in.Warnings, code)
			}
		}
		if s.from < in.From {
			continue
		}
		sums.add(s.Sums, 1)
		in.Unheard = in.Unheard || s.unheard && s.People != nil
		in.Unexplained = in.Unexplained || s.unexplained && s.People != nil
		if p := s.People; p != nil {
			in.Audience, in.Queued, in.Behind = max(in.Audience, p.all()), max(in.Queued, p.Queued), max(in.Behind, p.fellBehind())
		}
	}
	in.OwedS, in.DarkS = sums.Owed, sums.dark()
	if in.Ended {
		in.Origin, in.Warnings = "", []string{}
	}
}

// ofOtherOrigin reports whether two computers recorded the stretches. Of a pair of origins, one or both were started as backups.
func (s stretch) ofOtherOrigin(last stretch) bool {
	return s.Backup != last.Backup || s.Backup && s.Machine != last.Machine && s.Machine != "" && last.Machine != ""
}

// shareOriginChanges names a takeover or a restart in the incidents close to it that follow one another without a break.
// One failure is often listed as several: a dark time, then an unknown one, and then the rest of the gap as viewers tell of it.
func shareOriginChanges(list []Incident) {
	share := func(from, to *Incident) {
		adjoins := from.To == to.From || from.From == to.To
		near := to.From >= from.originAt-failureReach && to.To <= from.originAt+failureReach
		explained := to.Origin != "" || to.Kind == OffAir || to.Kind == Dark && to.Queued > 0
		if adjoins && near && !explained {
			to.Origin, to.originAt = from.Origin, from.originAt
		}
	}
	for i := 1; i < len(list); i++ {
		share(&list[i-1], &list[i])
	}
	for i := len(list) - 1; i > 0; i-- {
		share(&list[i], &list[i-1])
	}
}

// blame takes departures with the operator's servers first.
func (in *Incident) blame(went []Departure) {
	for _, d := range went {
		if in.Kind == Dark && d.fed && d.At >= in.From-causeBefore && d.At <= in.To+causeAfter {
			in.ServersGone++
			if len(in.Servers) < maxNamed {
				in.Servers = append(in.Servers, d)
			}
		}
	}
}
