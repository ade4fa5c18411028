package recap

import (
	"cmp"
	"maps"
	"slices"

	"umbra/internal/app/fleet"
)

// maxVolunteers is the most volunteers' servers that the report lists.
const maxVolunteers = 500

// Servers is what the servers gave, by their own word.
type Servers struct {
	List []Server `json:"servers"`
	// VolunteersLeftOut says that there were more volunteers' servers than an origin notes, or than the report lists.
	VolunteersLeftOut bool `json:"volunteers_left_out"`
}

// A Server is the sum of all its runs.
type Server struct {
	Peer string `json:"peer"`
	Name string `json:"name"`
	Own  bool   `json:"own"`
	fleet.Given
	// Went counts the times that it went, and LastWent is the latest.
	Went     int        `json:"went"`
	LastWent *Departure `json:"last_went,omitempty"`
}

// A Departure is a server's going.
type Departure struct {
	Peer string      `json:"peer"`
	Name string      `json:"name"`
	Own  bool        `json:"own"`
	At   int64       `json:"at"`
	How  fleet.State `json:"how"`
	fed  bool
}

// notesIn returns the records about servers, oldest first.
func notesIn(records []Record) []Record {
	notes := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return r.Server == nil })
	slices.SortFunc(notes, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Run, b.Run), cmp.Compare(a.Number, b.Number))
	})
	return notes
}

// departures returns those of the operator's servers first. It believes only the origin whose figures count for that second,
// so none is there twice, and an origin that was cut off from everybody does not make all servers seem to have gone.
func departures(notes []Record, line []stretch) []Departure {
	var own, others []Departure
	for _, r := range notes {
		i, _ := slices.BinarySearchFunc(line, r.At+1, func(s stretch, t int64) int { return cmp.Compare(s.to, t) })
		n := r.Server
		if n.Went == "" || i < len(line) && line[i].from <= r.At && line[i].run != r.Run {
			continue
		}
		d := Departure{n.Peer, n.Name, n.Own, r.At, n.Went, n.Given.Most > 0}
		if n.Own {
			own = append(own, d)
		} else {
			others = append(others, d)
		}
	}
	return append(own, others...)
}

// serversOf takes the highest figures that any origin has seen of each run, and adds up the runs.
func serversOf(notes []Record, listed []fleet.Server, went []Departure) (s Servers) {
	var all []ServerNote
	for _, r := range notes {
		all = append(all, *r.Server)
	}
	for _, server := range listed {
		all = append(all, noteOf(server))
	}
	cloned := map[string]bool{}
	for _, n := range all {
		cloned[n.Peer] = cloned[n.Peer] || n.Cloned
	}
	// Servers that share a key are told apart by their names.
	lineOf := func(peer, name string) string {
		if cloned[peer] {
			return peer + " " + name
		}
		return peer
	}
	type run struct{ line, run string }
	runs, servers := map[run]fleet.Given{}, map[string]*Server{}
	for _, n := range all {
		line := lineOf(n.Peer, n.Name)
		had, now := runs[run{line, n.Run}], n.Given
		runs[run{line, n.Run}] = fleet.Given{FullS: max(had.FullS, now.FullS), SmallS: max(had.SmallS, now.SmallS), Bytes: max(had.Bytes, now.Bytes), Most: max(had.Most, now.Most)}
		servers[line] = &Server{Peer: n.Peer, Name: n.Name, Own: n.Own || servers[line] != nil && servers[line].Own}
		s.VolunteersLeftOut = s.VolunteersLeftOut || n.LastVolunteer
	}
	for of, given := range runs {
		sum := servers[of.line]
		sum.Given = fleet.Given{FullS: sum.FullS + given.FullS, SmallS: sum.SmallS + given.SmallS, Bytes: sum.Bytes + given.Bytes, Most: max(sum.Most, given.Most)}
	}
	for _, d := range went {
		server := servers[lineOf(d.Peer, d.Name)]
		server.Went, server.LastWent = server.Went+1, &d
	}
	var own, others []Server
	for _, server := range slices.SortedFunc(maps.Values(servers), func(a, b *Server) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Peer, b.Peer)) }) {
		if server.Own {
			own = append(own, *server)
		} else {
			others = append(others, *server)
		}
	}
	s.List = append(append([]Server{}, own...), others[:min(len(others), maxVolunteers)]...)
	s.VolunteersLeftOut = s.VolunteersLeftOut || len(others) > maxVolunteers
	return s
}
