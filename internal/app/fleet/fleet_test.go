package fleet

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

var (
	broadcast  = make(ed25519.PublicKey, ed25519.PublicKeySize)
	pass       = PassOf([]byte("seed"), "token")
	originAddr = netip.MustParseAddrPort("192.0.2.1:7400")
	namedAddr  = netip.MustParseAddrPort("192.0.2.2:7400")
)

// world is an origin and its servers, with no network between them. It needs synctest's clock.
type world struct {
	t       *testing.T
	list    *List
	door    *Door
	watch   Watch
	room    *Room
	running []*server
	answers []datagram.Datagram
	// lookingUp says that the origin does not know the link's addresses yet.
	lookingUp bool
}

type server struct {
	*Member
	addr netip.AddrPort
	duty Duty
	sent []byte // its last check-in
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t}
		w.startOrigin()
		test(w)
	})
}

func (w *world) startOrigin() {
	w.list, w.watch = NewList(), Watch{Health: health.NewSet(slog.New(slog.DiscardHandler))}
	w.door = NewDoor(DoorConfig{
		Broadcast: broadcast, List: w.list, Pass: func() Pass { return pass }, Named: func(a netip.AddrPort) (bool, bool) { return a == namedAddr && !w.lookingUp, !w.lookingUp },
		Send: func(to datagram.Path, data []byte) {
			w.answers = append(w.answers, datagram.Datagram{Path: to, Data: data})
		},
	})
}

func from(addr netip.AddrPort, data []byte) datagram.Datagram {
	return datagram.Datagram{Path: datagram.Path{Remote: addr}, Data: data}
}

func (w *world) start(name, addr string, pass Pass) *server {
	_, key, _ := ed25519.GenerateKey(nil)
	s := &server{addr: netip.MustParseAddrPort(addr), duty: Duty{Origins: []netip.AddrPort{originAddr}, Serves: wire.AllClasses}}
	s.Member = NewMember(MemberConfig{Key: key, Broadcast: broadcast, Name: name, Pass: pass, Send: func(_ datagram.Path, data []byte) {
		s.sent = data
		w.door.Receive(from(s.addr, data))
	}})
	w.running = append(w.running, s)
	return s
}

func (w *world) kill(s *server) {
	w.running = slices.DeleteFunc(w.running, func(r *server) bool { return r == s })
}

func (w *world) run(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		for _, s := range w.running {
			w.answers = nil
			s.checkIn(s.duty)
			for i := 0; i < len(w.answers); i++ {
				s.Receive(from(originAddr, w.answers[i].Data))
			}
		}
		for _, l := range []line{w.door.own, w.door.others} {
			for len(l.waiting) > 0 {
				w.door.admit(<-l.waiting)
			}
		}
		w.list.Look()
		w.watch.Look(w.list.Status(w.room))
	}
}

func (w *world) wantList(want string) {
	w.t.Helper()
	var got []string
	for _, s := range w.list.Servers() {
		got = append(got, map[bool]string{true: "own "}[s.Own]+s.Name+" "+string(s.State))
	}
	if strings.Join(got, ", ") != want {
		w.t.Errorf("the list is %q, want %s", got, want)
	}
}

func (w *world) wantWarnings(want ...string) {
	w.t.Helper()
	got := w.watch.Health.List()
	if !slices.EqualFunc(got, want, func(w health.Warning, text string) bool { return strings.Contains(w.Text, text) }) {
		w.t.Errorf("the warnings are %v, want %q", got, want)
	}
}

func feeding(children, slots int) tree.Status {
	return tree.Status{State: playout.Live, Children: make([]tree.ChildStatus, children), SafeSlots: slots}
}

func TestFiftyOfAHundredAndFiftyServersAreMissedWithinSevenSeconds(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 150 {
			w.start(fmt.Sprint("relay-", i), fmt.Sprint("198.51.100.1:", 2000+i), pass)
		}
		w.run(1)
		dead := w.running[:50]
		w.running = w.running[50:]
		w.run(5)
		w.wantWarnings()
		w.run(2)
		w.wantWarnings(`gone: 50 of 150. "relay-0", "relay-1", "relay-2", `)
		w.wantWarnings(`"relay-24" and 25 more.`)
		w.running = append(w.running, dead...)
		w.run(1)
		w.wantWarnings()
	})
}

