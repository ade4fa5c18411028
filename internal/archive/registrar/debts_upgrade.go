package registrar

import (
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/stream/chain"
)

// unaskedSender stands for a telescope's sender that only an earlier release has heard. Its chunks do not give the telescope's name.
func unaskedSender(telescopeSum uint32) rpc.Debt {
	word := unknownDebtor
	word.Run = 1<<32 | uint64(telescopeSum)
	return word
}

// awaitEarlierSenders is for a folder with no list of debts, as the fifth release leaves it.
// Each sender that has a chunk in the catalogue, or waiting on the disk, owes until it is heard.
func (r *Registrar) awaitEarlierSenders() {
	await := func(f catalogue.File) {
		if tape := chain.RecordOf(f.Facts.Link).Tape; tape.ID != 0 {
			r.debts.merge(never, []rpc.Debt{unaskedSender(tape.Telescope)})
		}
	}
	chunks, _ := catalogue.Filter{Telescope: catalogue.Stream}.Matcher()
	err := r.Catalogue.Search(nil, chunks, func(_ catalogue.Signed, items []catalogue.Item) bool {
		for _, it := range items {
			await(*it.File)
		}
		return true
	})
	for _, file := range r.stream.spool.queued() {
		if item, err := r.stream.spool.read(file); err == nil { // one that cannot be read keeps the archive open itself, or counts as lost
			await(item.File)
		}
	}
	if err != nil {
		r.debts.merge(never, []rpc.Debt{unknownDebtor})
	}
	r.debts.save(r.FS)
}
