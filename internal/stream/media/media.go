// Package media is what is inside a chunk, and how chunks become something a player can open.
//
// A chunk is fragmented MP4 with H.264 on track 1 and, if there is sound, AAC on track 2:
//
//	[ftyp moov]      only if the chunk starts on an IDR frame
//	free             "umbra", the format version, flags
//	free             "stretch" and a count of breaks; chunks of earlier releases lack it
//	free             "sequence" and a count of chunks; likewise
//	free             "follows" and a Lineage; not after a break, and in earlier releases not before an IDR frame
//	(moof mdat)...   a few frames each, written as the encoder makes them
//
// The tree treats these bytes as opaque and signs them, so settings and breaks are signed too.
package media

import (
	"bytes"
	"fmt"
	"time"
)

// Ticks is a time or a duration on the 90 kHz clock that both tracks use.
type Ticks int64

// Second is one second in Ticks.
const Second Ticks = 90000

// TicksOf converts a duration, rounding toward zero.
func TicksOf(d time.Duration) Ticks { return Ticks(d.Microseconds() * 9 / 100) }

// Duration converts t, rounding toward zero.
func (t Ticks) Duration() time.Duration { return time.Duration(t*100/9) * time.Microsecond }

// Frame is one picture, or one AAC frame. Data is shared and never modified.
type Frame struct {
	DTS    Ticks
	Delay  Ticks  // PTS less DTS; zero for audio and without B-frames
	Length Ticks  // matters only for the last frame of a fragment; the others last until the next DTS
	IDR    bool   // a decoder can start here: an IDR frame, or a recovery point
	Data   []byte // video: NAL units, each after a 4-byte length. A keyframe carries every SPS and PPS.
}

// Settings is what a decoder needs before the first frame.
type Settings struct {
	SPS, PPS []byte
	Audio    Audio
}

// Equal reports whether a decoder set up for s is set up for o.
func (s Settings) Equal(o Settings) bool {
	return bytes.Equal(s.SPS, o.SPS) && bytes.Equal(s.PPS, o.PPS) && s.Audio == o.Audio
}

// Codecs names the codecs of a Segment with these settings, as RFC 6381 does.
func (s Settings) Codecs() string { return fmt.Sprintf("avc1.%x,mp4a.40.2", s.SPS[1:4]) }

// Content is a chunk taken apart.
type Content struct {
	// Settings is set exactly when the chunk starts on an IDR frame.
	Settings *Settings
	// Break says that the chunk does not continue the one before: another encoder, other settings,
	// or a jump in the encoder's clock.
	Break bool
	// Stretch rises by one at each break, and by more when the origin restarts. It is zero if the chunk does not say.
	// It lets peers that joined at different times agree on how many breaks there have been.
	Stretch uint32
	// Sequence is the same for chunks. Unlike their numbers, it stays under 2^31. Numbering sets both.
	Sequence uint32
	// Follows names the pictures that the chunk continues. It is zero if it starts on a keyframe, or does not say.
	Follows Lineage
	// Preceded takes its place in a chunk that starts on a keyframe. It names the pictures that came just before in the source, though no decoder needs them.
	Preceded Lineage

	Video []Frame // never empty; DTS strictly rises
	Audio []Frame
}
