package small

import (
	"errors"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const (
	// DefaultRate gives 640x360 at 15 frames a second, with speech.
	DefaultRate = 300 * unit.Kbps
	// MinRate is the lowest rate that has room for sound, a picture and a chunk's headers.
	MinRate = 64 * unit.Kbps
	// mostOfFull is the largest share of the full picture's rate at which a second picture saves enough to be worth its tree.
	mostOfFull = 0.5
	// firstSlots is how many of the origin's slots for the full picture come before the small picture, since the whole tree hangs from them.
	firstSlots = 2
)

// The reasons why RateFor leaves the small picture out.
var (
	ErrStreamIsSmall = errors.New("the full picture is itself nearly as small as a picture can be")
	ErrNoUpload      = errors.New("the origin's upload has no room for it beside the full picture")
)

// RateFor returns the rate at which an origin sends the small picture. That is the one asked for, unless the full picture's is under twice as much.
// It returns zero and the reason if there can be none.
func RateFor(asked, full, upload unit.Rate) (unit.Rate, error) {
	if asked == 0 {
		return 0, nil
	}
	rate := min(asked, full.Times(mostOfFull))
	if rate < MinRate {
		return 0, ErrStreamIsSmall
	}
	forSlots, fullSlot := upload.Times(1-tuning.OriginReserve), tuning.Feed(full, tuning.Default.SafeCost)
	slots := min(max(forSlots/fullSlot, 1), firstSlots)
	if forSlots < slots*fullSlot+tuning.Feed(rate, tuning.Default.SafeCost) {
		return 0, ErrNoUpload
	}
	return rate, nil
}
