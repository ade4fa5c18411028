// Package report holds and writes the results of a run of the lab or the simulator.
// docs/scenarios.md defines each key. Times are seconds from the first chunk.
package report

import (
	"encoding/json"
	"fmt"
	"io"
)

// Report holds a run's verdict and figures.
type Report struct {
	Version      int     `json:"version"`
	Scenario     string  `json:"scenario"`
	Seed         uint64  `json:"seed"`
	Mode         string  `json:"mode"` // "lab" or "sim"
	DurationS    float64 `json:"duration_s"`
	MeasureFromS float64 `json:"measure_from_s"`

	Violations     []Violation `json:"violations"`      // the earliest, if there are very many
	ViolationCount int         `json:"violation_count"` // all
	Missed         []string    `json:"missed"`          // the limits of the scenario's expect that were not met
	Overloaded     bool        `json:"overloaded"`
	Notes          []string    `json:"notes"`

	ViewersTried      int      `json:"viewers_tried"`
	ViewersPeak       int      `json:"viewers_peak"`
	NeverPlayed       int      `json:"never_played"`
	Takeovers         int      `json:"takeovers"` // by either of two origins
	Owed              int64    `json:"owed"`
	Lost              int64    `json:"lost"`
	LostShare         float64  `json:"lost_share"`
	LostShareWorst10s float64  `json:"lost_share_worst_10s"`
	CleanShare        float64  `json:"clean_share"`
	LostAdmitted      int64    `json:"lost_admitted"`
	LostAdmittedShare float64  `json:"lost_admitted_share"`
	LostOutside       int64    `json:"lost_outside"`     // of those, by viewers with no recent fault at or above them
	CostlyEvictions   int      `json:"costly_evictions"` // children that gave their place to an orphan, and lost a second
	LagS              Lag      `json:"lag_s"`
	JoinS             Wait     `json:"join_s"`
	WronglyQueued     int      `json:"wrongly_queued"`
	RoomUsed          float64  `json:"room_used"`
	Depth             Depth    `json:"depth"`
	MovesPerDeparture float64  `json:"moves_per_departure"`
	MovesPerViewerMin float64  `json:"moves_per_viewer_min"`
	RefusalsPerJoin   float64  `json:"refusals_per_join"`
	OriginMbps        Origin   `json:"origin_mbps"`
	Overhead          float64  `json:"overhead"`
	CPUCores          float64  `json:"cpu_cores,omitempty"`
	RSSMB             *Memory  `json:"rss_mb,omitempty"`
	Archive           *Archive `json:"archive,omitempty"`
	Recovery          Recovery `json:"recovery"`

	Dark                 int64   `json:"dark"` // owed, and played in time in neither picture
	DarkShare            float64 `json:"dark_share"`
	DarkAdmittedShare    float64 `json:"dark_admitted_share"` // of viewers that had played either picture
	DarkExcusedShare     float64 `json:"dark_excused_share"`  // never played, among the seconds that an origin's outage excuses
	DarkShareWorst10s    float64 `json:"dark_share_worst_10s"`
	FirstPictureS        Wait    `json:"first_picture_s"`
	SwitchesPerViewerMin float64 `json:"switches_per_viewer_min"`
	Wide                 Wide    `json:"wide"`
	CopiesPerBuilding    *Copies `json:"copies_per_building,omitempty"`

	MeteredRelayedMB float64 `json:"metered_relayed_mb"` // of either picture, by phones on mobile data
	OriginStrangers  int     `json:"origin_strangers"`   // peers other than relays that learnt a hidden origin's address
	PhoneParents     int     `json:"phone_parents"`      // phones that have fed a viewer
	// Replay is nil if nobody watched the past.
	Replay *Replay `json:"replay,omitempty"`

	// Figures says how true the origin's own counts were: watching, behind, queue and archived.
	Figures map[string]Figure `json:"figures,omitempty"`

	// Upload says where all the upload went. Only the simulator gives it, and only when asked.
	Upload []UploadUse `json:"upload,omitempty"`

	// UnarchivedChunks are the seconds of the source that Archive counts as unarchived.
	UnarchivedChunks []int `json:"unarchived_chunks,omitempty"`
	// Extra holds figures that only one mode has, by name.
	Extra map[string]any `json:"extra,omitempty"`

	Faults      []Fault      `json:"faults"`
	Phases      []Phase      `json:"phases"`
	WorstLosses []Loss       `json:"worst_losses"`
	WorstLags   []Late       `json:"worst_lags"`
	DepthUpload []UploadBand `json:"depth_by_upload"`
	Timeline    []Second     `json:"timeline"`
}

