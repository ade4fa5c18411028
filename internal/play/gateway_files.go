package play

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

const (
	// A new run whose counts are below those that players have had leaps above them at a keyframe. A gateway passes over its chunks until it does.
	// After awaitedChunks, which covers OBS's usual keyframes, it refuses its playlist too.
	awaitedChunks = 10
	// newSoundFor is how many files tell ffmpeg of a new format of the sound. Its decoder then keeps that.
	newSoundFor = 2
)

var withoutFirstMark = strings.NewReplacer(firstMark, "")

// gatewayFile is a gateway's segment. It is immutable, but for who has fetched it.
type gatewayFile struct {
	liveFile
	seq     uint64    // the chunk's
	rate    unit.Rate // the stream's, as the origin signed it
	header  chunk.SignedHeader
	isBreak bool
	// goesOn says that it is the very next second after this gateway's file before it, whatever their numbers.
	goesOn bool
	// leaps says that it is listed after a discontinuity, which the chunk itself lacks after a takeover or a gap.
	leaps bool
	// newSound is above zero in the first files after a change of the sound's format.
	newSound       int
	name, initName string
	data, initData []byte
	segment        *media.Segment // which data was made from
	// spaced has the pictures for VLC if their settings are new with no break, as when the small picture is no longer encoded.
	spaced   []media.Frame
	unbroken *liveFile   // as the playlist of that name has it
	fetched  atomic.Bool // a player or a cache has asked for it
}

func (f *gatewayFile) listedName() string {
	if f.leaps {
		return f.markedName()
	}
	return f.name
}

// markedName is its name after a discontinuity, under which it repeats the initialisation segment.
func (f *gatewayFile) markedName() string {
	if f.isBreak {
		return f.name
	}
	return strings.Replace(f.name, ".", firstMark+".", 1)
}

// fileMaker turns a gateway's chunks into its files.
type fileMaker struct {
	last     *gatewayFile
	settings *media.Settings // of the last keyframe chunk; nil while chunks cannot be decoded
	lineage  media.Lineage
	keyframe media.Frame // the last
	shift    media.Ticks // keeps the last origin's timeline from a takeover to the next keyframe
	awaited  int         // chunks of a new run that were passed over for their counts
}

// next returns the chunk's file, or nil if it cannot be decoded or its counts would fall, and whether it can follow the last in one playlist.
func (m *fileMaker) next(c *chunk.Chunk) (f *gatewayFile, sameList bool, err error) {
	content, err := media.Parse(c.Bytes())
	if err != nil {
		m.settings = nil
		return nil, false, err
	}
	last, number := m.last, uint64(cmp.Or(content.Sequence, chunk.PlaceOf(c.Seq)))
	newRun := last != nil && chunk.EpochOf(c.Seq) != chunk.EpochOf(last.seq)
	breaks := uint64(content.Stretch)
	follows := last != nil && chunk.Follows(last.seq, c.Seq)
	continues := follows && (breaks == last.breaks && !content.Break || breaks == last.breaks+1)

	canLeap := newRun && c.Counts.Sequence != 0 && last.header.Counts().Sequence != 0 // an origin signs no counts that came with the source
	if canLeap && !last.precedes(number, breaks) {                                    // its origin has not heard how far another run had counted
		m.settings, m.awaited = nil, m.awaited+1
		return nil, false, nil
	}
	switch m.awaited = 0; {
	case content.Settings != nil || !follows || newRun && (!continues || content.Follows != m.lineage):
		m.settings, m.shift = content.Settings, 0
	case newRun && breaks == last.breaks:
		m.shift = last.segment.Video[0].DTS + last.segment.Length() - content.Video[0].DTS
	}
	if m.settings == nil {
		return nil, false, nil
	}
	m.lineage = m.lineage.After(content.Video...)
	content.Video, content.Audio = media.Shifted(content.Video, m.shift), media.Shifted(content.Audio, m.shift)
	if f, err = gatewayFileOf(c, content, *m.settings); err != nil {
		return nil, false, err
	}
	if f.number, f.breaks, f.goesOn = number, breaks, continues; continues {
		f.start = last.start + last.length
	}
	if f.leaps = last != nil && breaks != last.breaks; continues && !f.leaps {
		f.segment.Follow(last.segment)
		if !f.segment.Settings.Equal(last.segment.Settings) {
			f.spaced, _ = mixer.WithSpacers(m.keyframe, last.segment.Video, f.segment)
		}
	}
	if f.keyframe {
		m.keyframe = f.segment.Video[0]
	}
	if last != nil && f.segment.Settings.Audio != last.segment.Settings.Audio {
		f.newSound = newSoundFor
	} else if last != nil {
		f.newSound = max(0, last.newSound-1)
	}
	m.last, f.unbroken = f, f.unbrokenAfter(last)
	return f, continues && number == last.number+1, nil
}

// precedes reports whether a file with these counts may be listed after f.
func (f *gatewayFile) precedes(number, breaks uint64) bool {
	return number > f.number && breaks >= f.breaks
}

func gatewayFileOf(c *chunk.Chunk, content media.Content, settings media.Settings) (f *gatewayFile, err error) {
	seg := media.Standalone(content, settings, false)
	f = &gatewayFile{
		liveFile: liveFile{keyframe: seg.Keyframe(), time: time.Unix(0, int64(c.Time)), length: seg.Length().Duration()},
		seq:      c.Seq, rate: c.Proof.Rate(), header: c.SignedHeader(), isBreak: content.Break, segment: seg,
		name: fmt.Sprintf("%016x-%d.m4s", c.Run, c.Seq), // another broadcast at this address has the same numbers
	}
	if f.initData, err = seg.Settings.Init(); err != nil {
		return nil, err
	}
	sum := sha256.Sum256(f.initData)
	f.initName = fmt.Sprintf("%x.mp4", sum[:12])
	f.data, err = seg.MP4(uint32(c.Seq))
	return f, err
}
