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
}

func (s stretch) kind() Kind {
	switch {
	case s.contested:
		return Parted
	case s.People == nil:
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
	add := func(kind Kind, from, to int64) {
		if n := len(list); n > 0 && list[n-1].Kind == kind && list[n-1].To == from {
			list[n-1].To = to
		} else if kind != "" && from < to {
			list = append(list, Incident{Kind: kind, From: from, To: to, Warnings: []string{}, Servers: []Departure{}})
		}
	}
	for i, s := range show {
		if i > 0 {
			add(Unknown, show[i-1].to, s.from)
		}
		add(s.kind(), s.from, s.to)
	}
	for i := range list {
		list[i].measure(show)
	}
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
		if i > 0 && s.Backup != show[i-1].Backup {
			in.Origin = "takeover"
		} else if i > 0 && s.run != show[i-1].run {
			in.Origin = cmp.Or(in.Origin, "restart")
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
		if p := s.People; p != nil {
			in.Audience, in.Queued, in.Behind = max(in.Audience, p.all()), max(in.Queued, p.Queued), max(in.Behind, p.Behind)
		}
	}
	in.OwedS, in.DarkS = sums.Owed, sums.dark()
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
