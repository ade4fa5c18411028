package registrar

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/sent"
)

// The file is debtsMagic, then a list of rpc.Debt in CBOR.
const (
	debtsFile     = "owed"
	debtsMagic    = "UMBD\x00\x00\x00\x01" // and the format's version
	maxDebtsBytes = 1 << 20
	// maxOpenDebts runs of one telescope are remembered as owing, so that one station cannot fill the list.
	maxOpenDebts = 128
	// unlistedRun stands for the runs that found no room in the list. Only the operator can give it up.
	unlistedRun = math.MaxUint64 - 1
)

// debts has the last word of each run of a sender or a station. It outlasts a restart, because a run that is cut off cannot
// say again that it owes something. The zero value is ready for concurrent use.
type debts struct {
	mu   sync.Mutex
	list []debt // oldest first
	// noted has the words in other runs' checkpoints. Those runs are never forgotten, or an old word would count again.
	noted []rpc.Debt

	look atomic.Pointer[rpc.LookRequest] // see awaitLooks

	saving sync.Mutex
	saved  string // what the file says, without the serials
}

type debt struct {
	rpc.Debt
	heardAt time.Duration // in node time, or never
}

func isOpen(d rpc.Debt) bool { return d.State < rpc.GivenUp }

// sameRun reports whether two words are on one debt. A sender's run has one for each card that it has used.
func sameRun(a, b rpc.Debt) bool {
	return sameSource(a, b) && a.Run == b.Run && (a.Station || a.Folder == b.Folder)
}

func sameSource(a, b rpc.Debt) bool { return a.Station == b.Station && a.Telescope == b.Telescope }

// hear takes a word from the run itself. That run answers for the earlier ones on its folder, and for the parts that it holds.
func (d *debts) hear(now time.Duration, word rpc.Debt, parts ...sent.Part) {
	unasked := unaskedSender(chain.TelescopeSum(word.Telescope))
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, old := range d.list {
		takesUp := sameSource(old.Debt, word) && old.Run != word.Run && word.Folder != 0 && old.Folder == word.Folder
		if takesUp || !word.Station && sameRun(old.Debt, unasked) {
			d.list[i].State = rpc.Settled
		}
	}
	for _, p := range parts {
		d.hearOf(p, word.Telescope)
	}
	d.put(debt{word, now})
}

// hearOf takes what a telescope's sender says of another debt than its present one. It needs the lock.
func (d *debts) hearOf(p sent.Part, telescope string) {
	if p.Elsewhere {
		d.put(debt{rpc.Debt{Telescope: telescope, Run: p.Tape, Folder: p.Card, Serial: int64(p.Until), State: rpc.Stopped}, never})
		return
	}
	for i, old := range d.list {
		// A recording can be accepted for another telescope. Anybody can know its tape, but only its holder knows its card.
		mayAnswer := !old.Station && (old.Telescope == telescope || p.Card != 0)
		if mayAnswer && old.Run == p.Tape && old.Folder == p.Card && old.Serial <= int64(p.Until) {
			if d.list[i].State = rpc.Settled; p.Until != unit.Never {
				d.list[i].Serial = int64(p.Until) // a word from before then may still be on its way
			}
		}
	}
}

// merge takes the words that the other origin has heard.
func (d *debts) merge(now time.Duration, words []rpc.Debt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, word := range words {
		if word.InTouch {
			d.put(debt{word, now})
		} else {
			d.put(debt{word, never})
		}
	}
}

// put keeps a word, unless a later one of its run is known. It needs the lock.
func (d *debts) put(word debt) {
	word.InTouch = false
	open := 0
	for i, old := range d.list {
		if sameRun(old.Debt, word.Debt) {
			if cmp.Or(cmp.Compare(word.Serial, old.Serial), cmp.Compare(word.State, old.State)) > 0 {
				d.list[i] = word
			}
			return
		}
		if sameSource(old.Debt, word.Debt) && isOpen(old.Debt) && old.State != rpc.OffAir {
			open++
		}
	}
	if i := slices.IndexFunc(d.list, d.mayForget); i >= 0 && len(d.list) >= rpc.MaxDebts-1 {
		d.list = slices.Delete(d.list, i, i+1)
	}
	room := len(d.list) < rpc.MaxDebts-1 // the last place is for a stand-in
	standIn := rpc.Debt{Station: word.Station, Telescope: word.Telescope, Run: unlistedRun, State: rpc.Stopped}
	if !room {
		standIn.Station, standIn.Telescope = unknownDebtor.Station, unknownDebtor.Telescope
	}
	switch {
	case room && (open < maxOpenDebts || !isOpen(word.Debt)), sameRun(word.Debt, standIn) && len(d.list) < rpc.MaxDebts:
		d.list = append(d.list, word)
	case isOpen(word.Debt) && !sameRun(word.Debt, standIn):
		d.put(debt{standIn, never})
	}
}

func (d *debts) mayForget(old debt) bool {
	return old.State == rpc.Settled && !slices.ContainsFunc(d.noted, func(word rpc.Debt) bool { return sameRun(word, old.Debt) })
}

// recall takes all the words in other runs' checkpoints.
func (d *debts) recall(noted []rpc.Debt) {
	d.mu.Lock()
	d.noted = noted
	d.mu.Unlock()
	d.merge(never, noted)
}

// move gives a state to the debts that meet a test.
func (d *debts) move(to rpc.DebtState, test func(debt) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, old := range d.list {
		if test(old) {
			d.list[i].State = to
		}
	}
}

func (d *debts) all() []debt {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.list)
}

// load reads what save wrote. If that is damaged, unknownDebtor stands for whoever the file named.
func (d *debts) load(fsys disk.FS) error {
	data, err := disk.ReadFile(fsys, debtsFile, maxDebtsBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var words []rpc.Debt
	if err == nil {
		err = codec.DecodeFile(data, debtsMagic, &words)
	}
	if err != nil {
		words = []rpc.Debt{unknownDebtor}
	}
	d.merge(never, words)
	return err
}

// save writes the file, unless only serials have changed.
func (d *debts) save(fsys disk.FS) {
	d.saving.Lock()
	defer d.saving.Unlock()
	var words, gist []rpc.Debt
	for _, one := range d.all() {
		words = append(words, one.Debt)
		one.Serial = 0
		gist = append(gist, one.Debt)
	}
	if now := string(codec.Encode(gist)); now != d.saved && disk.WriteFile(fsys, debtsFile, codec.EncodeFile(debtsMagic, words)) == nil {
		d.saved = now
	}
}
