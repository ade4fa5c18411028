package small

import (
	"testing"

	"umbra/internal/base/unit"
)

func TestTheRateFitsTheFullPictureAndTheUpload(t *testing.T) {
	for _, c := range []struct {
		asked, full, upload, want unit.Rate // in kbps
		why                       error
	}{
		{300, 2000, 60_000, 300, nil},
		{0, 2000, 60_000, 0, nil},
		{300, 400, 60_000, 200, nil},
		{300, 100, 60_000, 0, ErrStreamIsSmall},
		{300, 2000, 2500, 0, ErrNoUpload},
		{300, 2000, 3000, 300, nil},
		{300, 2000, 5000, 0, ErrNoUpload}, // it would cost the second slot
		{300, 2000, 5500, 300, nil},
		{300, 2000, 7300, 300, nil}, // it may cost the third
	} {
		got, why := RateFor(c.asked*unit.Kbps, c.full*unit.Kbps, c.upload*unit.Kbps)
		if got != c.want*unit.Kbps || why != c.why {
			t.Errorf("%+v: got %d, because %v", c, got, why)
		}
	}
}
