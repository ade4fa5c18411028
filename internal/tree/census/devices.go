package census

import "umbra/internal/net/wire"

// Watched counts seconds of the show by what they were watched on.
type Watched struct{ Programs, Browsers, Phones uint64 }

func watchedIn(t wire.Tally) Watched {
	return Watched{uint64(min(t.Programs, t.Watching)), uint64(min(t.Browsers, t.Watching)), uint64(min(t.Phones, t.Watching))}
}

func (w *Watched) add(more Watched) {
	*w = Watched{w.Programs + more.Programs, w.Browsers + more.Browsers, w.Phones + more.Phones}
}
