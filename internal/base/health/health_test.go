package health

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"
)

func codes(s *Set) []string {
	var list []string
	for _, w := range s.List() {
		list = append(list, w.Code)
	}
	return list
}

func TestLogsOnlyChanges(t *testing.T) {
	var log bytes.Buffer
	s := NewSet(slog.New(slog.NewTextHandler(&log, nil)))
	for i := range 5 {
		s.RaiseIf(true, Warning{Code: "rate", Severity: Degraded, Text: fmt.Sprint(i, " Mbps")})
	}
	if got := s.List()[0].Text; got != "4 Mbps" {
		t.Errorf("text = %q, want the latest", got)
	}
	s.Raise(Warning{Code: "rate", Severity: Critical, Text: "9 Mbps"})
	s.RaiseIf(false, Warning{Code: "rate"})
	s.Clear("rate")
	if n := strings.Count(log.String(), "\n"); n != 3 {
		t.Errorf("want a line each for raised, worse and cleared, got:\n%s", &log)
	}
}

func TestOrderAndLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSet(slog.New(slog.DiscardHandler))
		began := time.Now()
		s.Raise(Warning{Code: "old", Severity: Notice})
		s.RaiseFor(Warning{Code: "event", Severity: Critical}, time.Minute)
		time.Sleep(40 * time.Second)
		s.Raise(Warning{Code: "new", Severity: Notice})
		s.RaiseFor(Warning{Code: "event", Severity: Critical}, time.Minute)
		time.Sleep(40 * time.Second)
		if got := codes(s); !slices.Equal(got, []string{"event", "old", "new"}) {
			t.Errorf("order = %v", got)
		}
		if since := s.List()[0].Since; !since.Equal(began) {
			t.Errorf("since = %v, want the first raising", since)
		}
		time.Sleep(20 * time.Second)
		if got := codes(s); !slices.Equal(got, []string{"old", "new"}) {
			t.Errorf("after the lapse = %v", got)
		}
	})
}

func TestBounds(t *testing.T) {
	s := NewSet(slog.New(slog.DiscardHandler))
	for i := range 3 * maxWarnings {
		s.Raise(Warning{Code: fmt.Sprint(i), Severity: Notice})
	}
	s.Raise(Warning{Code: "disk", Severity: Critical, Text: strings.Repeat("é", 5000)})
	list := s.List()
	if len(list) != maxWarnings || list[0].Code != "disk" {
		t.Fatalf("%d warnings, led by %q", len(list), list[0].Code)
	}
	if text := list[0].Text; len(text) > maxTextBytes || !utf8.ValidString(text) {
		t.Errorf("text of %d bytes, valid UTF-8: %v", len(text), utf8.ValidString(text))
	}
}

func TestAFlappingWarningDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		s := NewSet(slog.New(slog.NewTextHandler(&log, nil)))
		for second := range 3600 + 600 {
			s.RaiseIf(second%8 < 4 || second >= 3600, Warning{Code: "flap", Severity: Degraded, Text: "bad"})
			time.Sleep(time.Second)
		}
		lines := strings.Split(strings.TrimSpace(log.String()), "\n")
		if len(lines) > 20 || !strings.Contains(lines[len(lines)-1], "bad") {
			t.Errorf("want at most 20 lines, the last of them about the warning that is still active:\n%s", &log)
		}
	})
}
