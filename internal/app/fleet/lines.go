package fleet

// This file says which line of the list is a server's. Its key is not enough, because servers that were made from one disk image share that.

// Line names a server's line in this origin's list, for as long as it is listed.
func (s Server) Line() string { return s.Key + s.Copy }

// lineOf returns the line of a server that checks in, or nil if it has none.
// A new process at another address does not take the line of one that may still be running.
func (l *List) lineOf(s Server) *entry {
	if e := l.entries[s.Key]; e != nil && e.Run == s.Run {
		return e
	}
	var found *entry
	var withKey []*entry
	for _, e := range l.entries {
		if e.Key == s.Key {
			withKey = append(withKey, e)
		}
	}
	for _, e := range withKey {
		switch {
		case e.Run == s.Run || e.earlierRun == s.Run:
			return e
		case e.Addr == s.Addr, found == nil && e.State.Gone() && (e.Name == s.Name || len(withKey) == 1):
			found = e
		}
	}
	return found
}

// newLine returns one that is not on the list yet.
func (l *List) newLine(s Server) entry {
	if s.Copy = ""; l.entries[s.Key] != nil {
		s.Copy = s.Run
	}
	return entry{Server: s, listedAt: l.looks}
}

// handOver takes a line that has just fallen silent off the list, if a server of its name has come since its last word.
// That one is the same server at another address, or the operator's replacement for it.
func (l *List) handOver(old *entry) {
	for _, e := range l.entries {
		sameServer := e.Key == old.Key
		cameSince := e.listedAt > old.heardAt || sameServer && e.listedAt == old.heardAt // a restart can take less than a look
		if e.State == Up && !e.hasTakenLine && cameSince && e.Name == old.Name && (sameServer || e.Own && old.Own && e.Name != "") {
			e.hasTakenLine = true
			if sameServer && old.failed() {
				e.Restarted, e.restartedAt = true, e.listedAt
			}
			delete(l.entries, old.Line())
			return
		}
	}
}

// failed reports whether the line's process, which is over, went without saying so. Of one that went while the origin was off, that is not known.
func (e *entry) failed() bool { return e.State != Stopped && e.number != 0 }

// markClones finds the servers that run beside another with their key.
func (l *List) markClones() {
	newest := map[string]*entry{} // by key
	for _, e := range l.entries {
		e.Cloned = false
		if other := newest[e.Key]; e.State == Up && (other == nil || e.listedAt > other.listedAt) {
			newest[e.Key] = e
		}
	}
	for _, e := range l.entries {
		if other := newest[e.Key]; e.State == Up && other != e && e.heardAt > other.listedAt {
			e.Cloned, other.Cloned = true, true
		}
	}
}
