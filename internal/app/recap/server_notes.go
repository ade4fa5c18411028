package recap

import "umbra/internal/app/fleet"

const (
	// noteEvery is how many seconds apart a working server is noted. Its figures are totals, so a later note makes up for any before it.
	noteEvery = 300
	// maxVolunteerNotes keeps strangers, who can make up servers without end, from filling the book and the disk in one run.
	maxVolunteerNotes = maxRecords / 10
)

// noted is a server as it was last seen, and as it was last written.
type noted struct {
	seen, written ServerNote
	writtenAt     int64
	gone          bool
}

func noteOf(s fleet.Server) ServerNote {
	return ServerNote{Peer: s.Peer, Run: s.Run, Name: s.Name, Own: s.Own, Given: s.Given, Cloned: s.Cloned}
}

// Servers must be called about once a second with the whole list, also while the origin stands by.
// Only an origin that acts notes that a server went. One that stands by may itself be the one that is cut off.
func (r *Recorder) Servers(second int64, list []fleet.Server, acting bool) {
	unlisted := r.servers
	r.servers = make(map[string]*noted, len(list))
	for _, s := range list {
		n := unlisted[s.Line()]
		delete(unlisted, s.Line())
		if n != nil && n.seen.Run != s.Run {
			r.finish(second, n, acting && s.Restarted && !n.gone)
			n = nil
		}
		if n == nil {
			n = &noted{gone: s.State.Gone()}
		}
		went := s.State.Gone() && !n.gone
		r.servers[s.Line()], n.seen, n.gone = n, noteOf(s), s.State.Gone()
		switch {
		case went && acting:
			r.note(second, n, s.State)
		case n.hasNews() && (n.gone || n.writtenAt == 0 || second-n.writtenAt >= noteEvery):
			r.note(second, n, "")
		}
	}
	for _, n := range unlisted {
		r.finish(second, n, false)
	}
}

// hasNews ignores the bytes, which rise a little even while there is no show.
func (n *noted) hasNews() bool {
	seen := n.seen
	seen.Given.Bytes = n.written.Given.Bytes
	return seen != n.written
}

// finish writes the last that is known of a server's run.
func (r *Recorder) finish(second int64, n *noted, failed bool) {
	if failed {
		r.note(second, n, fleet.Silent)
	} else if n.hasNews() {
		r.note(second, n, "")
	}
}

func (r *Recorder) note(second int64, n *noted, went fleet.State) {
	if !n.seen.Own {
		if r.volunteerNotes >= maxVolunteerNotes {
			return
		}
		r.volunteerNotes++
	}
	note := n.seen
	note.Went, note.LastVolunteer = went, !note.Own && r.volunteerNotes == maxVolunteerNotes
	r.write(Record{At: second, Server: &note})
	n.written, n.writtenAt = n.seen, second
}

// Close writes what is still open.
func (r *Recorder) Close(second int64) {
	r.Break()
	r.Servers(second, nil, false)
}
