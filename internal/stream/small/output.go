package small

import (
	"cmp"
	"errors"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// MaxBurst is how far the small picture's bytes may run ahead of its rate. A keyframe of the full picture must fit
// in that to be shown without ffmpeg, and it reaches a viewer on the slowest line this much late.
const MaxBurst = 4 * time.Second

const (
	// largestChunk is the most that one chunk may have, as time at the rate. A long exposure is sent all at once, at one and
	// a half times the rate, and viewers give up on a chunk that takes 8 s to come.
	largestChunk = 9 * time.Second
	// longestShare is the length beyond which a chunk is one long exposure, whose picture needs no more bytes.
	longestShare = 2 * time.Second
)

var errOverRate = errors.New("ffmpeg does not keep to the rate")

// budget holds the chunks to the rate, by the programme's own time. What a chunk leaves unused is not saved.
type budget struct {
	rate unit.Rate
	debt int // bytes
}

// debtAfter returns the debt after a chunk of the given size and length.
func (b budget) debtAfter(size int, length media.Ticks) int {
	return max(0, b.debt+size-b.rate.Bytes(length.Duration()))
}

func (b budget) allows(size int, length media.Ticks) bool {
	return b.debtAfter(size, length) <= b.rate.Bytes(MaxBurst) && size <= b.rate.Bytes(largestChunk)
}

// output makes one stream of what ffmpeg has encoded and what has to be thinned.
type output struct {
	budget  budget
	thinner thinner
	lineage media.Lineage
}

func (o *output) next(header chunk.Header, s second, encoded outcome) Chunk {
	o.budget.rate = s.rate
	made := Chunk{Header: header, Method: Encoded, Why: encoded.err}
	content := encoded.content
	if made.Why == nil {
		made.Bytes, made.Why = o.pack(content, s)
	}
	if made.Why == errOverRate && s.length().Duration() > longestShare { // the sound gives way to the picture
		content.Audio = nil
		made.Bytes, made.Why = o.pack(content, s)
	}
	if made.Why == nil {
		o.thinner = thinnerAfter(content, s)
	} else {
		content, made.Bytes = o.thin(s)
		made.Method = o.thinner.method
	}
	if content.Settings != nil {
		made.Header.Flags = chunk.Keyframe
	}
	o.budget.debt, o.lineage = o.budget.debtAfter(len(made.Bytes), s.length()), o.lineage.After(content.Video...)
	return made
}

// thin returns the best chunk that the budget allows.
func (o *output) thin(s second) (content media.Content, data []byte) {
	for content = range o.thinner.choices(s, o.budget) {
		var err error
		data, err = o.pack(content, s)
		if err == nil {
			break
		}
	}
	return content, data
}

// pack returns a chunk's bytes, with the full one's break and counts. With errOverRate it still returns them.
func (o *output) pack(c media.Content, s second) ([]byte, error) {
	c.Break, c.Stretch, c.Sequence = s.Break, s.Stretch, s.Sequence
	if c.Settings == nil {
		c.Follows = o.lineage
	} else {
		c.Preceded = cmp.Or(s.Preceded, s.Follows)
	}
	data, err := c.Bytes()
	if err == nil && !o.budget.allows(len(data), s.length()) {
		err = errOverRate
	}
	return data, err
}
