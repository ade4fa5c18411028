package report

import (
	"fmt"
	"io"
)

// shownViolations is how many violations the summary spells out.
const shownViolations = 10

// WriteSummary writes the verdict and the main figures for a terminal.
func (r *Report) WriteSummary(w io.Writer) {
	fmt.Fprintf(w, "%s, seed %d (%s): %d violations\n", r.Scenario, r.Seed, r.Mode, r.ViolationCount)
	for _, f := range r.figures() {
		fmt.Fprintf(w, "  %-9s %s\n", f.Name, f.Value)
	}
	for _, note := range r.Notes {
		fmt.Fprintf(w, "  note      %s\n", note)
	}
	for _, v := range r.Violations[:min(len(r.Violations), shownViolations)] {
		fmt.Fprintf(w, "  VIOLATION %s\n", v)
	}
	for _, miss := range r.Missed {
		fmt.Fprintf(w, "  MISSED    %s\n", miss)
	}
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %.2f s, process %d: %s", v.Kind, v.AtS, v.Process, v.Evidence)
}

type figure struct{ Name, Value string }

func (r *Report) figures() []figure {
	var list []figure
	add := func(name, format string, args ...any) {
		list = append(list, figure{name, fmt.Sprintf(format, args...)})
	}
	if r.Overloaded {
		add("overload", "the machine could not keep up, so timings count for nothing")
	}
	add("viewers", "%d tried, %d at the peak, %d wrongly queued, %d never played; room used %.3f", r.ViewersTried, r.ViewersPeak, r.WronglyQueued, r.NeverPlayed, r.RoomUsed)
	add("lost", "%d of %d owed (%.2g), %d after admission, %d outside the faults' subtrees; worst 10 s %.2g; clean share %.5f",
		r.Lost, r.Owed, r.LostShare, r.LostAdmitted, r.LostOutside, r.LostShareWorst10s, r.CleanShare)
	if w := r.Wide; w.Owed != r.Owed {
		add("wide", "on lines that can carry the stream, %d of %d lost (%.2g), %d after admission; %d wrongly queued", w.Lost, w.Owed, w.LostShare, w.LostAdmitted, w.WronglyQueued)
	}
	if r.Dark != r.Lost {
		add("dark", "%d in neither picture (%.2g, and %.2g after a first picture); worst 10 s %.2g; first picture p50 %.2f s, p99 %.2f s; %.2f switches a minute watched",
			r.Dark, r.DarkShare, r.DarkAdmittedShare, r.DarkShareWorst10s, r.FirstPictureS.P50, r.FirstPictureS.P99, r.SwitchesPerViewerMin)
	}
	if r.DarkExcusedShare > 0 {
		add("excused", "%.2g of the seconds that an origin's outage excuses were never played", r.DarkExcusedShare)
	}
	if c := r.CopiesPerBuilding; c != nil {
		add("buildings", "%d, whose lines carried a mean of %.2f copies, and at most %.2f", c.Buildings, c.Mean, c.Max)
	}
	add("lag", "p50 %.3f s, p99 %.3f s, p99.9 %.3f s, max %.3f s", r.LagS.P50, r.LagS.P99, r.LagS.P999, r.LagS.Max)
	add("join", "p50 %.2f s, p99 %.2f s, max %.2f s; %.2f refusals a join", r.JoinS.P50, r.JoinS.P99, r.JoinS.Max, r.RefusalsPerJoin)
	add("tree", "depth mean %.2f (best %.2f), max %d; %.2f moves a departure, %.2f a minute watched",
		r.Depth.Mean, r.Depth.BestMean, r.Depth.Max, r.MovesPerDeparture, r.MovesPerViewerMin)
	add("traffic", "origin peak %.1f Mbps, control peak %.2f Mbps; overhead %.1f%%", r.OriginMbps.Peak, r.OriginMbps.ControlPeak, 100*r.Overhead)
	if p := r.Replay; p != nil {
		add("past", "%d watched it; first picture p50 %.2f s, p99 %.2f s; %.4f waiting, %.3f in full; %.4f lost their place",
			p.Viewers, p.StartS.P50, p.StartS.P99, p.StallShare, p.FullShare, p.LostPlaceShare)
	}
	rec := r.Recovery
	add("recovery", "%.1f s after the last fault; %d behind and %d waiting at the end; last slow join at %.0f s",
		rec.BackWithinS, rec.BehindAtEnd, rec.WaitingAtEnd, rec.LastSlowJoinS)
	if rec.UsualLagWithinS != nil {
		add("usual lag", "back %.1f s after the last fault", *rec.UsualLagWithinS)
	}
	if rec.LostPlaceShare != nil {
		add("reloads", "%.3f of the reloaded pages lost the full picture", *rec.LostPlaceShare)
	}
	if f := r.ExcusedFigures(); f.Excused > 0 {
		add("unheard", "%d of %d readings lacked people whom the origin had lost touch with: at most %d, and for %.1f s on end", f.Excused, f.Readings, f.MostExcused, f.ExcusedForS)
	}
	if r.MeteredRelayedMB > 0 {
		add("metered", "%.1f MB were relayed over mobile data", r.MeteredRelayedMB)
	}
	if r.OriginStrangers > 0 {
		add("strangers", "%d peers learnt the address of a hidden origin", r.OriginStrangers)
	}
	if r.CostlyEvictions > 0 {
		add("evicted", "%d lost a second when they had to give their place to an orphan", r.CostlyEvictions)
	}
	if r.RSSMB != nil {
		add("cost", "%.1f cores; a peer's memory p50 %.1f MB, max %.1f MB", r.CPUCores, r.RSSMB.P50, r.RSSMB.Max)
	}
	if a := r.Archive; a != nil {
		add("archive", "%d of %d items, %d unarchived, chunk p99 %.2f s; %d fetched, %d failed, p99 %.1f s; %.2f source copies; least copies %d",
			a.Archived, a.Items, a.Unarchived, a.ChunkArchivedS.P99, a.Fetched, a.FetchFailed, a.FetchS.P99, a.SourceCopies, a.LeastCopiesAtEnd)
	}
	return list
}

