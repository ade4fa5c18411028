package belated

import (
	"context"
	"slices"
	"sync"
	"time"

	"umbra/internal/app/director"
	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/media"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
)

const (
	// soundSteps is at how many moments of a file's time the choice of telescope is looked up.
	soundSteps = 256
	// rememberedSounds is how many archived files are remembered. One that is forgotten is only sent again.
	rememberedSounds = 64
)

// Sounds implements sent.SoundArchive. No reader can leave out a file as it can a second, so one is archived only if it is sure to be from on air.
type Sounds struct {
	archive Archive
	life    context.Context
	stop    context.CancelFunc
	adding  sync.WaitGroup

	mu       sync.Mutex
	busy     map[string]bool // the telescopes that have a file on its way; one each bounds the memory
	archived []soundKey
}

type soundKey struct{ telescope, name string }

// NewSounds returns one that works until its Run ends.
func NewSounds(a Archive) *Sounds {
	s := &Sounds{archive: a, busy: map[string]bool{}}
	s.life, s.stop = context.WithCancel(context.Background())
	return s
}

// Run returns once ctx has ended, and no file is on its way.
func (s *Sounds) Run(ctx context.Context) error {
	<-ctx.Done()
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.adding.Wait()
	return nil
}

// Progress is Archived or Held for a file that AddSound has dealt with or cannot take yet, and otherwise Wanted.
func (s *Sounds) Progress(sound sent.Sound) sent.Fate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress(sound)
}

func (s *Sounds) progress(sound sent.Sound) sent.Fate {
	switch {
	case slices.Contains(s.archived, soundKey{sound.Telescope, sound.Name}):
		return sent.Archived
	case s.busy[sound.Telescope] || s.life.Err() != nil:
		return sent.Held
	}
	return sent.Wanted
}

// FateOfSound implements sent.SoundArchive.
func (s *Sounds) FateOfSound(sound sent.Sound) sent.Fate { return s.fateOf(sound, false) }

// FateOfAiredSound is FateOfSound for a file whose telescope this origin's own switcher had on air all that time. Only the times off air decide.
func (s *Sounds) FateOfAiredSound(sound sent.Sound) sent.Fate { return s.fateOf(sound, true) }

func (s *Sounds) fateOf(sound sent.Sound, aired bool) (fate sent.Fate) {
	progress := s.Progress(sound)
	if progress == sent.Archived {
		return progress
	}
	s.archive.judge(func(j judge) {
		if aired {
			j.choices = nil
		}
		fate = j.fateOfSound(sound)
	})
	if fate == sent.Wanted {
		return progress
	}
	return fate
}

// AddSound implements sent.SoundArchive.
func (s *Sounds) AddSound(sound sent.Sound, data []byte) sent.Fate {
	if fate := s.FateOfSound(sound); fate != sent.Wanted {
		return fate
	}
	return s.AddOnAir(sound, data)
}

// AddOnAir is AddSound for a file that this origin has found to be Wanted, perhaps in an earlier run. It uses no date but From.
func (s *Sounds) AddOnAir(sound sent.Sound, data []byte) sent.Fate {
	_, named := ingest.SoundBegan(sound.Name)
	if _, err := media.ParseLoneSound(data); err != nil || !named {
		return sent.Doubtful
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if fate := s.progress(sound); fate != sent.Wanted {
		return fate
	}
	s.busy[sound.Telescope] = true
	s.adding.Go(func() {
		err := s.archive.Keep.AddSound(s.life, sound.Name, sound.From, data)
		s.mu.Lock()
		defer s.mu.Unlock()
		if delete(s.busy, sound.Telescope); err == nil { // otherwise it is offered again
			s.archived = bounded.Push(s.archived, soundKey{sound.Telescope, sound.Name}, rememberedSounds)
		}
	})
	return sent.Held
}

func (j judge) fateOfSound(s sent.Sound) sent.Fate {
	from, span := j.node.Date(j.local.Add(-time.Since(s.From))), s.To.Sub(s.From)
	if span <= 0 {
		return sent.Doubtful
	}
	hasAllDecisions := j.node.DecisionsKnownUntil() >= from.Add(span) || j.refusal(from.Add(span)) == sent.Unwanted
	if j.recovering || !hasAllDecisions || !j.node.KnowsAirtime(offair.At(from, span)) {
		return sent.Unknown
	}
	choices := j.choices.Redated(func(d director.ChoiceDate) unit.Instant { return j.dateOfChoice(d, 0, from) })
	switch fate := airtimeOf(s.Telescope, from, span, choices, j.offAir); {
	case fate == sent.Wanted && j.closed:
		return sent.Closed
	case fate != sent.Wanted && time.Since(s.To) < settledAfter:
		return sent.Unknown
	default:
		return fate
	}
}

// airtimeOf is Wanted if a telescope was on air for all of a time, and Unwanted if the show wanted it for none. While another stood in for it, neither holds.
func airtimeOf(telescope string, from unit.Instant, span time.Duration, choices director.Choices, off offair.Stretches) sent.Fate {
	aired, wanted := 0, 0
	for i := range soundSteps + 1 {
		at := from.Add(span / soundSteps * time.Duration(i))
		if choices.HadOnAir(telescope, at) {
			aired++
		}
		if choices.StandingOf(telescope, at) == director.Chosen && !off.Touch(at, time.Nanosecond) {
			wanted++
		}
	}
	switch {
	case aired > soundSteps && !off.Touch(from, span):
		return sent.Wanted
	case wanted == 0:
		return sent.Unwanted
	}
	return sent.Doubtful
}
