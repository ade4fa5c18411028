package invariant

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// idle lets time pass, in which the node is called and does nothing.
func (r *relay) idle(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(100 * time.Millisecond) {
		r.send(0)
	}
}

// loseParent has the node watch for longer than any request lasts, and then be an orphan.
func (r *relay) loseParent() {
	r.status.Place = state.Watching
	r.idle(2 * openLasts)
	r.receive(100, &wire.Heartbeat{})
	r.status.Place = state.Orphaned
}

func TestABrokenViewerIsFoundAndASoundOneIsNot(t *testing.T) {
	question := &wire.Ask{Purpose: wire.ToReattach, Nonce: 1}
	for _, story := range []struct {
		name, kind string
		tell       func(r *relay, broken bool)
	}{
		{"an orphan asks nobody", OrphanIdle, func(r *relay, broken bool) {
			if r.loseParent(); !broken {
				r.send(0, question)
			}
			r.idle(tuning.LastRetry)
		}},
		{"an orphan that has had its answer does not ask again", OrphanIdle, func(r *relay, broken bool) {
			r.loseParent()
			r.send(0, question)
			r.receive(0, &wire.Welcome{Nonce: 1, Retry: choose(broken, 10*time.Second, time.Second)})
			r.idle(10 * time.Second)
		}},
		{"it feeds a peer that it has refused", Unbooked, func(r *relay, broken bool) {
			r.fill(1)
			r.receive(2, &wire.Attach{Intent: wire.Rescue})
			r.send(2, &wire.Reply{Answer: wire.Full})
			r.send(choose[wire.ConnID](broken, 1, 2), nil)
		}},
		{"it feeds a peer that has had no reply, and does not list it", Unbooked, func(r *relay, broken bool) {
			r.receive(1, &wire.Attach{Intent: wire.Rescue, Self: wire.Offer{Contact: wire.Contact{ID: peer(1)}}})
			r.status.Children = []tree.ChildStatus{{Peer: peer(choose[wire.ConnID](broken, 1, 2))}}
			r.send(1, nil)
		}},
		{"it feeds an evicted child that it no longer lists", Unbooked, func(r *relay, broken bool) {
			r.fill(4)
			r.setUpload(r.status.Upload * 7 / 10)
			if r.sendAway(1); broken {
				r.lose(1)
			}
			r.send(1, &wire.Leave{Urgent: true})
			r.send(1, nil)
		}},
		{"it refuses its own permit while it issues more", OfferRefused, func(r *relay, broken bool) {
			r.status.Permits = choose(broken, 0, 2)
			r.receive(1, &wire.Attach{Permit: permit.Single(r.batch, 0), Rank: wire.Rank{Slots: 1}})
			r.send(1, &wire.Reply{Answer: wire.Stale})
		}},
		{"a viewer asks as a joiner again", StandingFell, func(r *relay, broken bool) {
			r.send(100, &wire.Attach{Intent: wire.Rescue, Newcomer: !broken})
			r.send(100, &wire.Attach{Intent: wire.Rescue, Newcomer: broken})
		}},
		{"a viewer of the full picture asks for the small one as a joiner", StandingFell, func(r *relay, broken bool) {
			full := newRelay()
			full.status.Counters.Chunks = choose(broken, 0, 1)
			r.watch.Pair(&full.watch)
			r.send(100, &wire.Attach{Newcomer: true})
		}},
	} {
		t.Run(story.name, func(t *testing.T) {
			sound, broken := newRelay(), newRelay()
			if story.tell(sound, false); len(sound.found) > 0 {
				t.Errorf("the sound node has %q", sound.found)
			}
			if story.tell(broken, true); !slices.Equal(broken.found, []string{story.kind}) {
				t.Errorf("the broken node has %q, want %s", broken.found, story.kind)
			}
		})
	}
}
