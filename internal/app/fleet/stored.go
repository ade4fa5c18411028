package fleet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/wait"
)

const (
	listFile = "servers.json"
	// The list is saved as soon as a server comes or goes, and every saveEvery for the sake of its figures.
	saveEvery = 30 * time.Second
)

// Folder is the part of a datadir.Dir that holds the list.
type Folder interface {
	Load(name string, record any) error
	Save(name string, record any) error
}

// Keep reads the last run's list, and then keeps the file up to date until ctx ends. So an origin that restarts misses a
// server which went meanwhile. A damaged file costs only that. Keep hangs with the disk, and the list does not.
func (l *List) Keep(ctx context.Context, folder Folder) {
	var saved []Server
	for {
		err := folder.Load(listFile, &saved)
		if errors.Is(err, datadir.ErrDamaged) {
			saved, err = nil, folder.Save(listFile, []Server{})
		}
		if err == nil {
			break
		}
		if !wait.For(ctx, saveEvery) {
			return
		}
	}
	l.recall(saved)
	samePlace := func(a, b Server) bool {
		return a.Key == b.Key && a.Run == b.Run && a.Own == b.Own && a.State == b.State
	}
	for savedAt, running := time.Now(), true; running; {
		running = wait.For(ctx, time.Second)
		now := slices.DeleteFunc(l.Servers(), func(s Server) bool { return !s.Own }) // volunteers' addresses stay off the disk
		figuresDue := !running || time.Since(savedAt) > saveEvery
		if slices.Equal(now, saved) || !figuresDue && slices.EqualFunc(now, saved, samePlace) {
			continue
		}
		err := folder.Save(listFile, now)
		if err == nil {
			saved, savedAt = now, time.Now()
		}
	}
}

// recall adds the servers of an earlier run that have not checked in yet.
func (l *List) recall(servers []Server) {
	l.mu.Lock()
	defer l.mu.Unlock()
	present := slices.Collect(maps.Values(l.entries))
	for _, s := range servers {
		e := new(l.newLine(s))
		e.heardAt, e.hasTakenLine = l.looks, true
		if !s.State.Gone() {
			e.State = Awaited
		}
		sharesKey := slices.ContainsFunc(servers, func(other Server) bool { return other.Key == s.Key && other.Run != s.Run })
		standsFor := func(p *entry) bool {
			return p.replaces(e) || p.Key == s.Key && (!sharesKey || p.Run == s.Run || p.Addr == s.Addr)
		}
		if !slices.ContainsFunc(present, standsFor) {
			l.place(e)
		}
	}
	for _, p := range present {
		if !slices.ContainsFunc(servers, func(s Server) bool { return s.Key == p.Key || s.Addr == p.Addr }) {
			l.dropNamesake(p)
		}
	}
}