func TestAServerThatStopsRestartsOrIsRebuiltHasOneLine(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start("a", "198.51.100.1:7400", pass)
		w.run(1)
		late := s.sent
		s.Member = NewMember(s.cfg)
		w.run(1)
		w.wantWarnings(`started again in the last minute: 1. "a"`)
		earlier := s.sent
		s.leave()
		w.kill(s)
		w.door.admit(<-w.door.own.waiting)
		w.list.ForgetGone() // the report has yet to hear that it went
		w.door.Receive(from(s.addr, earlier))
		w.door.Receive(from(s.addr, late))
		w.run(1)
		w.wantList("own a stopped")
		w.wantWarnings("gone: 1 of 1")
		w.start("a", "198.51.100.2:7400", pass)
		w.run(1)
		w.wantList("own a up")
	})
}

// Some providers give every new server the same host name.
func TestOneServerStandsInForOnlyOneOfItsName(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 4 {
			w.start("debian", fmt.Sprint("198.51.100.", i+1, ":7400"), pass)
		}
		w.run(1)
		w.running = w.running[:1]
		w.run(goneAfter)
		w.running[0].addr = netip.MustParseAddrPort("198.51.100.9:7400")
		w.run(goneAfter)
		w.wantWarnings("gone: 3 of 4")
		w.start("debian", "198.51.100.2:7400", pass)
		w.run(1)
		w.wantWarnings("gone: 2 of 4")

		saved := w.list.Servers()
		w.startOrigin()
		w.start("debian", "198.51.100.10:7400", pass)
		w.run(1)
		w.list.recall(saved) // from a slow disk
		w.run(1)
		w.wantWarnings("gone: 1 of 4")
	})
}

func TestANamedServerIsNoVolunteersWhileItsNameIsLookedUp(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lookingUp = true
		w.start("a", "198.51.100.1:7400", pass)
		w.start("named", namedAddr.String(), Pass{})
		w.run(3)
		w.wantList("own a up")
		w.lookingUp = false
		w.run(1)
		w.wantList("own a up, own named up")
	})
}

func TestAStrangerCannotPassForTheOperatorsServer(t *testing.T) {
	inWorld(t, func(w *world) {
		real := w.start("a", "198.51.100.1:7400", pass)
		w.start("named", namedAddr.String(), Pass{})
		w.run(1)
		w.kill(real)
		w.start("a", real.addr.String(), Pass{})
		guesser := w.start("b", "203.0.113.1:7400", PassOf([]byte("seed"), "an older token"))
		for range goneAfter {
			w.run(1)
			w.door.Receive(from(real.addr, real.sent))
			guesser.last.Number++
			w.door.Receive(from(namedAddr, guesser.last.seal(guesser.cfg.Key, broadcast, guesser.origins[originAddr].cookie, Pass{})))
		}
		forged := slices.Clone(guesser.sent)
		copy(forged[headBytes:], real.cfg.Key.Public().(ed25519.PublicKey))
		w.door.Receive(from(guesser.addr, forged))
		w.run(1)
		w.wantList("own a silent, own named up, a up, b up")
		if servers := w.list.Servers(); servers[2].WrongPass || !servers[3].WrongPass {
			t.Errorf("only the last has a wrong pass: %+v", servers)
		}
	})
}

func TestStrangersCannotFloodTheList(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("early", "198.51.100.1:7400", Pass{})
		dead := w.start("dead", "198.51.100.2:7400", pass)
		w.run(1)
		w.kill(dead)
		w.run(goneAfter)
		for i := range 3 * maxPerNetwork {
			w.start("flood", fmt.Sprintf("[2001:db8:0:%x::1]:7400", i), Pass{})
		}
		w.run(3)
		if s := w.list.Status(nil); s.Up != 1+maxPerNetwork || !s.Crowded {
			t.Errorf("%d are up, and crowded is %v", s.Up, s.Crowded)
		}
		for i := range maxVolunteers {
			w.start("flood", fmt.Sprintf("203.0.113.%d:%d", i%100, 2000+i), Pass{})
		}
		w.start("late", "198.51.100.3:7400", Pass{})
		w.start("beside them", "203.0.113.1:7400", pass)
		w.run(1)
		servers := w.list.Servers()
		honest := slices.DeleteFunc(slices.Clone(servers), func(s Server) bool { return s.Name == "flood" })
		if len(servers) != 2+maxVolunteers || len(honest) != 4 {
			t.Errorf("%d are listed, with %+v", len(servers), honest)
		}
	})
}

