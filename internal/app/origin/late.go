package origin

import (
	"errors"

	"umbra/internal/stream/sent"
)

func (o *origin) lateArchive() sent.Archive { return unanswering{} }

// unanswering vouches for no second, so a sender keeps them all.
type unanswering struct{}

func (unanswering) Fates(seconds []sent.Second) []sent.Fate { return make([]sent.Fate, len(seconds)) }
func (unanswering) AddLate(sent.Second, []byte) error       { return errors.ErrUnsupported }