// Version is the report format's.
const Version = 1

// Violation is a broken promise. Process is 0 for the origin's first run and
// for a violation that belongs to no process.
type Violation struct {
	Kind     string  `json:"kind"`
	Process  int     `json:"process"`
	AtS      float64 `json:"at_s"`
	Evidence string  `json:"evidence"`
}

// Figure is the verdict on one of the origin's counts.
type Figure struct {
	Readings int     `json:"readings"`
	Wrong    int     `json:"wrong"`
	WorstBy  int     `json:"worst_by"` // beyond the limit
	Worst    Reading `json:"worst,omitzero"`
	// FirstExcess is the first wrong reading that was too high.
	FirstExcess Reading `json:"first_excess,omitzero"`
	// Excused readings were too low, by people whom the origin called unheard or unanswered.
	// MostExcused is the most that one lacked in that way, and ExcusedForS the longest series of them.
	Excused     int     `json:"excused,omitempty"`
	MostExcused int     `json:"most_excused,omitempty"`
	ExcusedForS float64 `json:"excused_for_s,omitempty"`
}

// ExcusedFigures returns the readings and the excuses of all the figures together.
func (r *Report) ExcusedFigures() (all Figure) {
	for _, f := range r.Figures {
		all.AddExcuses(f)
	}
	return all
}

// AddExcuses takes in the readings and the excuses of another figure.
func (f *Figure) AddExcuses(other Figure) {
	f.Readings, f.Excused = f.Readings+other.Readings, f.Excused+other.Excused
	f.MostExcused, f.ExcusedForS = max(f.MostExcused, other.MostExcused), max(f.ExcusedForS, other.ExcusedForS)
}

func (f Figure) String() string {
	w := f.Worst
	return fmt.Sprintf("%d of %d readings were wrong; at %.2f s the origin showed %d, when it had been %d to %d for 5 s", f.Wrong, f.Readings, w.AtS, w.Shown, w.Least, w.Most)
}

// Reading is what the origin showed, beside the range of true values in the 5 s before.
type Reading struct {
	AtS   float64 `json:"at_s"`
	Shown int     `json:"shown"` // -1 if it said that it did not know
	Least int     `json:"least"`
	Most  int     `json:"most"`
}

// Wide has some of the report's figures again, over the viewers whose line can download the stream for all who are on it.
type Wide struct {
	Owed              int64   `json:"owed"`
	Lost              int64   `json:"lost"`
	LostShare         float64 `json:"lost_share"`
	LostAdmitted      int64   `json:"lost_admitted"`
	LostAdmittedShare float64 `json:"lost_admitted_share"`
	WronglyQueued     int     `json:"wrongly_queued"`
}

// UploadUse is a part of the upload of all the lines on which something ran, as a mean over the measured seconds.
type UploadUse struct {
	Group string  `json:"group"`
	Use   string  `json:"use"`
	Mbps  float64 `json:"mbps"`
	Share float64 `json:"share"`
}

// Replay says how those fared who watched the past.
type Replay struct {
	Viewers        int     `json:"viewers"`
	StartS         Delay   `json:"start_s"`
	StallShare     float64 `json:"stall_share"`
	FullShare      float64 `json:"full_share"`
	LostPlaceShare float64 `json:"lost_place_share"`
}

// Copies says how many times the stream came down the lines that ten or more viewers share.
type Copies struct {
	Buildings int     `json:"buildings"`
	Mean      float64 `json:"mean"`
	Max       float64 `json:"max"`
}

// Lag is over owed chunks that were played.
type Lag struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Wait is how long joiners or fetch clients took.
type Wait struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Depth compares the tree with the best one of the same peers.
type Depth struct {
	Mean     float64 `json:"mean"`
	Max      int     `json:"max"`
	BestMean float64 `json:"best_mean"`
	OverBest float64 `json:"over_best"`
	// OverBestGrowth compares the last 10 minutes with minutes 5 to 15. A run
	// of under 25 minutes has none.
	OverBestGrowth *float64 `json:"over_best_growth,omitempty"`
}

// Origin is the origin's uplink in its busiest second.
type Origin struct {
	Peak        float64 `json:"peak"`
	ControlPeak float64 `json:"control_peak"`
}

// Memory is one peer's resident memory.
type Memory struct {
	P50 float64 `json:"p50"`
	Max float64 `json:"max"`
}

