package small

import (
	_ "embed"
	"iter"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// mostSoundShare is the share of the rate up to which thinning keeps the full picture's sound, which it cannot make smaller.
	mostSoundShare = 0.75
	// nearlyPaid is the debt, as time at the rate, with which a keyframe is still taken. The next may be seconds away.
	nearlyPaid = 500 * time.Millisecond
	// mostUnfit is how many keyframes in a row may prove unfit before black replaces the picture that stands. By then that is old, and joiners need a keyframe.
	mostUnfit = 2
)

// thinner makes small chunks without decoding anything. The zero value has made none yet.
//
// A small chunk never holds a picture of another second. That second may prove to be from off air, and viewers refuse chunks by their numbers.
type thinner struct {
	began  bool
	method Method // of the picture that stands; empty if none can
	still  elementary.Still
	unfit  int // the full picture's keyframes since then that were too large, or cannot be shown by themselves
	// The sound since the last break, whose mean rate decides whether it is kept.
	soundBytes, soundFrames int
}

// thinnerAfter returns a thinner that holds an encoded chunk's last picture.
func thinnerAfter(encoded media.Content, s second) thinner {
	still, ok := elementary.StillAfter(encoded.Video[0], encoded.Video)
	if !ok || encoded.Settings.Audio != s.settings.Audio {
		return thinner{began: true}
	}
	return thinner{began: true, method: Thinned, still: still}
}

// choices yields what the next chunk could hold, best first. The thinner goes on from the last one yielded.
// The full chunk's keyframe is taken if the last one has nearly been paid for.
func (t *thinner) choices(s second, b budget) iter.Seq[media.Content] {
	return func(yield func(media.Content) bool) {
		still, canShow := elementary.NewStill(s.keyframe)
		switch {
		case s.Settings != nil && !s.continues:
			*t = thinner{}
		case s.Settings == nil && !t.began && canShow:
			// This is a takeover. Players skip such a chunk, and keep the other origin's last picture rather than turn black.
			t.method, t.still = Thinned, still
		}
		t.began = true
		sound, standing := t.sound(s, b), *t
		if s.Settings != nil && (b.debt <= b.rate.Bytes(nearlyPaid) || t.method == "") {
			t.method, t.still, t.unfit = Thinned, still, 0
			if canShow {
				fresh := t.content(s, s.Settings, s.keyframe.Data, sound)
				// Only a long exposure has so much sound that it must give way to the picture.
				if !yield(fresh) || s.length().Duration() > longestShare && !yield(media.Content{Settings: s.Settings, Video: fresh.Video}) {
					return
				}
			}
			t.unfit = standing.unfit + 1
		}
		if standing.method == Thinned && t.unfit <= mostUnfit {
			t.method, t.still = standing.method, standing.still
			held := t.content(s, nil, nil, sound)
			if !yield(held) || !yield(media.Content{Video: held.Video}) {
				return
			}
		}
		settings, keyframe := black(s.settings.Audio)
		t.method = Black
		t.still, _ = elementary.NewStill(keyframe)
		dark := t.content(s, &settings, keyframe.Data, sound)
		if yield(dark) {
			yield(media.Content{Settings: &settings, Video: dark.Video})
		}
	}
}

// sound returns the chunk's sound, or none if that would leave too little for pictures.
func (t *thinner) sound(s second, b budget) []media.Frame {
	format := s.settings.Audio
	t.soundBytes, t.soundFrames = t.soundBytes+bytesIn(s.Audio), t.soundFrames+len(s.Audio)
	if format == (media.Audio{}) || t.soundBytes > b.rate.Times(mostSoundShare).Bytes(format.Span(1).Duration())*t.soundFrames {
		return nil
	}
	return s.Audio
}

// content repeats the picture that stands, after the keyframe if there is one. Decoders hold a few pictures back, so one a second would not do.
func (t *thinner) content(s second, settings *media.Settings, keyframe []byte, sound []media.Frame) media.Content {
	frames := s.smallFrames()
	for i := range frames {
		if i == 0 && keyframe != nil {
			frames[i].IDR, frames[i].Data = true, keyframe
		} else {
			frames[i].Data = t.still.Next()
		}
	}
	return media.Content{Settings: settings, Video: frames, Audio: sound}
}

//go:generate ffmpeg -v error -y -f lavfi -i color=black:s=256x144:r=15 -frames:v 1 -c:v libx264 -profile:v baseline -bsf:v filter_units=remove_types=6 -f h264 black.h264
//go:embed black.h264
var blackStream []byte

// black returns a black keyframe, and its settings with the given sound.
func black(sound media.Audio) (media.Settings, media.Frame) {
	var units h264.AnnexB
	units.Unmarshal(blackStream) // it is part of the program
	return media.Settings{SPS: units[0], PPS: units[1], Audio: sound}, media.Frame{IDR: true, Data: media.JoinUnits(units)}
}
