//go:build !js

package media

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/abema/go-mp4"

	"umbra/internal/stream/chunk"
)

// Export writes chunks as one MP4 file, with its duration and index at the front. Gaps are cut out.
// Memory holds a few chunks and the index, which grows by a few megabytes an hour.
type Export struct {
	// MayFollow is nil if the chunks' places are not known.
	MayFollow MayFollow

	file         ExportFile
	size         int64 // of the media data so far
	video, audio trackIndex
	splicer      Splicer
	last         uint64
	begun        bool
	sound        Audio // the last that the source had
	report       ExportReport
	ledger       ledger
	waiting      []givenChunk // see settleWaiting
}

// ExportFile is an empty file. Finish reads it back, to make room for the index.
type ExportFile interface {
	io.ReaderAt
	io.WriterAt
}

// ExportReport says what became of the chunks given to an Export.
type ExportReport struct {
	Written int           `json:"written"`
	Length  time.Duration `json:"length_ns"`
	// Skipped counts chunks left out: opaque ones, and those between a gap and the next keyframe.
	Skipped int `json:"skipped"`
	// Muted is always zero, since sound of every format is kept. Scripts may still read the key.
	Muted int `json:"muted"`
	// RateChanges counts the changes of the sound's sample rate. Browsers follow none in a file, and FirstRateChange is the first one's chunk.
	RateChanges     int    `json:"rate_changes,omitempty"`
	FirstRateChange uint64 `json:"first_rate_change,omitempty"`
}

// NewExport returns an Export that writes to file, which is playable once Finish has succeeded.
func NewExport(file ExportFile) *Export { return &Export{file: file} }

// Add appends chunk seq. A number that is not the next makes a break. It may be lower, since a sender's seconds keep their own order.
func (e *Export) Add(seq uint64, data []byte) error { return e.add(seq, data, false) }

// Continue is Add for a chunk whose pictures are known to go on from those of the last, though it may be of another run.
func (e *Export) Continue(seq uint64, data []byte) error { return e.add(seq, data, true) }

func (e *Export) add(seq uint64, data []byte, continues bool) error {
	if e.begun && seq == e.last {
		return fmt.Errorf("chunk %d was given twice", seq)
	}
	content, err := Parse(data)
	if err != nil && !errors.Is(err, ErrNotMedia) {
		return fmt.Errorf("chunk %d: %w", seq, err)
	}
	c, isVideo := givenChunk{content, seq, e.last, continues}, err == nil
	e.begun, e.last = true, seq
	goesOn := isVideo && c.goesOn()
	if len(e.waiting) > 0 && len(e.waiting) < SettingsReach && goesOn && c.Settings == nil {
		e.waiting = append(e.waiting, c)
		return nil
	}
	var settings *Settings
	if goesOn {
		settings = c.Settings
	}
	if err := e.settleWaiting(settings); err != nil {
		return err
	}
	if !isVideo {
		e.report.Skipped++
		e.ledger.omit(NoVideo, seq, 0)
		return nil
	}
	return e.splice(c, true)
}

// splice writes a chunk, or names it as left out. If mayWait, one with a keyframe inside it waits instead.
func (e *Export) splice(c givenChunk, mayWait bool) error {
	seq, content, continues := c.seq, c.Content, c.continues && e.splicer.started && e.splicer.seq == c.after
	if chunk.EpochOf(seq) != chunk.EpochOf(e.splicer.seq) && content.liesWithin(e.splicer.pictures) {
		return nil
	}
	before := brokenOff{seq: e.splicer.seq, decoded: e.splicer.lineage}
	if e.splicer.started {
		before.span = (&Segment{Video: e.splicer.pictures}).Length().Duration()
	}
	seg, left := e.splicer.add(seq, content, continues)
	if seg == nil && mayWait && left.repeated == 0 && c.FirstKeyframe() > 0 && e.whySkipped(c) == NoKeyframe {
		e.waiting = append(e.waiting, c)
		return nil
	}
	e.ledger.due += len(content.Video) - left.repeated
	if seg == nil {
		e.report.Skipped++
		e.ledger.omit(e.whySkipped(c), seq, len(content.Video)-left.repeated)
		return nil
	}
	if left.leading > 0 {
		e.ledger.omit(Leading, seq, left.leading)
	}
	if seg.Break && !continues {
		e.ledger.brokenOff = append(e.ledger.brokenOff, before)
	}
	if e.report.Written == 0 || seg.Break {
		init, err := seg.Settings.Init()
		if err == nil {
			lead := e.followSound(seq)
			err = cmp.Or(e.video.describe(init, mp4.BoxTypeAvc1()), e.audio.describe(init, mp4.BoxTypeMp4a()), e.write(&e.audio, lead))
		}
		if err != nil {
			return fmt.Errorf("chunk %d: %w", seq, err)
		}
	}
	e.report.Written++
	e.report.Length = (seg.end() - spliceStart).Duration()
	return cmp.Or(e.write(&e.video, seg.Video), e.write(&e.audio, seg.Audio))
}

