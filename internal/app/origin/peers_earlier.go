package origin

// Who can answer for an origin's disk after a start. A snapshot of a whole disk looks like a plain restart, so each start asks.

import (
	"context"
	"slices"
	"strconv"
	"time"

	"umbra/internal/app/fleet"
	"umbra/internal/app/peer"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/decision"
)

// maxKnownPeers is how many of its latest children and servers the record has.
const maxKnownPeers = 256

// children returns those of both pictures.
func (o *origin) children(p peer.Status) []tree.ChildStatus {
	return slices.Concat(p.Children, o.Peer.SmallStatus().Children)
}

// presentPeers returns a digest for each child, and for each server that checks in.
func (o *origin) presentPeers(p peer.Status) (digests []string) {
	for _, child := range o.children(p) {
		digests = append(digests, digest(child.Peer.String()))
	}
	for _, server := range o.servers.list.Servers() {
		if server.State == fleet.Up {
			digests = append(digests, digest(server.Peer))
		}
	}
	return digests[:min(len(digests), maxKnownPeers)]
}

// notePeers records whom a later start can ask. The archive counts the viewers among its witnesses.
func (o *origin) notePeers(_ context.Context, p peer.Status) {
	present, record := o.presentPeers(p), o.record.current()
	met := len(present) > 0 || p.Origin.Pair != nil && p.Origin.Pair.Other != nil || o.keep.Status().Keepers > 0
	isNew := func(digest string) bool { return !slices.Contains(record.KnownPeers, digest) }
	if o.hold.isOpen() && (met && !record.HadPeers || slices.ContainsFunc(present, isNew)) {
		absent := slices.DeleteFunc(slices.Clone(record.KnownPeers), func(digest string) bool { return slices.Contains(present, digest) })
		known := append(present, absent...)
		o.record.update(func(s *recordState) { s.HadPeers, s.KnownPeers = true, known[:min(len(known), maxKnownPeers)] })
	}
	var viewers []identity.ID
	for _, child := range p.Children {
		viewers = append(viewers, child.Peer)
	}
	o.keep.HearViewers(viewers)
	o.noteRun()
}

// askKeepers sets keepersAnswered once they have said all that the hold needs of them.
func (o *origin) askKeepers(ctx context.Context, heldSince time.Time) {
	if o.hold.copied {
		o.hold.keepersAnswered.Store(o.keep.AwaitLastWord(ctx, heldSince))
	} else {
		o.hold.keepersAnswered.Store(o.keep.AwaitEarlierKeeper(ctx, heldSince))
	}
}

// peersHaveConfirmed reports whether the secrets need the operator no longer. The vouching for the archive, at either origin, says nothing about them.
//
// A disk that is known to be a copy needs peers who must know of any replacement. Any other needs one of its earlier peers.
// patient says that the keepers still have time to bring what a viewer cannot know.
func (o *origin) peersHaveConfirmed(patient bool) bool {
	if !o.hold.copied {
		return o.hearsEarlierPeer(patient) && (!patient || o.keep.HeardKnownPeers() || o.director.AgreesWithOther())
	}
	by, other := o.keep.InformedBy(), o.othersHold()
	if by.Other && other == heldThoughVouched { // the archive may have taken that origin's word in place of the keepers'
		return false
	}
	return by.Other && other == "" || by.Keepers && o.hold.keepersAnswered.Load() && !o.hold.vouched
}

// hearsEarlierPeer is also true if there were none, and the computer has stayed on. Its note then has any later secret.
func (o *origin) hearsEarlierPeer(patient bool) bool {
	h := &o.hold
	if knew, open := o.keep.KnewPeers(); !h.hadPeers && !h.afterBoot && !knew && (open || !patient) {
		return true
	}
	if other := o.othersHold(); h.keepersAnswered.Load() || o.director.AgreesWithOther() && (other == "" || other == heldAfterRestart) {
		return true
	}
	// A viewer or a server that has stayed on shows its newest slice. One of a run that the disk lacks only proves that disk old.
	p := o.Peer.Status()
	epoch := p.Origin.ShownEpoch
	ofOtherOrigin := (epoch%2 == 0) != o.isBackup // which may have taken over while this one was off
	return epoch != 0 && (epoch <= h.heldAfter || ofOtherOrigin) || epoch <= h.lastEpoch && o.meetsKnownPeer(p)
}

func (o *origin) meetsKnownPeer(p peer.Status) bool {
	return slices.ContainsFunc(o.presentPeers(p), func(digest string) bool { return slices.Contains(o.hold.earlierPeers, digest) })
}

// lastEpoch returns the highest epoch that the record knows of.
func (s recordState) lastEpoch() uint32 { return chunk.EpochOf(max(s.Reserved, s.Seen)) }

// holdKey has a value while the origin that it names holds a secret.
func holdKey(backup bool) decision.Key { return decision.KeyOf("hold", strconv.FormatBool(backup)) }

// The values of holdKey. The first two are of a copy, and say whether its archive still waits for its keepers.
const heldAndWaiting, heldThoughVouched, heldAfterRestart = "waiting", "vouched", "restarted"

func (o *origin) othersHold() string { return o.director.Decisions().Get(holdKey(!o.isBackup)).Value }

// tellOfHold keeps this origin's holdKey up to date.
func (o *origin) tellOfHold() {
	set, key, value := o.director.Decisions(), holdKey(o.isBackup), heldAndWaiting
	telescopes := o.heldTelescopes()
	switch o.warnOfHeldTelescopes(telescopes); {
	case o.hold.state() != held && len(telescopes) == 0:
		value = ""
	case !o.hold.copied && len(telescopes) == 0:
		value = heldAfterRestart
	case o.hold.vouched || o.keep.InformedBy().Operator:
		value = heldThoughVouched
	}
	if set.Get(key).Value != value {
		o.director.Merge(set.Next(0, key, value))
	}
}