func TestForgedAddressesGetFewShortAnswersAndKeepOutNoneOfTheOperators(t *testing.T) {
	inWorld(t, func(w *world) {
		stranger := w.start("x", "203.0.113.1:7400", Pass{})
		stranger.checkIn(stranger.duty)
		w.kill(stranger)
		for i := range 10 * maxVolunteers {
			w.door.Receive(from(netip.AddrPortFrom(namedAddr.Addr(), uint16(i)), stranger.sent))
		}
		if len(w.answers) > 4*maxVolunteers || 4*len(w.answers[0].Data) > leastCheckIn {
			t.Errorf("%d answers of %d bytes", len(w.answers), len(w.answers[0].Data))
		}
		for _, own := range []*server{w.start("a", "198.51.100.1:7400", pass), w.start("named", namedAddr.String(), Pass{})} {
			w.answers = nil
			own.checkIn(own.duty)
			if len(w.answers) != 1 {
				t.Errorf("the operator's server %q got no answer", own.cfg.Name)
			}
		}
		w.run(1)
		w.wantList("own a up, own named up")
	})
}

func TestARestartedOriginMissesAServerThatWentMeanwhile(t *testing.T) {
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	os.WriteFile(filepath.Join(dir.Path, listFile), []byte("damaged"), 0o600)
	inWorld(t, func(w *world) {
		w.start("a", "198.51.100.1:7400", pass)
		b := w.start("b", "198.51.100.2:7400", pass)
		w.run(1)
		w.list.Keep(ended, dir)
		w.kill(b)
		w.startOrigin()
		w.list.Keep(ended, dir)
		w.run(2)
		w.wantList("own a up, own b awaited")
		w.wantWarnings()
		w.run(5)
		w.wantWarnings(`gone: 1 of 2. "b"`)
	})
}

// alike is the slots of an audience that is all of one class.
func alike(fed, free uint32) wire.ByClass[wire.ClassTotals] {
	return wire.ByClass[wire.ClassTotals]{wire.OverIPv4: {Viewers: fed, Fed: fed, Room: free}}
}

func TestWhoWouldBeDarkWithoutAServer(t *testing.T) {
	server := Figures{Full: Load{Children: 100, Room: 50}, Small: Load{Children: 600, Room: 300}, Serves: wire.AllClasses}
	for name, c := range map[string]struct {
		room Room
		want int
	}{
		"its own room is all there is":             {Room{alike(1000, 50), alike(4000, 300), 6, 5000}, 700},
		"some of its children are not people":      {Room{alike(1000, 50), alike(4000, 300), 6, 650}, 650},
		"an idle server, not in the small tree":    {Room{alike(1000, 250), alike(4000, 300), 6, 5000}, 0},
		"its full children use up the rest":        {Room{alike(1000, 150), alike(4000, 900), 6, 5000}, 600},
		"remainders give all the small picture":    {Room{alike(1000, 50), alike(4000, 1000), 6, 5000}, 0},
		"the origin's count is older than its own": {Room{alike(1000, 0), alike(4000, 0), 6, 5000}, 700},
	} {
		if got := c.room.darkWithout(server); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}

func TestSlotsInHomesAreNoSpareForViewersThatOnlyServersCanFeed(t *testing.T) {
	homes := wire.ClassTotals{Viewers: 600, Fed: 1000, Room: 3000}
	for name, c := range map[string]struct {
		strict, channel wire.ClassTotals
		serves          wire.ReachClasses
		want            int
	}{
		"the other server is too small":     {strict: wire.ClassTotals{Viewers: 400, Fed: 500, Room: 150}, serves: wire.AllClasses, want: 250},
		"homes can make way at the other":   {strict: wire.ClassTotals{Viewers: 400, Fed: 900, Room: 100}, serves: wire.AllClasses},
		"two classes need the same servers": {strict: wire.ClassTotals{Viewers: 200, Fed: 500, Room: 300}, channel: wire.ClassTotals{Viewers: 200, Fed: 500, Room: 310}, serves: wire.AllClasses, want: 90},
		"they cannot reach this one anyway": {strict: wire.ClassTotals{Viewers: 400, Fed: 500, Room: 150}, serves: wire.OverIPv4.Set()},
	} {
		var root tree.Status
		root.Origin.People = &wire.People{Watching: 1000}
		root.Subtree.Classes = wire.ByClass[wire.ClassTotals]{wire.OverIPv4: homes, wire.StrictIPv4: c.strict, wire.ChannelIPv4: c.channel}
		got := RoomOf(root, tree.Status{}).darkWithout(Figures{Full: Load{Children: 400, Room: 100}, Serves: c.serves})
		if got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}

func TestABoastingVolunteerDoesNotHideThatNoServerIsSpare(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("small", "198.51.100.1:7400", pass).duty.Full = feeding(10, 40)
		w.start("large", "198.51.100.2:7400", pass).duty.Full = feeding(50, 400)
		w.start("boaster", "203.0.113.1:7400", Pass{}).duty.Full = feeding(1000, 2000)
		w.room = &Room{Full: alike(60, 380), People: 60}
		w.run(steadyRisk)
		w.wantWarnings(`If your server "large" failed, about 20 of`)
		w.room.Full = alike(60, 400)
		w.run(1)
		w.wantWarnings(`If the volunteer's server "boaster" failed, about 60 of`)
	})
}

