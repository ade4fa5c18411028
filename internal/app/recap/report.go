package recap

import "umbra/internal/app/fleet"

// Report is the body of /report.json. docs/http.md explains each key. Its times are in Unix seconds.
type Report struct {
	// Loading says that the disk has not been read yet, so that earlier runs are missing.
	Loading bool `json:"loading"`
	// Unsaved says that the disk fails, so that the newest figures are only in memory.
	Unsaved bool `json:"unsaved"`

	// The show runs from its first second on air to its last. Both are zero if nothing is known to have been on air.
	From int64 `json:"from"`
	To   int64 `json:"to"`
	// EarlierUnknown says that an origin may have run before the first record.
	EarlierUnknown bool `json:"earlier_unknown"`
	// OpenEnded says that the show was still on air when its figures end, and is not known to have been ended since.
	OpenEnded bool  `json:"open_ended"`
	OnAirS    int64 `json:"on_air_s"`
	// UnknownS are the seconds of the show for which the audience is not known, or only a part of it. The sums are then lower bounds.
	UnknownS int64 `json:"unknown_s"`
	// UnknownOutsideS are the seconds between the records from before and after the show.
	UnknownOutsideS int64 `json:"unknown_outside_s"`

	Peak       People `json:"peak"`
	PeakByNeed int64  `json:"peak_by_need,omitzero"`
	PeakAt     int64  `json:"peak_at"`
	Sums
	DarkS int64 `json:"dark_s"`

	Points    []Point    `json:"points"`
	Incidents []Incident `json:"incidents"`
	// MoreIncidents were left out, as the least grave.
	MoreIncidents int `json:"more_incidents"`
	Servers
}

// A Window is the part of the show that the charts cover. The zero value is all of it.
type Window struct{ From, To int64 }

// Report takes the servers that are listed now, whose figures are newer than their notes.
func (b *Book) Report(listed []fleet.Server, charts Window) Report {
	b.mu.Lock()
	loading, unsaved, shortened := !b.read, b.fileErr != nil, b.shortened
	b.mu.Unlock()
	r := reportOf(b.newest(maxRecords, func(*page) bool { return true }), listed, charts)
	r.Loading, r.Unsaved, r.EarlierUnknown = loading, unsaved, r.EarlierUnknown || shortened
	return r
}

func reportOf(records []Record, listed []fleet.Server, charts Window) (r Report) {
	line, notes := timeline(records), notesIn(records)
	shown, went := show(line), departures(notes, line)
	if len(shown) > 0 {
		r.From, r.To, r.OpenEnded = shown[0].from, shown[len(shown)-1].to, true
	}
	r.EarlierUnknown = len(line) > 0 && !line[0].FirstRun
	for i, s := range line {
		r.Sums.add(s.Sums, 1) // viewers tell of their last losses when the show is already off air
		r.OpenEnded = r.OpenEnded && s.from != r.To && !(s.Ended && s.from > r.To)
		if i > 0 && (s.from <= r.From || s.from > r.To) {
			r.UnknownOutsideS += s.from - line[i-1].to
		}
	}
	r.DarkS, r.UnknownS = r.dark(), r.To-r.From
	for _, s := range shown {
		if s.OnAir {
			r.OnAirS += s.Seconds
		}
		if s.counted() && !s.contested {
			r.UnknownS -= s.Seconds
		}
		if s.OnAir && s.People.all() > r.Peak.all() {
			r.Peak, r.PeakByNeed = s.People.apart()
			r.PeakAt = s.from
		}
	}
	r.Points, r.Servers = points(shown, charts), serversOf(notes, listed, went)
	r.Incidents, r.MoreIncidents = incidents(shown, went)
	return r
}
