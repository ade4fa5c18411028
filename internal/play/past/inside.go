package past

import "umbra/internal/stream/media"

// fromInnerKeyframe returns a chunk from the keyframe inside it on, as an export has it after a gap.
// It returns nil if there is none, or if no chunk that follows with no break brings the decoder's settings.
func fromInnerKeyframe(seq uint64, data []byte, load func(seq uint64) ([]byte, error)) []byte {
	whole, err := media.Parse(data)
	if err != nil || whole.FirstKeyframe() <= 0 {
		return nil
	}
	for ahead := range uint64(media.SettingsReach) {
		data, errLoad := load(seq + 1 + ahead)
		later, err := media.Parse(data)
		if errLoad != nil || err != nil || later.Break {
			break
		}
		if later.Settings != nil {
			rest, _ := whole.FromKeyframe(later.Settings).Bytes() // it fails only for settings that no decoder would take
			return rest
		}
	}
	return nil
}