// WriteTimeline writes one row for each 10 s: sums of counts, the worst
// second's lag and traffic, and the crowd at the row's start.
func (r *Report) WriteTimeline(w io.Writer) {
	const step = 10
	fmt.Fprintln(w, "    at  running  playing     safe      owed    lost    dark  lag p50  lag p99  depth   best   moves  origin")
	for i := 0; i < len(r.Timeline); i += step {
		row := r.Timeline[i]
		for _, s := range r.Timeline[i+1 : min(i+step, len(r.Timeline))] {
			row.Owed += s.Owed
			row.Lost += s.Lost
			row.Dark += s.Dark
			row.Moves += s.Moves
			row.LagP50 = max(row.LagP50, s.LagP50)
			row.LagP99 = max(row.LagP99, s.LagP99)
			row.OriginMbps = max(row.OriginMbps, s.OriginMbps)
		}
		fmt.Fprintf(w, "%6d %8d %8d %8d %9d %7d %7d %8.2f %8.2f %6.2f %6.2f %7d %7.1f\n", row.AtS, row.Running, row.Playing,
			row.SafeSlots, row.Owed, row.Lost, row.Dark, row.LagP50, row.LagP99, row.Depth, row.BestDepth, row.Moves, row.OriginMbps)
	}
}

// WriteUpload writes the account of the upload, if the report has one.
func (r *Report) WriteUpload(w io.Writer) {
	if len(r.Upload) == 0 {
		return
	}
	var all UploadUse
	groups := map[string]float64{}
	for _, u := range r.Upload {
		groups[u.Group] += u.Share
		all.Mbps, all.Share = all.Mbps+u.Mbps, all.Share+u.Share
	}
	const row = "%-22s %-38s %10.1f %6.1f\n"
	fmt.Fprintf(w, "%-22s %-38s %10s %6s\n", "upload", "", "Mbps", "%")
	for i, u := range r.Upload {
		var group string
		if i == 0 || u.Group != r.Upload[i-1].Group {
			group = fmt.Sprintf("%s, %.1f%%", u.Group, 100*groups[u.Group])
		}
		fmt.Fprintf(w, row, group, u.Use, u.Mbps, 100*u.Share)
	}
	fmt.Fprintf(w, row, "in all", "", all.Mbps, 100*all.Share)
}

// WriteWorst lists the faults as played, and the viewers that fared worst.
func (r *Report) WriteWorst(w io.Writer) {
	for _, f := range r.Faults {
		fmt.Fprintf(w, "fault at %.1f s: %s, processes %v\n", f.AtS, f, f.Processes)
	}
	for _, l := range r.WorstLosses {
		fmt.Fprintf(w, "process %d (started at %.1f s) lost %d chunks, from %d s to %d s\n", l.Process, l.StartedS, l.Lost, l.FirstS, l.LastS)
	}
	for _, l := range r.WorstLags {
		fmt.Fprintf(w, "process %d played the chunk of %d s with a lag of %.2f s\n", l.Process, l.ChunkS, l.LagS)
	}
}

func (f Fault) String() string {
	if f.Undo {
		return fmt.Sprintf("end of %s %s", f.Do, f.Who)
	}
	return fmt.Sprintf("%s %s (%d hit, %d children, %d below them)", f.Do, f.Who, f.Victims, f.Children, f.Descendants)
}
