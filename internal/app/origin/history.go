package origin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/disk"
	"umbra/internal/base/wait"
	"umbra/internal/stream/playout"
)

const (
	// historyFile has one sample a line, as JSON. Lines that do not parse are skipped.
	historyFile     = datadir.HistoryFile
	historySeconds  = 3600
	maxHistoryBytes = 4 << 20
	// After a failed read or write, the disk is left alone for retryHistory.
	retryHistory = 10 * time.Second
)

// sample is one second of GET /history.
type sample struct {
	TimeMS    int64   `json:"time_ms"`
	Viewers   int     `json:"viewers"`
	Spare     int     `json:"spare"`
	Queue     int     `json:"queue"`
	Behind    int     `json:"behind"`
	MeanLagS  float64 `json:"mean_lag_s"`
	MaxLagS   float64 `json:"max_lag_s"`
	MeanDepth float64 `json:"mean_depth"`
	MaxDepth  uint8   `json:"max_depth"`
	LostShare float64 `json:"lost_share"`
	Small     int     `json:"small"`
	// SmallShare is the part of LostShare that was played in the small picture.
	SmallShare float64 `json:"small_share"`
	// NoSource says that the origin had no picture to send, so that Viewers and Small only had a place.
	NoSource bool `json:"no_source,omitzero"`
}

func sampleOf(s httpapi.Status) sample {
	o, t := s.Origin, s.Subtree
	return sample{s.OriginTimeMS, o.Watching, o.Spare, o.Queue, o.Behind, o.MeanLagS, o.MaxLagS, t.MeanDepth, t.MaxDepth, o.LostShare, o.Small, o.LostShare - o.DarkShare, s.State != playout.Live}
}

// history is the last hour, for the console's charts. It is served from memory.
// A copy is written in the background, so that it outlasts a restart.
type history struct {
	dir   *datadir.Dir
	log   *slog.Logger
	added chan struct{} // holds a value while samples wait to be written

	mu      sync.Mutex
	samples []sample // oldest first
}

func newHistory(dir *datadir.Dir, log *slog.Logger) *history {
	return &history{dir: dir, log: log, added: make(chan struct{}, 1)}
}

// add never waits for the disk.
func (h *history) add(s sample) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.samples = appendSample(h.samples, s)
	select {
	case h.added <- struct{}{}:
	default:
	}
}

// appendSample keeps the hour before s. It also drops samples later than s, which exist if the clock was set back.
func appendSample(samples []sample, s sample) []sample {
	return append(samples[firstAfter(samples, s.TimeMS-historySeconds*1000):firstAfter(samples, s.TimeMS-1)], s)
}

func firstAfter(samples []sample, timeMS int64) int {
	i, found := slices.BinarySearchFunc(samples, timeMS, func(s sample, t int64) int { return cmp.Compare(s.TimeMS, t) })
	if found {
		i++
	}
	return i
}

func (h *history) after(timeMS int64) []sample {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]sample{}, h.samples[firstAfter(h.samples, timeMS):]...)
}

func (h *history) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	after, err := strconv.ParseInt(cmp.Or(r.FormValue("after"), "0"), 10, 64)
	if err != nil {
		http.Error(w, "after must be a time in Unix milliseconds", http.StatusBadRequest)
		return
	}
	httpapi.WriteJSON(w, h.after(after))
}

// run reads the file and then keeps it up to date.
func (h *history) run(ctx context.Context) error { return onDisk(h.keep)(ctx) }

func (h *history) keep(ctx context.Context) {
	for h.failed(h.load()) && wait.For(ctx, retryHistory) {
	}
	for ctx.Err() == nil && h.failed(h.write(ctx)) && wait.For(ctx, retryHistory) {
	}
}

func (h *history) failed(err error) bool {
	if err != nil {
		h.log.Debug("the charts' history is only in memory", "err", err)
	}
	return err != nil
}

// load puts the file's samples before those of this run.
func (h *history) load() error {
	text, err := disk.ReadFile(disk.Dir(h.dir.Path), historyFile, maxHistoryBytes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var samples []sample
	for line := range bytes.Lines(text) {
		if s := (sample{}); json.Unmarshal(line, &s) == nil && s.TimeMS > 0 {
			samples = appendSample(samples, s)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.samples {
		samples = appendSample(samples, s)
	}
	h.samples = samples
	return nil
}

// write appends each new sample, until ctx ends or a write fails. At first, and then
// once an hour, it replaces the file, which drops old samples and any torn line.
func (h *history) write(ctx context.Context) error {
	var newest int64
	for writes := 0; ; writes++ {
		select {
		case <-ctx.Done():
			return nil
		case <-h.added:
		}
		if err := h.dir.Check(); err != nil {
			return err
		}
		store := h.appendFile
		if writes%historySeconds == 0 {
			store, newest = h.replaceFile, 0
		}
		var lines bytes.Buffer
		for _, s := range h.after(newest) {
			if err := json.NewEncoder(&lines).Encode(s); err != nil {
				return err
			}
			newest = s.TimeMS
		}
		if err := store(lines.Bytes()); err != nil {
			return err
		}
	}
}

func (h *history) replaceFile(lines []byte) error {
	return disk.WriteFile(disk.Dir(h.dir.Path), historyFile, lines)
}

func (h *history) appendFile(lines []byte) error {
	file, err := os.OpenFile(filepath.Join(h.dir.Path, historyFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}
