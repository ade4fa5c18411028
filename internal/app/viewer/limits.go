package viewer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/bounded"
	"umbra/internal/base/health"
	"umbra/internal/base/quantity"
	"umbra/internal/base/wait"
	"umbra/internal/stream/playout"
)

// This file holds a volunteer's traffic to the owner's limits: it counts each month's bytes,
// and takes a keeper off the live stream while it is not needed there.

const (
	trafficFile = "traffic.json"
	leastCap    = 10e6
	// The limits are checked this often, so a cap is passed by at most that much traffic.
	checkEvery = 100 * time.Millisecond
	// The count is written whenever it has grown by saveStep bytes, which is the most that a crash forgets.
	saveStep = 1e6
	// A keeper leaves the stream at streamShare of its cap, and takes no new copies from copyShare on.
	// The rest is for serving what it has.
	streamShare, copyShare = 0.5, 0.9
)

// ParseMonthlyCap reads a cap on traffic. Nothing, or "none", is no cap and gives zero.
func ParseMonthlyCap(text string) (int64, error) {
	if text = strings.TrimSpace(text); text == "" || strings.EqualFold(text, "none") {
		return 0, nil
	}
	size, err := quantity.Size(text)
	if err == nil && size < leastCap {
		return 0, errors.New(`a monthly cap is at least 10MB, or "none"`)
	}
	return size, err
}

// monthCount is the bytes sent and received since a calendar month began, in UTC.
type monthCount struct {
	Month string `json:"month"` // such as 2027-08
	Bytes int64  `json:"bytes"`
	// From is when the clock first showed the month, in Unix seconds. It is zero if an earlier umbra began the count.
	From int64 `json:"from,omitzero"`
}

// monthlyTraffic is the count of the month that the clock shows. Those of the last
// few that it has shown go on running, in case the clock was wrong and returns to one.
type monthlyTraffic struct {
	monthCount
	Left []monthCount `json:"left,omitempty"`
	// Uncertain says that the count may include another month's bytes, since the clock has been wrong, or that part of it was lost.
	Uncertain bool `json:"uncertain,omitzero"`
}

const (
	// earliestMonth is before any umbra ran. An earlier date comes from a clock that has not been set yet.
	earliestMonth = "2026-01"
	maxMonthsLeft = 4
)

// add counts bytes. Only a later month starts anew, and only if the clock has not shown it yet, or has shown only a later part.
// The clock was then ahead, and nothing of that count belongs to this month.
func (m *monthlyTraffic) add(now time.Time, bytes int64) {
	if month := now.UTC().Format("2006-01"); month >= earliestMonth && month != m.Month {
		m.turnTo(month, now.Unix())
	}
	m.Bytes = max(m.Bytes, 0) + bytes
	for i := range m.Left {
		m.Left[i].Bytes += bytes
	}
}

func (m *monthlyTraffic) turnTo(month string, now int64) {
	last := m.monthCount
	if m.Month, m.From = month, now; last.Month == "" {
		return
	}
	if i := slices.IndexFunc(m.Left, func(left monthCount) bool { return left.Month == month }); i >= 0 {
		if m.monthCount = m.Left[i]; month > last.Month && now < m.From {
			m.Bytes, m.From = 0, now
		}
		m.Left = slices.Delete(m.Left, i, i+1)
	} else if month > last.Month {
		m.Bytes = 0
	}
	m.Uncertain = m.Bytes > 0
	m.Left = bounded.Push(m.Left, last, maxMonthsLeft)
}

// limitsFor says what the owner's choices allow, after so many bytes this month.
func limitsFor(c choices, used int64) (l archive.Limits) {
	over := func(share float64) bool { return c.MonthlyCap > 0 && float64(used) >= share*float64(c.MonthlyCap) }
	switch {
	case over(streamShare):
		l.Stream = archive.StreamForbidden
	case c.MaxUpload != 0 && c.MaxUpload < archive.NarrowUpload:
		l.Stream = archive.StreamForQuorum
	}
	l.NoNewCopies, l.Off = over(copyShare), over(1)
	return l
}

// streamUse decides whether a keeper that nobody watches on is in the tree.
type streamUse struct {
	usefulAt time.Time // when it last relayed, or the stream last cost it nothing
}

// rests reports whether the keeper should be out of the tree. needed is the archive's word.
func (u *streamUse) rests(now time.Time, s peer.Status, limit archive.StreamLimit, needed bool) bool {
	if needed {
		return false
	}
	if limit != archive.StreamAllowed || s.State == peer.Resting {
		return true
	}
	if u.usefulAt.IsZero() || len(s.Children) > 0 || s.State != playout.Live && s.State != playout.Behind {
		u.usefulAt = now
	}
	return now.Sub(u.usefulAt) > archive.IdleTime
}

// limiter is used by one task, except for its atomic fields.
type limiter struct {
	*viewer
	used      atomic.Int64 // this month
	uncertain atomic.Bool  // as in traffic
	reset     atomic.Bool  // the owner wants the count to start at zero
	traffic   monthlyTraffic
	counted   int64 // of the peer's traffic
	stream    streamUse
	looked    time.Time // at the tree
	limits    archive.Limits
}

