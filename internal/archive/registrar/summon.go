package registrar

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// Keepers that nobody watches on leave the live stream when they are not needed. During
// the show the origin summons some back: to store chunks, and to relay while room is short.

const (
	// wantedViewing hosts fill the committee for chunks, and leave a few for it to rotate to.
	wantedViewing = 16
	// maxSummoned keepers are called in a round, since each costs the origin a connection.
	maxSummoned = 2
	// A keeper that agreed counts as coming for comingTicks. None is called again within resummonTicks.
	comingTicks, resummonTicks = 7, 20
	// The show is on while a chunk has come within onAirTicks.
	onAirTicks = 2
)

// summoner decides whom to summon. The zero value is ready for one goroutine.
type summoner struct{ called map[identity.Key]summoned }

type summoned struct {
	at      time.Duration // in node time
	urgent  bool
	willing bool
}

func (s *stream) summon(ctx context.Context) {
	var book summoner
	for task.Sleep(ctx, s.Tick/3) {
		if s.Now() >= time.Duration(s.onAirUntil.Load()) {
			continue
		}
		present, _ := s.View(nil)
		present = placement.Only(s.rollCall.up(s.Now(), present), func(k *placement.Keeper) bool { return k.Machine != s.Machine })
		keepers, urgent := book.next(s.Now(), s.Tick, present, s.RoomShort != nil && s.RoomShort())
		willing, calls := make([]bool, len(keepers)), task.NewGroup(ctx)
		for i, k := range keepers {
			calls.Go(func() { willing[i], _ = rpc.Summon.Call(ctx, s.ackEndpoint, rpc.To(k), rpc.Summons{Urgent: urgent}) })
		}
		calls.Wait()
		for i, k := range keepers {
			book.called[k.Key] = summoned{s.Now(), urgent, willing[i]}
		}
	}
}

// next returns the keepers to call now. It is urgent only when all have been asked in the usual way, and
// those that refused are needed for a quorum.
func (b *summoner) next(now, tick time.Duration, present []*placement.Keeper, roomShort bool) (keepers []*placement.Keeper, urgent bool) {
	if b.called == nil {
		b.called = map[identity.Key]summoned{}
	}
	maps.DeleteFunc(b.called, func(_ identity.Key, s summoned) bool { return now-s.at > resummonTicks*tick })
	var coming, uncalled, refused []*placement.Keeper
	for _, k := range present {
		switch last, called := b.called[k.Key]; {
		case placement.TakesChunks(k), called && last.willing && now-last.at < comingTicks*tick && placement.HasRoomForChunks(k):
			coming = append(coming, k)
		case k.Viewing:
		case !called:
			uncalled = append(uncalled, k)
		case !last.urgent:
			refused = append(refused, k)
		}
	}
	hosts := placement.CountHosts(coming, wantedViewing)
	addHosts := func(from []*placement.Keeper, most int) (added []*placement.Keeper) {
		for _, k := range from {
			if len(added) < most && placement.HasRoomForChunks(k) && !placement.OnHostOf(k, coming) && !placement.OnHostOf(k, added) {
				added = append(added, k)
			}
		}
		return added
	}
	if roomShort && hosts >= placement.Quorum && len(uncalled) > 0 {
		slices.SortStableFunc(uncalled, func(a, b *placement.Keeper) int { return cmp.Compare(b.Spare, a.Spare) })
		return uncalled[:min(len(uncalled), maxSummoned)], false
	}
	if keepers = addHosts(uncalled, min(wantedViewing-hosts, maxSummoned)); len(keepers) > 0 {
		return keepers, false
	}
	if keepers = addHosts(refused, placement.Quorum-hosts); hosts+len(keepers) < placement.Quorum {
		return nil, false // nothing could be archived with them either
	}
	return keepers, len(keepers) > 0
}
