// Package membership knows which keepers exist and what each one holds.
//
// Each keeper signs a Record of its address and its shelves. A Roster has the newest record of
// every keeper, and how long ago anybody heard from it. Keepers and the origin each run one Node,
// which gossips with other peers to keep its roster and its catalogue in sync with theirs, and
// answers clients' questions from them.
package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// All of the archive's waits are counted in ticks. A tick is one round of
// gossip, and grows with the roster so that gossip stays near 2 kB a second.
const (
	// DefaultTick is the tick of up to keepersPerTick keepers.
	DefaultTick    = 3 * time.Second
	keepersPerTick = 200
	// absentTicks is about twice the rounds that news needs to reach everybody.
	absentTicks = 12
	// SettleTicks is how long a new copy may take to show in every roster.
	SettleTicks = 15
	// A keeper that has synced with nobody for inTouchTicks has lost touch.
	inTouchTicks = 3
	saveTicks    = 20

	rosterFile = "roster"
	never      = math.MinInt64 / 2
	linger     = 2 * time.Second
)

// Config is what every Node needs.
type Config struct {
	FS      disk.FS
	Socket  rpc.Socket
	Key     ed25519.PrivateKey
	Link    invite.Link
	Machine placement.Machine
	// Fresh says that the broadcast began with this process, so nothing can be missing.
	Fresh bool
	// Standby says that an origin begins by standing by for another.
	Standby bool
	Tick    time.Duration
	Log     *slog.Logger
	// ClockOffset, if set, is added to the wall clock.
	ClockOffset func() time.Duration
}

// Node is safe for concurrent use.
type Node struct {
	Config
	// OriginMachine is the computer that the latest checkpoint names. Only a keeper sets it.
	OriginMachine atomic.Uint64

	Env         task.Env
	Self        identity.Key
	Network     *rpc.Network
	Endpoint    *rpc.Endpoint
	Roster      *Roster
	Catalogue   *catalogue.Catalogue
	Checkpoints catalogue.Checkpoints
	Mux         *rpc.Mux
	Gossip      Gossip
	Freshness   Freshness
	// Added, if set before Run, is called for each entry that is added to the catalogue.
	Added func(*catalogue.Entry)
	// Arriving is like Added, but is called before the catalogue shows the entry.
	Arriving func(*catalogue.Entry)
	// CountShelves, if set before Run, gives how many shelves the node has on its disk.
	CountShelves func() int
	savedShelves int
	// WantsKnock, if set before Run, reports whether a client that asks for an introduction could test this keeper's router.
	WantsKnock func(client netip.Addr) bool

	clock  clock
	room   func() int64
	record atomic.Pointer[Record]
	saved  atomic.Int64 // bytes of the roster's file

	unread        map[string]bool // files that gave a read error at the start, and are left as they are
	outdated      outdatedKeepers
	toldToUpgrade atomic.Int64 // when a peer last said that this program is too old, in node time, or never

}

