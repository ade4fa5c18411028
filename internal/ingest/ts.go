package ingest

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"umbra/internal/ingest/tsdemux"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// lastPictureWait is how long a picture that seems whole waits for the next, which would prove it.
	lastPictureWait = 250 * time.Millisecond
	readBytes       = 32 << 10
)

// errPacketsLost is also what a reader returns, with no bytes, where it knows of a hole in its stream.
var errPacketsLost = errors.New("packets were lost on the way")

// ReadTS takes MPEG-TS from r, such as standard input, at no more than real time. It returns nil
// when r or ctx ends, ErrReplaced after a takeover, or else why it could not go on. One stream may
// follow another in r. If r blocks, a goroutine stays in that Read, but the Sink is left alone.
func (in *Ingest) ReadTS(ctx context.Context, r io.Reader) error { return in.readInput(ctx, r, false) }

// PlayRecording is ReadTS for a file on disk. Its pictures get no older while they wait, and none is lost if it is left unfinished.
func (in *Ingest) PlayRecording(ctx context.Context, r io.Reader) error {
	return in.readInput(ctx, r, true)
}

func (in *Ingest) readInput(ctx context.Context, r io.Reader, recording bool) error {
	s := in.newSession(ctx, source{"MPEG-TS", "standard input"}, func() {})
	s.recording = recording
	err := s.readTS(r)
	if err == io.EOF || ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *session) readTS(r io.Reader) error {
	s.repeatsHeaders = true
	err := contain(func() error { return s.demux(r) })
	if name, ok := errors.AsType[tsdemux.CodecError](s.err); ok {
		s.err = wrongCodec(string(name))
	} else if s.err == tsdemux.ErrNoVideo {
		s.err = notMPEGTS()
	}
	return s.in.finish(s, err)
}

func (s *session) demux(r io.Reader) error {
	video := &tsVideo{Pictures: s.newPictures(), session: s}
	demuxer := tsdemux.New(video, newTSSound(s), func(sound tsdemux.Sound) {
		if sound.HasAAC {
			s.expectSound()
		} else if sound.Other != "" {
			s.soundUnusable(sound.Other)
		}
		if sound.HasAAC && sound.Tracks > 1 {
			s.moreSoundTracks()
		}
	})
	s.firstStamp = demuxer.FirstStamp
	s.bytes.start(s.ctx, r)
	quiet := time.NewTimer(lastPictureWait)
	defer quiet.Stop()
	for s.err == nil {
		read, came := s.bytes.next(quiet.C)
		if !came {
			if video.WholePackets() && demuxer.VideoPacketEnded() {
				video.Flush()
			}
			continue
		}
		s.heard()
		s.fail(demuxer.Write(read.data))
		if read.err == errPacketsLost {
			demuxer.Lost()
		} else if read.err == ErrReplaced {
			return read.err
		} else if read.err != nil {
			s.ended = true
			s.fail(demuxer.Close())
			return read.err
		}
		if s.leavesHolding() && video.WholePackets() && demuxer.VideoPacketHasItsLength() {
			video.Flush()
		}
		if video.grew {
			video.grew = false
			quiet.Reset(lastPictureWait)
		}
	}
	return s.err
}

// tsVideo is the tsdemux.Stream of a session's H.264.
type tsVideo struct {
	*elementary.Pictures
	session *session
	grew    bool
}

func (v *tsVideo) Write(data []byte) {
	v.session.videoCame()
	v.grew = true
	v.Pictures.Write(data)
}

func (v *tsVideo) End() { v.Flush() }

func (v *tsVideo) Lost(between bool) {
	if between && v.WholePackets() {
		v.Flush()
		v.session.picturesMayBeLost = true
	} else {
		v.session.skip(errPacketsLost)
	}
	v.Discard()
	v.session.lostPackets = true
}

// tsSound is the tsdemux.Stream of a session's AAC.
type tsSound struct {
	elementary.Sounds
	session   *session
	mayBeLost bool // packets were lost between two frames, or a new stream began
}

func newTSSound(s *session) *tsSound {
	t := &tsSound{session: s}
	t.Sounds = elementary.Sounds{Frame: t.frame, Damaged: s.skipSound}
	return t
}

func (t *tsSound) frame(stamp elementary.Stamp, format mpeg4audio.AudioSpecificConfig, data []byte) {
	s := t.session
	if t.mayBeLost && stamp.Known {
		if t.mayBeLost = false; s.soundClock.skipTo(stamp.PTS) {
			s.skipSound(errPacketsLost)
		}
	}
	s.soundFormat(media.AudioOf(format))
	s.sound(stamp, data)
}

func (t *tsSound) End() { t.Discard() }

func (t *tsSound) Lost(between bool) {
	if t.mayBeLost = true; t.Discard() || !between {
		t.Damaged(errPacketsLost)
	}
}
