package origin

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"

	"umbra/internal/app/fleet"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
	"umbra/internal/net/socket"
)

// servers is the origin's list of relays.
type servers struct {
	list  *fleet.List
	watch fleet.Watch
	room  atomic.Pointer[fleet.Room]       // as of the last look
	named atomic.Pointer[[]netip.AddrPort] // the link's entry peers, or nil before the first look-up
}

func (s *servers) status() *fleet.Status { return new(s.list.Status(s.room.Load())) }

func (s *servers) isNamed(addr netip.AddrPort) (named, known bool) {
	all := s.named.Load()
	return all != nil && slices.Contains(*all, addr), all != nil
}

func (o *origin) serverPass() fleet.Pass { return fleet.PassOf(o.Key.Seed, o.secrets.current().Token) }

// listServers takes the servers' check-ins, and adds the list's controls.
func (o *origin) listServers() {
	s := &o.servers
	s.list, s.watch = fleet.NewList(), fleet.Watch{Health: o.Health}
	door := fleet.NewDoor(fleet.DoorConfig{
		Broadcast: o.Link.Key, List: s.list, Pass: o.serverPass, HoldsPass: o.hold.isShut, Send: o.Socket.Write, Named: s.isNamed,
	})
	o.Socket.Divert(socket.Fleet, door.Receive)
	o.Go(door.Run)
	o.Go(func(ctx context.Context) error {
		return s.list.TestPorts(ctx, func(server netip.AddrPort) bool { return !o.hidden() || o.shelter.Feeds(server) })
	})
	o.Go(o.followEntries)
	o.Go(onDisk(func(ctx context.Context) { s.list.Keep(ctx, o.Dir) }))
	o.Web.Guarded("GET /control/server-pass", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(w, map[string]string{"pass": o.serverPass().String()})
	}))
	httpapi.Direct(o.Web, "forget-servers", func(httpapi.Call, struct{}) error {
		s.list.ForgetGone()
		return nil
	})
}

// lookAtServers brings the list and its warnings up to date, and returns it. It must be called once a second.
func (o *origin) lookAtServers(p peer.Status) []fleet.Server {
	s, small := &o.servers, o.Peer.SmallStatus()
	small.Rate = o.small.Rate() // that root keeps its last rate when the picture is no longer offered
	s.room.Store(fleet.RoomOf(p.Status, small))
	listed := s.list.Look()
	s.watch.Look(*s.status())
	return listed
}

// followEntries looks the link's entry peers up now and then, since the operator may point a name at another server.
func (o *origin) followEntries(ctx context.Context) error {
	for running := true; running; running = len(o.Link.Entries) > 0 && wait.For(ctx, lookUpEvery) {
		found, _ := invite.Resolve(ctx, o.Link.Entries)
		o.servers.named.Store(&found)
	}
	return nil
}
