package sent

import "time"

// Sound is a file of sound that no picture has carried. All of it was made between From and To.
type Sound struct {
	Name      string
	Telescope string
	From, To  time.Time
}

// SoundArchive is an origin's way into the archive for such files. It is safe for concurrent use, and never waits for keepers.
type SoundArchive interface {
	// FateOfSound is Wanted only if all of that time was on air, and Unwanted only if none was. It is Doubtful for a file with some of each.
	FateOfSound(Sound) Fate
	// AddSound takes the bytes of a file that was Wanted. Adding one twice does no harm.
	AddSound(s Sound, data []byte) Fate
}