// liesWithin reports whether all of the chunk's pictures are among later ones of another chunk.
func (c Content) liesWithin(pictures []Frame) bool {
	at := c.BeginsWithin(pictures)
	end := at + len(c.Video)
	return at > 0 && end <= len(pictures) && slices.EqualFunc(c.Video, pictures[at:end], func(a, b Frame) bool { return bytes.Equal(a.Data, b.Data) })
}

// followSound notes the source's sound after a break. If that is its first, and has another rate than the silence that
// has stood in so far, the track begins again. followSound then returns silence at the right rate, for all that time.
func (e *Export) followSound(seq uint64) (lead []Frame) {
	was, now := e.sound, e.splicer.source.Audio
	if now == (Audio{}) {
		return nil
	}
	if e.sound = now; e.report.Written == 0 || now.sameRate(cmp.Or(was, noSound)) {
		return nil
	} else if was != (Audio{}) {
		e.report.RateChanges, e.report.FirstRateChange = e.report.RateChanges+1, cmp.Or(e.report.FirstRateChange, seq)
		return nil
	}
	e.audio = trackIndex{}
	silent := newSoundtrack(now, spliceStart)
	return silent.pad(nil, e.splicer.sound.start-now.Span(1)/2)
}

func (e *Export) write(track *trackIndex, frames []Frame) error {
	track.add(frames, e.size)
	var data []byte
	for _, f := range frames {
		data = append(data, f.Data...)
	}
	n, err := e.file.WriteAt(data, e.size)
	e.size += int64(n)
	return err
}

// Finish writes the index, and reports on the file. It fails if no chunk could be written,
// or if the index and the omissions do not add up to the pictures that it was given.
func (e *Export) Finish() (ExportReport, error) {
	if err := e.settleWaiting(nil); err != nil {
		return e.report, err
	}
	if e.report.Written == 0 {
		return e.report, fmt.Errorf("none of the %d chunks in that span starts with a keyframe of video", e.report.Skipped)
	}
	if len(e.video.sizes) != e.ledger.due {
		return e.report, fmt.Errorf("the file has %d pictures, and should have %d", len(e.video.sizes), e.ledger.due)
	}
	e.video.finish()
	e.audio.finish()
	header, err := fileHeader(&e.video, &e.audio, e.size)
	if err != nil {
		return e.report, fmt.Errorf("making the index: %w", err)
	}
	return e.report, e.prepend(header)
}

// prepend moves the media data back, and writes header before it. With the index at the front, a
// player can start from a pipe or a partial download. Moving in place needs no second copy on the disk.
func (e *Export) prepend(header []byte) error {
	buffer := make([]byte, 1<<20)
	for left := e.size; left > 0; {
		block := buffer[:min(left, int64(len(buffer)))]
		left -= int64(len(block))
		if n, err := e.file.ReadAt(block, left); n < len(block) {
			return err
		}
		if _, err := e.file.WriteAt(block, left+int64(len(header))); err != nil {
			return err
		}
	}
	_, err := e.file.WriteAt(header, 0)
	return err
}
