package small

import (
	"fmt"
	"slices"
	"testing"

	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
)

// An origin that has not heard of the end has no break at the reopening. Viewers refuse only the chunks before it.
func TestASmallChunkHasNoSoundOfTheChunkBefore(t *testing.T) {
	var h history
	add := func(seq uint64, sound string) second {
		return h.add(seq, media.Content{
			Settings: &media.Settings{Audio: media.Audio{Rate: 48_000, Channels: 2}},
			Video:    []media.Frame{{DTS: media.Ticks(seq), Length: 1}},
			Audio:    slices.Repeat([]media.Frame{{Data: []byte(sound)}}, 47),
		})
	}
	add(1, "off air")
	run := soundOf(add(2, "on air"))
	var seen error
	if first := string(run.all[run.from].Data); first != "on air" {
		seen = fmt.Errorf("its first frame of sound is from %s", first)
	}
	knownbug.Open(t, "If an origin hears of an end only after the reopening, its small picture can pass on about 40 ms of sound from off air.", seen)
}
