package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/upstream/line"
)

// Pair has u, which is new and gets the small picture, use what the process's node in the full tree has found out, and will.
func (u *Upstream) Pair(full *Upstream) {
	u.pairParts(full)
	full.pairParts(u)
	u.down.Subtree.SendUp, u.down.Subtree.TakeOwn = u.sendOpenings, full.TakeOpenings
	u.Meter, u.finder.Meter = full.Meter, full.Meter
	u.Meter.SetCounterpart(measured{u})
	u.asker.FollowCounterpart(&full.asker, full.rest.Forgone)
	u.counter.Pair(&full.counter)
	u.node.Position.Audience = full.node.Position.Audience
}

func (u *Upstream) pairParts(t *Upstream) {
	u.counterpart, u.standing.Counterpart, u.rendezvous.Counterpart, u.finder.Counterpart, u.rest.Counterpart, u.clock.Counterpart = t, &t.standing, &t.rendezvous, t.player, &t.rest, &t.clock
}

// small returns the process's node in the small picture's tree, or nil if it has none or u is that node.
func (u *Upstream) small() *Upstream {
	if u.node.Counterpart == nil || u.node.Small() {
		return nil
	}
	return u.counterpart
}

// clogLasts is how long the small picture takes to get over a try for the full one, over TCP on a slow line.
const clogLasts = 10 * time.Second

// clogsLine reports whether the full picture has lately come over TCP, on a line that is too slow for it.
func (u *Upstream) clogsLine(now unit.Instant) bool {
	return u.node.Conns.NAT.Traits().OverTCP && u.line.Shortfall.TooSlow && (u.parent.Link != nil || now.Sub(u.parent.NewSliceAt) < clogLasts)
}

// HearsOfSmall reports whether the origin sends a small picture. Until a bulletin has come, an entry peer's word is enough.
func (u *Upstream) HearsOfSmall() bool {
	if bulletin := u.node.Bulletins.Signed; bulletin != nil {
		return bulletin.Small
	}
	return u.asker.ToldOfSmall() || u.indoors.offersSmall()
}

// showing reports whether a state is that of a viewer who has the picture.
func showing(s playout.State) bool {
	return s == playout.Live || s == playout.SourceIdle || s == playout.Ended
}

// StandsIn says whether the viewer has been watching and now depends on u, which gets the small picture.
func (u *Upstream) StandsIn(standsIn bool) { u.standing.StandsIn = standsIn }

// HasSmall says whether the viewer can play the small picture. small is its node in that tree, or nil.
func (u *Upstream) HasSmall(has bool, small *Upstream) {
	u.rest.HasSmall, u.rest.Width = has, line.UnknownWidth
	if small == nil {
		return
	}
	from, quick := unit.Never, false
	if l := small.parent.Link; l != nil {
		from, quick = small.parent.Since.Add(-l.RTT), l.Feed.Heartbeat.Quick
	}
	u.rest.Width = small.line.Width(u.node.Rate, from, quick)
}

// Forgo has the viewer rest, for as long as its user wants.
func (u *Upstream) Forgo(now unit.Instant, forgo bool) {
	if u.rest.Forgone = forgo; forgo {
		u.rest.Round(now)
	}
}

// Clock returns the viewer's clock: that of the picture in whose tree the origin last told the time.
func (u *Upstream) Clock() *playout.Clock {
	if u.counterpart != nil && u.counterpart.player.Clock.SetAt() > u.player.Clock.SetAt() {
		return &u.counterpart.player.Clock
	}
	return &u.player.Clock
}

// Watching returns how many people watch the broadcast, by the newest bulletin of either picture. It is zero if that is not known.
func (u *Upstream) Watching() int {
	newest := &u.node.Bulletins.Newest
	if u.counterpart != nil {
		if theirs := &u.counterpart.node.Bulletins.Newest; theirs.Run == u.Clock().Run && (theirs.Run != newest.Run || theirs.Time > newest.Time) {
			newest = theirs
		}
	}
	return int(newest.Watching)
}

// NewestNotes returns the operator's notes, from whichever picture has brought them last.
func (u *Upstream) NewestNotes() []byte {
	if u.counterpart != nil {
		own, theirs := u.player.NotesSlice(), u.counterpart.player.NotesSlice()
		if theirs != nil && (own == nil || u.signedLater(theirs, own)) {
			return u.counterpart.player.Notes()
		}
	}
	return u.player.Notes()
}

// signedLater reports whether slice a is newer than b, which may be of the other picture. Two runs' clocks cannot be compared,
// so the run that last told the time comes first, and then the higher epoch.
func (u *Upstream) signedLater(a, b *chunk.Slice) bool {
	switch present := u.Clock().Run; {
	case a.Run == b.Run:
		return a.Time > b.Time
	case a.Run == present || b.Run == present:
		return a.Run == present
	}
	return a.Pos.Epoch() > b.Pos.Epoch()
}
