// Package state is the state machine of a viewer in one picture's tree. "The viewer's states" in docs/protocol.md draws it.
// A Machine does no I/O. Package finder acts on its state, and nothing but the methods in this file changes that.
package state

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// State is what a viewer is doing about its place in the tree.
type State uint8

// States.
const (
	Joining  State = iota // it asks for a permit, and tries the places that it is offered
	Queued                // it has been told that there is no room, and waits to be offered some
	OnTrial               // it has a parent, but its place or an ancestor's is still another's
	Watching              // it has a place of its own, and looks for no other
	Moving                // its parent feeds it while it tries a higher place, or makes way
	Orphaned              // its parent has failed, or its time to move has run out, so it comes before joiners
	Resting               // it wants no place, because its line is too slow or its user has chosen so
)

func (s State) String() string {
	return [...]string{"joining", "queued", "on trial", "watching", "moving", "orphaned", "resting"}[s]
}

// Machine holds a viewer's state, and what belongs to that state.
type Machine struct {
	state State

	// These are of the search for a parent, or of the last one.
	intent wire.Intent
	began  unit.Instant

	pressedAt unit.Instant // when the parent last said that the viewer must go; zero if that does not stand

	turnedAway bool // the last verdict on a question for a place was "queued"
}

// State returns the present state.
func (m *Machine) State() State { return m.state }

// Is reports whether the viewer is in state s.
func (m *Machine) Is(s State) bool { return m.state == s }

// Joins reports whether the viewer is joining or queued.
func (m *Machine) Joins() bool { return m.state == Joining || m.state == Queued }

// Searches reports whether the viewer is looking for a parent.
func (m *Machine) Searches() bool { return m.Joins() || m.state == Moving || m.state == Orphaned }

// InNeed reports whether the viewer is an orphan that will soon lose chunks.
func (m *Machine) InNeed() bool { return m.state == Orphaned && m.intent == wire.Need }

// Intent returns what the viewer asks candidates for, or what it last did.
func (m *Machine) Intent() wire.Intent { return m.intent }

// Began returns when the search did.
func (m *Machine) Began() unit.Instant { return m.began }

// Pressed reports whether the parent has said that it cannot go on feeding the viewer.
func (m *Machine) Pressed() bool { return m.pressedAt != 0 }

// PressedAt returns when it last said so.
func (m *Machine) PressedAt() unit.Instant { return m.pressedAt }

// TurnedAway reports whether the viewer is queued, or was and has been offered no place in an answer since.
func (m *Machine) TurnedAway() bool { return m.turnedAway }

// BecomeJoining starts a search that needs a permit. A viewer that was turned away goes straight back to the queue.
func (m *Machine) BecomeJoining(now unit.Instant) {
	if m.search(now, Joining, wire.Join); m.turnedAway {
		m.state = Queued
	}
}

// BecomeQueued takes an answer that says that there is no room.
func (m *Machine) BecomeQueued() {
	if m.turnedAway = true; m.state == Joining {
		m.state = Queued
	}
}

// LeaveQueue takes an answer that offers places.
func (m *Machine) LeaveQueue() {
	if m.turnedAway = false; m.state == Queued {
		m.state = Joining
	}
}

// BecomeMoving starts a planned move. The intent is wire.Climb or wire.Displaced.
func (m *Machine) BecomeMoving(now unit.Instant, intent wire.Intent) { m.search(now, Moving, intent) }

// BecomeOrphaned starts a search for a parent that has newer slices than the viewer.
func (m *Machine) BecomeOrphaned(now unit.Instant) { m.search(now, Orphaned, wire.Rescue) }

// BecomeInNeed lets the search that is under way take a newer leaf's place.
func (m *Machine) BecomeInNeed() { m.state, m.intent = Orphaned, wire.Need }

func (m *Machine) search(now unit.Instant, s State, intent wire.Intent) {
	m.state, m.intent, m.began = s, intent, now
}

// BecomePlaced ends a search, or begins or ends a trial.
func (m *Machine) BecomePlaced(onTrial bool) {
	if m.state = Watching; onTrial {
		m.state = OnTrial
	}
}

// BecomeResting ends whatever the viewer was doing. Only a search ends a rest.
func (m *Machine) BecomeResting() { m.state = Resting }

// Press notes that the parent has told the viewer to go.
func (m *Machine) Press(now unit.Instant) { m.pressedAt = now }

// Release notes that the viewer has gone, or that the parent no longer asks it to.
func (m *Machine) Release() { m.pressedAt = 0 }