// startLimits must come before the peer's first turn, so that a peer which is to rest never takes the stream.
func (v *viewer) startLimits() error {
	l := &limiter{viewer: v}
	mark, err := v.Dir.Mark(trafficFile, &l.traffic)
	if err != nil {
		return err
	}
	saved := l.traffic
	if errors.Is(v.Dir.Load(trafficFile, new(monthlyTraffic)), datadir.ErrDamaged) {
		l.traffic.Uncertain = true
	}
	v.limiter = l
	l.check(time.Now())
	v.Go(func(ctx context.Context) error {
		defer mark.Close()
		for running := true; running; {
			pause := checkEvery
			if v.settings.read().MonthlyCap == 0 && !v.cfg.Headless {
				pause = time.Second // each timer also wakes the runtime's monitor, which cost a viewer a tenth of its processor time
			}
			running = wait.For(ctx, pause)
			l.check(time.Now())
			chosen := v.settings.read()
			due := !running || l.traffic.Month != saved.Month || l.traffic.Bytes-saved.Bytes >= saveStep
			corrected := l.traffic.Uncertain != saved.Uncertain || l.traffic.Bytes < saved.Bytes
			if (corrected || due && (chosen.MonthlyCap > 0 || chosen.Keep > 0)) && mark.Set(l.traffic) == nil {
				saved = l.traffic
			}
		}
		return nil
	})
	return nil
}

func (l *limiter) check(now time.Time) {
	total, chosen := l.Peer.Traffic(), l.settings.read()
	l.traffic.add(now, total-l.counted)
	l.counted = total
	if l.reset.Load() {
		l.traffic.Bytes, l.traffic.Uncertain = 0, false
		l.reset.Store(false)
	}
	l.used.Store(l.traffic.Bytes)
	l.uncertain.Store(l.traffic.Uncertain)

	limits := limitsFor(chosen, l.traffic.Bytes)
	if limits.Resting = l.limits.Resting; limits == l.limits && now.Sub(l.looked) < time.Second && !l.looked.IsZero() {
		return
	}
	l.keeper.SetLimits(limits)
	switch {
	case !l.cfg.Headless: // its owner is watching, so only its relaying stops
		if limits.Off != l.limits.Off {
			l.applyUploadLimit(limits.Off)
		}
	case l.cfg.Relay:
		limits.Resting = limits.Off
		l.Peer.Rest(limits.Resting)
	default:
		limits.Resting = limits.Stream == archive.StreamForbidden || l.stream.rests(now, l.status(limits), limits.Stream, l.keeper.NeedsStream())
		l.Peer.Rest(limits.Resting)
	}
	l.keeper.SetLimits(limits)
	l.limits, l.looked = limits, now
	l.warn(chosen)
}

// status spares a keeper that starts at rest the turn in which it would begin to join.
func (l *limiter) status(limits archive.Limits) peer.Status {
	if limits.Stream != archive.StreamAllowed {
		return peer.Status{}
	}
	return l.Peer.Status()
}

func (l *limiter) warn(chosen choices) {
	stopped := "umbra sends and fetches nothing more until the month ends, in UTC."
	if !l.cfg.Headless {
		stopped = "umbra relays and keeps nothing more until the month ends, in UTC. Watching still uses about 1 GB an hour."
	}
	l.Health.RaiseIf(l.limits.Off, health.Warning{
		Code: "monthly-cap", Severity: health.Degraded,
		Text:   fmt.Sprintf("This month's %.4g GB of traffic are used up. %s", float64(chosen.MonthlyCap)/1e9, stopped),
		Advice: "To go on sooner, raise the cap on this page or with --monthly-cap.",
	})
	l.Health.RaiseIf(l.limits.Off && chosen.Retiring, health.Warning{
		Code: "retiring-paused", Severity: health.Degraded,
		Text:   "Nothing can be handed over until the month ends, so this keeper has not retired yet.",
		Advice: "Keep its data folder. To retire now, raise the cap.",
	})
}

// applyUploadLimit gives the peer the owner's limit, or the least for a viewer that is over its cap.
func (v *viewer) applyUploadLimit(capped bool) {
	limit := v.settings.read().MaxUpload
	if capped && !v.cfg.Headless {
		limit = leastUpload
	}
	v.Peer.SetMaxUpload(limit)
}

func (v *viewer) setMonthlyCap(body struct{ Size *string }) error {
	if body.Size == nil {
		return errors.New(`send {"size":"500GB"}, or {"size":"none"} for no cap`)
	}
	size, err := ParseMonthlyCap(*body.Size)
	if err != nil {
		return err
	}
	return v.change(monthlyCap(size), func() {})
}

func (v *viewer) resetTraffic(struct{}) error {
	v.limiter.reset.Store(true)
	return nil
}

func (v *viewer) trafficStatus() *httpapi.Traffic {
	return &httpapi.Traffic{MonthBytes: v.limiter.used.Load(), MonthlyCapBytes: v.settings.read().MonthlyCap, Uncertain: v.limiter.uncertain.Load()}
}
