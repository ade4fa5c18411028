package httpapi

// Directing is what a console needs to direct the show.
type Directing struct {
	Version   string `json:"version"`    // of the decisions that this status shows
	ClockMS   int64  `json:"clock_ms"`   // this computer's wall clock
	HadBackup bool   `json:"had_backup"` // a backup has run at some time
	// EndUnconfirmed says that the other origin may not know of the last end or reopening.
	EndUnconfirmed bool       `json:"end_unconfirmed"`
	Earlier        []Marker   `json:"earlier_markers"`
	Expecting      *Expecting `json:"expecting,omitempty"`
}

// Expecting is how many viewers the operator expects by some time, and from when until when room is kept for them.
// The times are Unix milliseconds on the origin's clock.
type Expecting struct {
	Viewers int   `json:"viewers"`
	AtMS    int64 `json:"at_ms"`
	FromMS  int64 `json:"from_ms"`
	UntilMS int64 `json:"until_ms"`
}

// Marker is a named time, in Unix milliseconds on the origin's clock.
type Marker struct {
	Name   string `json:"name"`
	TimeMS int64  `json:"time_ms"`
}
