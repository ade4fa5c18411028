package membership

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

const (
	// The origin answers anybody, but its uplink is needed for the stream. So it gives only a few records
	// or keepers to start from, and limits the rate of catalogue pages.
	originNewsBytes   = 1 << 10
	originSample      = 16
	originBytesPerSec = 24 << 10
	originBurstBytes  = 2 << 20

	// A request's time in transit is unknown, so transitTicks is assumed. One that takes longer makes a dead keeper seem to have gone later.
	transitTicks = 0.5

	// maxListed holders are named for one shelf.
	maxListed = 32
	// Each reachability test costs this peer a socket and a handshake.
	probesPerSec = 4
)

// server answers the calls that keepers and the origin have in common.
type server struct {
	*Node
	answerLimit *unit.Limiter // on the bytes of answers; nil except at the origin
}

// serve adds those methods to the node's Mux.
func serve(node *Node) {
	n := &server{Node: node}
	if n.IsOrigin() {
		n.answerLimit = unit.NewLimiter(originBytesPerSec, originBurstBytes)
	}
	rpc.Gossip.Handle(n.Mux, n.answerGossip)
	rpc.Search.Handle(n.Mux, n.answerSearch)
	rpc.List.Handle(n.Mux, n.answerList)
	rpc.Locate.Handle(n.Mux, n.answerLocate)
	n.serveIntroductions()
	n.serveForwarding()
	probes := unit.NewLimiter(probesPerSec, 4*probesPerSec)
	rpc.Probe.Handle(n.Mux, func(ctx context.Context, from rpc.Contact, port uint16) (rpc.ProbeReply, error) {
		if !probes.Allow(n.Env.Now()) {
			return rpc.ProbeReply{}, rpc.ErrBusy
		}
		if port != 0 {
			from.Addr = netip.AddrPortFrom(from.Addr.Addr(), port)
		}
		return n.dialBack(ctx, from)
	})
}

func (n *server) answerGossip(_ context.Context, from rpc.Contact, request rpc.GossipRequest) (rpc.GossipReply, error) {
	n.addSendersRecord(from, request.Record)
	n.outdated.forget(from.Key)
	if from.Key == n.Endpoint.Broadcast {
		n.Freshness.learnCheckpoints(request.Checkpoints) // one that does not verify is passed over
		// An origin that closes the archive counts this answer, and may then go for good.
		if closes(from.Key, request.Checkpoints) {
			if err := n.Freshness.saveClosing(); err != nil {
				return rpc.GossipReply{}, err
			}
		}
	}
	now := n.Now()
	n.Roster.Reached(now, n.Self)
	n.Roster.NoteCall(now, from.Key)
	reply := rpc.GossipReply{Checkpoints: n.Checkpoints.Newer(request.Known), Heads: n.Catalogue.Heads(), Observed: from.Addr}
	budget := originNewsBytes
	if !n.IsOrigin() {
		budget, reply.Digest = rpc.PageBytes, n.Roster.Digest(now)
	}
	reply.News = n.withOwnRecord(n.Roster.Compare(now, now-n.Ticks(transitTicks), request.Digest, budget), budget)
	return reply, nil
}

// withOwnRecord adds this keeper's own record to news that has used up its budget of bytes, and so may
// lack it. Audits of this keeper depend on that record.
func (n *Node) withOwnRecord(news []rpc.News, budget int) []rpc.News {
	for _, item := range news {
		budget -= len(item.Record)
	}
	if own := n.record.Load(); own != nil && budget <= 0 {
		return append(news, rpc.News{Record: own.Raw})
	}
	return news
}

func (n *server) answerSearch(ctx context.Context, _ rpc.Contact, request rpc.SearchRequest) (rpc.SearchReply, error) {
	matcher, err := request.Filter.Matcher()
	if err != nil {
		return rpc.SearchReply{}, err
	}
	page := rpc.SearchReply{SyncState: n.Freshness.SyncState(request.Known), Reached: n.Catalogue.Heads()}
	size := 0
	err = n.Catalogue.Search(request.From, matcher, func(s catalogue.Signed, _ []catalogue.Item) bool {
		page.Entries, size = append(page.Entries, s), size+len(s)
		page.More = size >= rpc.PageBytes || request.Brief && size >= rpc.BriefBytes
		return !page.More
	})
	if err != nil {
		return rpc.SearchReply{}, err
	}
	if page.More {
		// Runs are searched in rising order, so later ones are still to come.
		last := page.Entries[len(page.Entries)-1].Position()
		maps.DeleteFunc(page.Reached, func(run uint64, _ uint32) bool { return run > last.Run })
		page.Reached[last.Run] = last.Index + 1
	}
	return page, n.waitForBudget(ctx, size)
}

func (n *server) waitForBudget(ctx context.Context, bytes int) error {
	ctx, cancel := task.WithTimeout(ctx, 12*time.Second)
	defer cancel()
	if task.Pace(ctx, n.answerLimit, bytes) != nil {
		return rpc.ErrBusy
	}
	return nil
}

func (n *server) answerLocate(ctx context.Context, from rpc.Contact, request rpc.LocateRequest) (rpc.LocateReply, error) {
	if !slices.IsSorted(request.Shelves) || len(request.Shelves) > rpc.MaxShelves {
		return rpc.LocateReply{}, rpc.ErrRefused
	}
	limit := rpc.MaxKeepers
	if n.IsOrigin() {
		limit = originSample
	}
	present, holders := n.View(request.Shelves)
	sample := sampleFor(from.Key, present, min(max(request.Sample, 0), limit))

	reply := rpc.LocateReply{Sampled: len(sample), Holders: make([][]uint16, len(holders))}
	places := map[*placement.Keeper]uint16{}
	list := func(k *placement.Keeper) uint16 {
		if _, listed := places[k]; !listed {
			places[k], reply.Keepers = uint16(len(reply.Keepers)), append(reply.Keepers, *k)
		}
		return places[k]
	}
	for _, k := range sample {
		list(k)
	}
	for i, claimants := range holders {
		for _, k := range append(bestHolders(claimants), n.holdersInside(from, claimants)...) {
			reply.Holders[i] = append(reply.Holders[i], list(k))
		}
	}
	return reply, n.waitForBudget(ctx, 100*len(reply.Keepers)+16*len(holders))
}

// dialBack tests whether strangers can reach the caller. It connects to the caller's verified address from
// a new port, for which the caller's router can have no mapping.
func (n *server) dialBack(ctx context.Context, asker rpc.Contact) (rpc.ProbeReply, error) {
	stranger, closeStranger, err := n.Endpoint.OnNewPort(0)
	if err != nil {
		return rpc.ProbeReply{}, err
	}
	defer closeStranger()
	_, err = rpc.Held.Call(ctx, stranger, asker, nil)
	if err != nil && !errors.Is(err, rpc.ErrUnreachable) {
		return rpc.ProbeReply{}, rpc.ErrBusy
	}
	return rpc.ProbeReply{Observed: asker.Addr, Reached: err == nil}, nil
}

func (n *server) addSendersRecord(from rpc.Contact, raw []byte) {
	if known := n.Roster.Record(from.Key); len(raw) == 0 || known != nil && string(known.Raw) == string(raw) {
		return
	}
	if rec, err := ParseRecord(n.Endpoint.Broadcast, raw); err == nil && rec.Key == from.Key {
		n.Roster.Add(n.Now(), rec, 0)
	}
}
