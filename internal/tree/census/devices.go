package census

import (
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Watched counts seconds of the show by what they were watched on, and what the phones among them gave.
type Watched struct {
	Programs, Browsers, Phones uint64
	// FedByPhones are the seconds of viewers whose parent was a phone, and PhoneBytes what those phones sent.
	FedByPhones, PhoneBytes uint64
}

func watchedIn(t wire.Tally) Watched {
	given := givenIn(t)
	return Watched{
		Programs: uint64(min(t.Programs, t.Watching)), Browsers: uint64(min(t.Browsers, t.Watching)), Phones: uint64(min(t.Phones, t.Watching)),
		FedByPhones: uint64(given.Fed), PhoneBytes: uint64(given.Sent) * wire.GivenStep,
	}
}

// MostSent bounds one phone's wire.Given.Sent in one second. It is 16 MB.
const MostSent = 250

// givenIn returns what a tally says that phones gave, as far as its people can have.
func givenIn(t wire.Tally) wire.Given {
	people := uint64(admitted(t.People))
	givers := min(uint64(t.Givers), people)
	return wire.Given{Givers: uint32(givers), Fed: uint32(min(uint64(t.Fed), givers*tuning.BrowserChildren)), Sent: uint32(min(uint64(t.Sent), people*MostSent))}
}

func (w *Watched) add(more Watched) {
	*w = Watched{w.Programs + more.Programs, w.Browsers + more.Browsers, w.Phones + more.Phones, w.FedByPhones + more.FedByPhones, w.PhoneBytes + more.PhoneBytes}
}
