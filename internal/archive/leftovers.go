package archive

import (
	"context"
	"time"

	"umbra/internal/archive/registrar"
	"umbra/internal/archive/station"
)

// SoundTelescope is the archive's folder for sound that was on air with no picture.
const SoundTelescope = "show-sound"

// OweLeftovers sets registrar.Feed.Leftovers. Call it before Run.
func (o *Origin) OweLeftovers(folder uint64, count func() (files int, known bool)) {
	o.feed.Leftovers = registrar.Leftovers{Folder: folder, Count: count}
}

// AddSound returns nil once the file is archived under SoundTelescope.
func (o *Origin) AddSound(ctx context.Context, name string, began time.Time, data []byte) error {
	r := o.registrar.Load()
	if r == nil {
		return errStarting
	}
	return r.AddFile(ctx, SoundTelescope, name, began, data, station.StationTimeout)
}
