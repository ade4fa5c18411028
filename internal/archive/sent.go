package archive

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

// SentSeconds is what an origin's archive knows of senders' seconds. The methods are those of registrar.Registrar.
type SentSeconds interface {
	FateOf(sent.Second) sent.Fate
	LeadsIn(sent.ID) bool
	HadPicture(at unit.Instant) (had, known bool)
	ReachesQuorum() bool
	UnreadFor() time.Duration
	HasHadTwoOrigins() bool
	Closed() bool
}

// SentSeconds is not open until the origin has read its catalogue.
func (o *Origin) SentSeconds() (_ SentSeconds, open bool) {
	r := o.registrar.Load()
	if r == nil {
		return nil, false
	}
	err := r.ReadSent()
	return r, err == nil
}
