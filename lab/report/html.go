package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// WriteHTML writes the report as one page that needs no script and no other file.
func (r *Report) WriteHTML(w io.Writer) error {
	type of = func(Second) float64
	return page.Execute(w, map[string]any{
		"Report":     r,
		"Figures":    r.figures(),
		"Violations": r.Violations[:min(len(r.Violations), 10*shownViolations)],
		"Depths":     r.depthGrid(),
		"Charts": []chart{
			r.chart("Viewers", map[string]of{
				"playing":    func(s Second) float64 { return float64(s.Playing) },
				"running":    func(s Second) float64 { return float64(s.Running) },
				"safe slots": func(s Second) float64 { return float64(s.SafeSlots) },
			}),
			r.chart("Lag of each second's chunk, s", map[string]of{
				"p50": func(s Second) float64 { return orNone(s.LagP50) },
				"p99": func(s Second) float64 { return orNone(s.LagP99) },
			}),
			r.chart("Viewers that lost the chunk", map[string]of{"lost": func(s Second) float64 { return float64(s.Lost) }}),
			r.chart("Mean depth", map[string]of{
				"as built":      func(s Second) float64 { return orNone(s.Depth) },
				"best possible": func(s Second) float64 { return orNone(s.BestDepth) },
			}),
			r.chart("Changes of parent, a second", map[string]of{"moves": func(s Second) float64 { return float64(s.Moves) }}),
			r.chart("The origin's uplink, Mbps", map[string]of{"all traffic": func(s Second) float64 { return s.OriginMbps }}),
		},
	})
}

// orNone breaks a line where a second has no figure.
func orNone(v float64) float64 {
	if v == 0 {
		return math.NaN()
	}
	return v
}

// The plot's size in the units of the page's SVG.
const plotWidth, plotHeight = 480, 150

type chart struct {
	Title          string
	Lines          []line
	XTicks, YTicks []mark
	Faults         []mark
	Unmeasured     float64 // the width before measure_from_s
}

type line struct{ Name, Path string }

type mark struct {
	At    float64
	Label string
}

func (r *Report) chart(title string, series map[string]func(Second) float64) chart {
	x := func(seconds float64) float64 { return math.Round(10*plotWidth*seconds/r.DurationS) / 10 }
	c := chart{Title: title, Unmeasured: x(r.MeasureFromS)}
	top := 1.0
	for name, value := range series {
		c.Lines = append(c.Lines, line{Name: name})
		for _, s := range r.Timeline {
			if v := value(s); v > top {
				top = v
			}
		}
	}
	slices.SortFunc(c.Lines, func(a, b line) int { return strings.Compare(a.Name, b.Name) })
	step := roundStep(top / 4)
	top = step * math.Ceil(top/step)
	y := func(v float64) float64 { return plotHeight * (1 - v/top) }
	for v := 0.0; v < top+step/2; v += step {
		c.YTicks = append(c.YTicks, mark{y(v), fmt.Sprintf("%.7g", v)})
	}
	for t := 0.0; t <= r.DurationS; t += roundStep(r.DurationS / 8) {
		c.XTicks = append(c.XTicks, mark{x(t), fmt.Sprintf("%.7g s", t)})
	}
	for _, f := range r.Faults {
		if !f.Undo {
			c.Faults = append(c.Faults, mark{x(f.AtS), fmt.Sprintf("%.0f s: %s", f.AtS, f)})
		}
	}
	for i := range c.Lines {
		var path strings.Builder
		pen := 'M'
		for _, s := range r.Timeline {
			if v := series[c.Lines[i].Name](s); math.IsNaN(v) {
				pen = 'M'
			} else {
				fmt.Fprintf(&path, "%c%g %.1f", pen, x(float64(s.AtS)), y(v))
				pen = 'L'
			}
		}
		c.Lines[i].Path = path.String()
	}
	return c
}

// roundStep is the least of 1, 2 or 5 times a power of ten that reaches least.
func roundStep(least float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(least)))
	for _, times := range []float64{1, 2, 5} {
		if times*power >= least {
			return times * power
		}
	}
	return 10 * power
}

// grid has a row for each depth and a column for each band of upload.
type grid struct {
	Bands []string
	Rows  []gridRow
}

type gridRow struct {
	Depth int
	Cells []gridCell
}

type gridCell struct {
	Viewers int
	Percent int // of the depth's viewers
}

func (r *Report) depthGrid() grid {
	var g grid
	for i, band := range r.DepthUpload {
		label := fmt.Sprintf("%g+", band.FromMbps)
		if i+1 < len(r.DepthUpload) {
			label = fmt.Sprintf("%g to %g", band.FromMbps, r.DepthUpload[i+1].FromMbps)
		}
		g.Bands = append(g.Bands, label)
		for depth, viewers := range band.Viewers {
			if depth == len(g.Rows) {
				g.Rows = append(g.Rows, gridRow{depth + 1, make([]gridCell, len(r.DepthUpload))})
			}
			g.Rows[depth].Cells[i].Viewers = viewers
		}
	}
	for _, row := range g.Rows {
		total := 0
		for _, cell := range row.Cells {
			total += cell.Viewers
		}
		for i := range row.Cells {
			row.Cells[i].Percent = 100 * row.Cells[i].Viewers / max(total, 1)
		}
	}
	return g
}
