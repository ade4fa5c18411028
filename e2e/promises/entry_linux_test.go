package promises

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// withEntries starts relays with these flags, and names them in the link.
func (w *world) withEntries(flags ...[]string) (entries []*peer) {
	var addresses []string
	for _, args := range flags {
		p := w.add("relay", "", args...)
		entries, addresses = append(entries, p), append(addresses, p.listen)
	}
	w.advertise("--entry", strings.Join(addresses, ","))
	for _, p := range entries {
		w.start(p)
	}
	return entries
}

// waitForState waits until each peer's /status has that state.
func (w *world) waitForState(state string, peers ...*peer) {
	w.t.Helper()
	for _, p := range peers {
		eventually(w.t, p.name+" to be "+state, func() bool { return w.stateOf(p) == state })
	}
}

// join starts new viewers, and wants them to play in time.
func (s *show) join(n int, why string) {
	s.t.Logf("%5.1f s: %d join: %s", s.now().Seconds(), n, why)
	joiners := s.crowd(n, "watch", "--max-upload", "10Mbps")
	s.waitForViewers(s.now(), liveLimit, joiners...)
	s.viewers = append(s.viewers, joiners...)
}

// The link's entry peers die, freeze, lie, and are cut off with old video. Joiners must get in, and never take old video for live.
func TestJoinersGetPastBadEntryPeers(t *testing.T) {
	w := newWorld(t, "--upload", "14Mbps")
	entries := w.withEntries(slices.Repeat([][]string{{"--upload", "20Mbps"}}, 3)...)
	s := &show{world: w, origin: w.all[0], source: w.feed(w.all[0])}
	s.waitForState("live", entries...)
	s.join(4, "all is well")

	stranded := []*peer{w.add("watch", ""), w.add("watch", ""), w.add("watch", "")}
	w.stop(entries[0], syscall.SIGKILL)
	thaw, heal := w.pause(entries[1]), w.partition(slices.Concat(entries[1:], stranded)...)
	failed := s.now()
	s.join(3, "one entry peer is dead, one frozen and one cut off")
	s.waitForResume(failed, recoveryLimit)

	// These joiners reach only entry peers that have been frozen or cut off for longer than a viewer may lag.
	time.Sleep(failed + liveLimit + 2*time.Second - s.now())
	thaw()
	for _, p := range stranded {
		w.start(p)
	}
	time.Sleep(4 * time.Second)
	heal()
	s.viewers = append(s.viewers, stranded...)
	s.waitForResume(s.now(), recoveryLimit)

	for i, switches := range []string{`{"mislead":true}`, `{"ignore":true}`, `{"delay":true}`} {
		w.stop(entries[i], syscall.SIGTERM)
		entries[i].switches = switches
		w.start(entries[i])
	}
	time.Sleep(3 * time.Second)
	joiners := w.crowd(3, "watch", "--max-upload", "10Mbps")
	s.waitForViewers(s.now(), recoveryLimit, joiners...)
	s.judge(func(v *verdict) {
		s.judgeNumbers(v)
		for _, l := range s.record.viewers() {
			s.judgeFirstChunk(v, l)
		}
	})
}

// Joiners come through entry peers, far more than there is room for, and some die between their permit and their slot.
// Entry peers that feed nobody die with permits in hand, and halfway the backup takes over.
func TestAShortageBehindEntryPeersCostsThoseWatchingNothing(t *testing.T) {
	s := newPair(t, "14Mbps")
	entries := s.withEntries([]string{"--upload", "10Mbps"}, []string{"--max-upload", "1Mbps"}, []string{"--max-upload", "1Mbps"})
	s.waitForState("live", entries...)
	s.viewers = append(s.crowd(2, "watch", "--max-upload", "7Mbps"), s.crowd(2, "watch", "--max-upload", "100kbps")...)
	s.waitUntilPlaying(s.viewers...)
	s.settle()
	late := s.crowd(20, "watch", "--max-upload", "100kbps")
	time.Sleep(tellLimit + time.Second)
	victims := slices.Concat(late, slices.Repeat(entries[1:], 3))
	s.storm(*faultFor/3, victims, kill, quit)
	acting, _ := s.settle()
	t.Logf("%5.1f s: %s is killed", s.now().Seconds(), acting.name)
	death := s.now()
	s.stop(acting, syscall.SIGKILL)
	s.storm(*faultFor/3, victims, kill, quit)
	time.Sleep(liveLimit)
	s.judge(func(v *verdict) {
		s.judgeShortage(v)
		s.judgeSmallKeptAcross(v, death)
	})
}
