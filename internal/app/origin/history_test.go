package origin

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/datadir"
)

func timesOf(samples []sample) (times []int64) {
	for _, s := range samples {
		times = append(times, s.TimeMS)
	}
	return times
}

func TestHistoryKeepsTheLastHourInOrder(t *testing.T) {
	h := newHistory(nil, nil) // no disk is needed to add or to read
	const hour = historySeconds * 1000
	for _, step := range []struct {
		add  int64
		want []int64
	}{
		{1000, []int64{1000}},
		{9000, []int64{1000, 9000}},
		{5000, []int64{1000, 5000}}, // the clock was set back
		{hour + 2000, []int64{5000, hour + 2000}},
		{9 * hour, []int64{9 * hour}},
		{1000, []int64{1000}},
	} {
		if h.add(sample{TimeMS: step.add}); !slices.Equal(timesOf(h.after(0)), step.want) {
			t.Fatalf("after %d: %v, want %v", step.add, timesOf(h.after(0)), step.want)
		}
	}
}

func TestHistoryOutlastsARestartAndATornLine(t *testing.T) {
	dir, err := datadir.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	path := filepath.Join(dir.Path, historyFile)
	if err := os.WriteFile(path, []byte("{\"time_ms\":1000}\n\x00\x00\n{\"time_ms\":2000}\n{\"time_"), 0o600); err != nil {
		t.Fatal(err)
	}
	first := newHistory(dir, slog.Default())
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- first.run(ctx) }()
	for i, at := range []int64{8000, 9000} {
		first.add(sample{TimeMS: at, Viewers: 7})
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if text, _ := os.ReadFile(path); strings.Count(string(text), `"viewers":7`) == i+1 {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("the file holds %q", text)
			}
		}
	}
	stop()
	<-done

	second := newHistory(dir, slog.Default())
	second.add(sample{TimeMS: 20000})
	if err := second.load(); err != nil || !slices.Equal(timesOf(second.after(0)), []int64{1000, 2000, 8000, 9000, 20000}) {
		t.Errorf("after a restart: %v, %v", timesOf(second.after(0)), err)
	}
}