func TestWhatAServerGaveOutlastsItsSmallNodeAndLeavesOutAPause(t *testing.T) {
	now := time.Now()
	m, full, small := meter{readAt: now}, feeding(10, 10), feeding(100, 100)
	full.Counters.SentBytes, small.Counters.SentBytes = 1000, 500
	m.read(now.Add(time.Second), 0, full, small)
	m.read(now.Add(time.Minute), 0, full, small)
	small.Counters.SentBytes, small.State = 20, playout.Behind
	got := m.read(now.Add(time.Minute+time.Second), time.Second/2, full, small)
	if got.Given != (Given{FullS: 20, SmallS: 100, Bytes: 1520, Most: 110}) || got.BusyCores != 0.5 {
		t.Errorf("%+v", got)
	}
}

func TestAClosedPortIsFound(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String()) // its port is this test's, and takes no calls
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	for addr, want := range map[net.Addr]Port{listener.Addr(): Open, caller.LocalAddr(): Closed} {
		if got := call(t.Context(), addr.(*net.TCPAddr).AddrPort()); got != want {
			t.Errorf("%v is %s", addr, got)
		}
	}
}

func TestOnlyAServersOwnPortIsCalled(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a", "198.51.100.1:7400", pass).duty.HasTCP = true
		w.start("b", "198.51.100.2:7400", pass)
		w.run(1)
		due, servers := w.list.dueForTest(), w.list.Servers()
		if len(due) != 1 || due[servers[0].Key] != servers[0].Addr || servers[0].TCP != Untested || servers[1].TCP != Closed {
			t.Errorf("%v are called, of %+v", due, servers)
		}
	})
}

func FuzzAnyCheckInCanBeShown(f *testing.F) {
	f.Add("a\u202eb\n\x00 c"+strings.Repeat("é", 100), float32(math.NaN()), []byte{})
	f.Add("می\u200cشود", float32(math.Inf(1)), make([]byte, leastCheckIn))
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	f.Fuzz(func(t *testing.T, name string, busy float32, noise []byte) {
		NewMember(MemberConfig{}).Receive(from(originAddr, noise))
		if len(noise) >= leastCheckIn {
			openCheckIn(noise, broadcast)
		}
		c, ok := openCheckIn(checkIn{Figures: Figures{Name: strings.ToValidUTF8(name, ""), BusyCores: busy}}.seal(key, broadcast, mac{}, pass), broadcast)
		parsed, err := ParseName(c.Figures.Name)
		_, jsonErr := json.Marshal(c.Figures)
		if !ok || err != nil || jsonErr != nil || parsed != strings.TrimSpace(c.Figures.Name) {
			t.Errorf("%+v: %v, %v, %v", c.Figures, ok, err, jsonErr)
		}
	})
}

func BenchmarkCheckIn(b *testing.B) {
	w := new(world)
	w.startOrigin()
	s := w.start("frankfurt-1", "198.51.100.1:7400", pass)
	s.checkIn(Duty{Full: feeding(300, 400), Small: feeding(2000, 2600), Origins: s.duty.Origins})
	b.Run("refused", func(b *testing.B) {
		for b.Loop() {
			w.door.Receive(from(s.addr, s.sent))
		}
	})
	b.Run("listed", func(b *testing.B) {
		for b.Loop() {
			w.door.admit(arrival{s.sent, sender{addr: s.addr, own: true}})
		}
		b.ReportMetric(float64(len(s.sent)), "bytes")
	})
}