// Open reads what is on disk. room gives the bytes by which that may grow.
func Open(ctx context.Context, cfg Config, room func() int64) (*Node, error) {
	broadcast := identity.Key(cfg.Link.Key)
	n := &Node{Config: cfg, Env: task.Of(ctx), Self: identity.KeyOf(cfg.Key), Network: rpc.NewNetwork(cfg.Link), Mux: rpc.NewMux(), room: room, unread: map[string]bool{}}
	n.Gossip.node, n.Freshness.node = n, n
	n.Env.ClockOffset = cfg.ClockOffset
	n.Fresh = n.Fresh && n.Self == broadcast // a keeper with a new key is the opposite: it knows nothing
	n.Network.OfOrigin = n.Self == broadcast
	if socket, hidden := cfg.Socket.(rpc.Sheltered); hidden {
		n.Network.HiddenAt = socket.Shelter.Hosts
		rpc.StillAtSite.Handle(n.Mux, n.answerStillAtSite)
	}
	n.Network.Resolve(ctx, n.Socket)
	n.Roster = NewRoster(broadcast, n.Network.Counts)
	n.Roster.ofOrigin = n.Self == broadcast
	open := catalogue.OpenPartly
	if n.Self == broadcast {
		open = catalogue.Open // the origin must know every revocation that its disk has
	}
	var err error
	if n.Catalogue, err = open(cfg.FS, broadcast, room); err != nil {
		return nil, err
	}
	loadRoster := func(data []byte) error { return n.Roster.Load(n.Now(), n.Env.Wall(), data) }
	if err := n.loadFile(rosterFile, maxFileBytes, &n.saved, loadRoster); err != nil {
		return nil, err
	}
	if err := n.loadFile(checkpointsFile, 2*catalogue.CheckpointBytes, &n.Freshness.checkpointBytes, n.Freshness.loadCheckpoints); err != nil {
		return nil, err
	}
	n.Endpoint, err = rpc.NewEndpoint(rpc.Config{
		Socket: cfg.Socket, Key: cfg.Key, Broadcast: broadcast, Allowed: n.Network.Allowed, Linger: linger,
		Outdated: n.noteOutdated, OtherAddr: n.otherAddr,
		Dialled: func(key identity.Key, answered bool) {
			if answered {
				n.Roster.Reached(n.Now(), key)
				n.outdated.forget(key)
			} else {
				n.Roster.Missed(n.Now(), key)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	if n.Fresh {
		n.Freshness.lastNews.Store(never)
	}
	n.Freshness.lastSync.Store(never)
	n.toldToUpgrade.Store(never)
	n.Gossip.roomNeeded.Store(math.MinInt64)
	serve(n)
	rpc.Gossiping.Handle(n.Mux, n.Freshness.answerGossiping)
	return n, nil
}

// otherAddr is for rpc.Config. An origin uses none, since it counts a keeper only at the address where it has answered.
func (n *Node) otherAddr(keeper rpc.Contact) netip.AddrPort {
	if rec := n.Roster.Record(keeper.Key); rec != nil && rec.Addr == keeper.Addr && rec.OpenInBoth() && !n.IsOrigin() {
		return rec.OtherAddr
	}
	return netip.AddrPort{}
}

// IsOrigin reports whether this node has the broadcast's own key.
func (n *Node) IsOrigin() bool { return n.Self == n.Endpoint.Broadcast }

// Now is the node's time, which starts near zero and runs through sleep.
func (n *Node) Now() time.Duration { return n.clock.now(n.Env) }

// Ticks is the length of so many ticks.
func (n *Node) Ticks(count float64) time.Duration {
	return time.Duration(count * float64(n.Tick) * max(1, float64(n.Roster.Len())/keepersPerTick))
}

// Policy returns the placement rules for a chunk's shelf if stream is true, and otherwise for a file's.
func (n *Node) Policy(stream bool) placement.Policy {
	policy := placement.Policy{Absent: n.Ticks(absentTicks), Copies: placement.Copies(stream), Public: n.Network.IsPublic()}
	binary.BigEndian.PutUint64(policy.Origin[:], n.OriginMachine.Load())
	return policy
}

// View returns the keepers that are present, and all who claim each of the sorted shelves.
func (n *Node) View(ids []store.ShortID) (present []*placement.Keeper, holders [][]*placement.Keeper) {
	n.Roster.Reached(n.Now(), n.Self)
	keepers, holders := n.Roster.View(n.Now(), ids)
	return placement.Only(keepers, n.Policy(false).Present), holders
}

// Hint counts a keeper as a holder of a shelf until its own record has had time to say so.
func (n *Node) Hint(key identity.Key, id store.ID) {
	if rec := n.Roster.Record(key); rec != nil {
		n.Roster.Hint(key, id.Short(), n.Now()+n.Ticks(PublishTicks(rec.Count())+2*SettleTicks))
	}
}

// PublishTicks is how often a keeper with so many shelves signs a record for
// new ones. Every roster fetches each record whole, so a long one comes rarely.
func PublishTicks(shelves int) float64 { return 2 * (1 + float64(shelves)/500) }

// Publish makes rec the record that this node gossips as its own.
func (n *Node) Publish(rec *Record) {
	n.record.Store(rec)
	n.Roster.Add(n.Now(), rec, 0)
}

// ArchiveLink names the present keepers that have served longest.
func (n *Node) ArchiveLink() invite.Link {
	present, _ := n.View(nil)
	slices.SortFunc(present, func(a, b *placement.Keeper) int {
		return cmp.Or(cmp.Compare(b.Tenure/time.Hour, a.Tenure/time.Hour), cmp.Compare(b.Quota, a.Quota), a.Addr.Compare(b.Addr))
	})
	return n.Network.Link(present)
}

// Run serves and gossips until ctx ends. It runs the caller's tasks beside its
// own, once it listens.
func (n *Node) Run(ctx context.Context, connections *unit.Limiter, tasks ...func(context.Context)) error {
	serve, err := n.Endpoint.Listen(n.Mux, connections)
	if err != nil {
		return err
	}
	if n.Network.HiddenAt != nil {
		tasks = append(tasks, n.tellKeepersAtSite)
	}
	group := task.NewGroup(ctx)
	for _, task := range append(tasks, serve, n.Gossip.rounds, n.Gossip.visitOrigin, n.saveAndResolve, n.Gossip.resolveRivals) {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
	n.Endpoint.Close()
	n.saveRoster()
	n.Freshness.SaveCheckpoints()
	return nil
}

func (n *Node) saveAndResolve(ctx context.Context) {
	var saved catalogue.Serials // both files are saved at the first tick, which mends any damage
	for tick, known := 1, 0; n.Sleep(ctx, 1); tick++ {
		if tick%saveTicks == 0 || tick%aloneResolveTicks == 0 && n.Freshness.alone() {
			n.Network.Resolve(ctx, n.Socket)
		}
		// New keepers are saved at once, because after a crash their addresses may be the only ones that
		// work.
		if tick%saveTicks == 0 || n.Roster.Len() > known || n.holdingsMislead() {
			known = n.Roster.Len()
			n.saveRoster()
		}
		// Checkpoints are saved at once for a new run, and otherwise now and then.
		if serials := n.Checkpoints.Serials(); len(serials) > len(saved) || tick%checkpointSaveTicks == 0 && !maps.Equal(serials, saved) {
			saved = serials
			n.Freshness.SaveCheckpoints()
		}
	}
}

// Sleep waits about so many ticks, and reports whether ctx is still live.
func (n *Node) Sleep(ctx context.Context, ticks float64) bool {
	return task.Sleep(ctx, n.Ticks(ticks*(0.75+n.Env.Rand().Float64()/2)))
}

// clock adds up the larger of each monotonic and wall-clock step. The first
// may stop while a laptop sleeps; the second may be set back. A jump forward
// only makes keepers look silent until the next round of gossip.
type clock struct {
	mu             sync.Mutex
	last, lastWall time.Time
	total          time.Duration
}

func (c *clock) now(env task.Env) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, date := env.Now(), env.Wall()
	if !c.last.IsZero() {
		step := t.Sub(c.last)
		if wall := date.Sub(c.lastWall); wall > step+time.Second {
			step = wall
		}
		c.total += step
	}
	c.last, c.lastWall = t, date
	return c.total
}