// Archive counts items: stream chunks and raw frames.
type Archive struct {
	Items            int     `json:"items"`
	Archived         int     `json:"archived"`
	Unarchived       int     `json:"unarchived"`
	Fetched          int     `json:"fetched"`
	FetchFailed      int     `json:"fetch_failed"`
	FetchS           Wait    `json:"fetch_s"`
	ChunkArchivedS   Delay   `json:"chunk_archived_s"`
	SourceCopies     float64 `json:"source_copies"`
	LeastCopiesAtEnd int     `json:"least_copies_at_end"`
	// LastLateS is when a chunk that had waited for over 10 s was last archived.
	LastLateS   float64 `json:"last_late_s,omitempty"`
	RoomAtEndMB float64 `json:"room_at_end_mb,omitempty"` // on each of three hosts
}

// Delay is how long something took, such as from a chunk's last byte to its being called archived.
type Delay struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// Recovery says how the crowd stood once the faults had stopped.
type Recovery struct {
	RunsAtEnd  int     `json:"runs_at_end"`  // that viewers were on, 8 s before the end
	LastFaultS float64 `json:"last_fault_s"` // the last fault or undoing
	// BackWithinS is how long after that the last honest, admitted viewer with
	// a path to the origin was over 8 s from live.
	BackWithinS    float64 `json:"back_within_s"`
	Slowest        int     `json:"slowest_process"`
	BehindAtEnd    int     `json:"behind_at_end"`
	WaitingAtEnd   int     `json:"waiting_at_end"` // running for over 8 s, and never played
	LastFirstPlayS float64 `json:"last_first_play_s"`
	// LastSlowJoinS is when the last viewer that waited over 8 s first played.
	// Unlike LastFirstPlayS it is blind to the replacements that churn keeps sending.
	LastSlowJoinS float64 `json:"last_slow_join_s"`
	// UsualLagWithinS is how long after LastFaultS the median lag was back to stay. It is nil
	// if that never happened, or if nobody played before the first fault.
	UsualLagWithinS *float64 `json:"usual_lag_within_s,omitempty"`
	// LostPlaceShare is over the pages that had the full picture and were reloaded, and nil if there were none.
	LostPlaceShare *float64 `json:"lost_place_share,omitempty"`
	// SlowestJoiner is a process that still waited at the end, or else the one of LastSlowJoinS.
	SlowestJoiner int `json:"-"`
}

// Fault is a fault as it was played, or its undoing.
type Fault struct {
	AtS         float64 `json:"at_s"`
	Do          string  `json:"do"`
	Who         string  `json:"who"`
	Undo        bool    `json:"undo,omitempty"`
	Victims     int     `json:"victims"`
	Processes   []int   `json:"processes,omitempty"` // the first few
	Children    int     `json:"children"`            // of the victims
	Descendants int     `json:"descendants,omitempty"`
	// DescendantShare is Descendants over the report's ViewersPeak.
	DescendantShare float64 `json:"descendant_share"`
}

// Loss is one viewer's lost chunks.
type Loss struct {
	Process  int     `json:"process"`
	Lost     int     `json:"lost"`
	FirstS   int     `json:"first_s"`
	LastS    int     `json:"last_s"`
	StartedS float64 `json:"started_s"`
}

// Late is one viewer's latest chunk.
type Late struct {
	Process int     `json:"process"`
	ChunkS  int     `json:"chunk_s"`
	LagS    float64 `json:"lag_s"`
}

// UploadBand counts the viewers with FromMbps or more of upload (and less than
// the next band's) at each depth, when the tree was largest. Viewers[0] is depth 1.
type UploadBand struct {
	FromMbps float64 `json:"from_mbps"`
	Viewers  []int   `json:"viewers"`
}

// Second is the chunk that began at AtS, and the crowd at that moment.
type Second struct {
	AtS        int     `json:"at_s"`
	Running    int     `json:"running"`
	Playing    int     `json:"playing"`
	SafeSlots  int     `json:"safe_slots"`
	Owed       int64   `json:"owed"`
	Lost       int64   `json:"lost"`
	Dark       int64   `json:"dark"`
	LagP50     float64 `json:"lag_p50"`
	LagP99     float64 `json:"lag_p99"`
	Depth      float64 `json:"depth"`
	BestDepth  float64 `json:"best_depth"`
	Moves      int     `json:"moves"`
	OriginMbps float64 `json:"origin_mbps"`
}

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(w io.Writer) error {
	enc := json.NewEncoder(w)
	enc.SetIndent("", " ")
	return enc.Encode(r)
}
