package registrar

import (
	"cmp"
	"slices"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
)

// Each checkpoint notes the debts, so that the keepers give them back to an origin whose disk is lost or old.
// The notes of all runs together say what the list says. They merge as the lists of two origins do.

// maxNotedDebts keeps a checkpoint small, since it travels every few seconds.
const maxNotedDebts = 32

// unknownDebtor stands for debts whose record is lost. Only the operator can give it up.
var unknownDebtor = rpc.Debt{Station: true}

// recallDebts merges the words in other runs' checkpoints, and returns them.
func (r *Registrar) recallDebts() (noted []rpc.Debt) {
	own := r.checkpointer.runID()
	for _, point := range r.Checkpoints.All() {
		var words []rpc.Debt
		if point.Run != own && len(point.Note) > 0 && codec.Decode(point.Note, &words) == nil {
			noted = append(noted, words...)
		}
	}
	if !r.lostDisk { // the disk has what did not fit into a note
		noted = slices.DeleteFunc(noted, func(d rpc.Debt) bool { return d == unknownDebtor })
	}
	r.debts.recall(noted)
	return noted
}

// OriginsOwe reports whether, by the notes of all runs' checkpoints, an origin's data folder has files that may be part of the show.
func OriginsOwe(notes [][]byte) bool {
	var all debts
	for _, note := range notes {
		var words []rpc.Debt
		if codec.Decode(note, &words) == nil {
			all.merge(never, words)
		}
	}
	return slices.ContainsFunc(all.list, func(d debt) bool { return d.Telescope == ownDebtor && d.Left > 0 && isOpen(d.Debt) })
}

// noteDebts returns catalogue.Checkpoint.Note.
func (r *Registrar) noteDebts() []byte {
	if words := r.debts.toNote(r.recallDebts()); len(words) > 0 {
		return codec.Encode(words)
	}
	return nil
}

// toNote returns the debts that are not settled, and those that other runs' notes leave unsettled.
func (d *debts) toNote(noted []rpc.Debt) (words []rpc.Debt) {
	var others debts
	others.merge(never, noted)
	unsettled := slices.DeleteFunc(others.list, func(other debt) bool { return other.State == rpc.Settled })
	for _, one := range d.all() {
		if one.State != rpc.Settled || slices.ContainsFunc(unsettled, func(other debt) bool { return sameRun(one.Debt, other.Debt) }) {
			words = append(words, one.Debt)
		}
	}
	if len(words) <= maxNotedDebts {
		return words
	}
	slices.SortStableFunc(words, func(a, b rpc.Debt) int { return cmp.Compare(a.State, b.State) })
	if isOpen(words[maxNotedDebts]) {
		return append(words[:maxNotedDebts], unknownDebtor)
	}
	return words[:maxNotedDebts]
}
