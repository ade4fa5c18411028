package media_test

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// Catalogues hold the lower half, so that must stay as it is.
func TestSoundChangesOnlyTheUpperHalfOfAFingerprint(t *testing.T) {
	picture := []byte{0, 0, 0, 1, 1}
	printWith := func(sounds ...string) uint64 {
		content := media.Content{Video: []media.Frame{{DTS: media.Second, Length: media.Second, Data: picture}}}
		for i, sound := range sounds {
			content.Audio = append(content.Audio, media.Frame{DTS: media.Second + media.Ticks(i)*1920, Length: 1920, Data: []byte(sound)})
		}
		return media.Fingerprint(mediatest.Chunk(t, content))
	}
	sum, first := sha256.Sum256(picture), printWith("-", "first", "--")
	if other := printWith("-", "other", "--"); other == first || uint32(other) != uint32(first) || uint32(first) != binary.BigEndian.Uint32(sum[4:]) {
		t.Errorf("two sounds give %x and %x", first, other)
	}
	if shorter := printWith("-", "first"); shorter != first {
		t.Errorf("without its last frame of sound, %x becomes %x", first, shorter)
	}
}
