package e2e

import (
	"bytes"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/app/daemon"
	originapp "umbra/internal/app/origin"
	"umbra/internal/base/unit"
	"umbra/internal/stream/media"
)

// originWithClock runs an origin inside the test's process, where its wall clock can be set ahead by so many nanoseconds.
func originWithClock(t *testing.T, data, listen string, ahead *atomic.Int64) *node {
	origin, _ := printingOriginWithClock(t, data, listen, ahead)
	return origin
}

// printingOriginWithClock also gives the first line each time that the origin prints it again.
func printingOriginWithClock(t *testing.T, data, listen string, ahead *atomic.Int64) (*node, <-chan daemon.Ready) {
	ready, done := make(chan daemon.Ready, 1), make(chan error, 1)
	options := daemon.Options{
		Data: data, Listen: listen, HTTP: anyPort, Log: slog.New(slog.DiscardHandler),
		Hooks: daemon.Hooks{ClockOffset: func() time.Duration { return time.Duration(ahead.Load()) }},
		Emit: func(event any) {
			if r, ok := event.(daemon.Ready); ok {
				ready <- r
			}
		},
	}
	go func() {
		done <- originapp.Run(t.Context(), originapp.Config{Options: options, RTMP: anyPort, SRT: originapp.Off, Upload: 20 * unit.Mbps, Rate: 2 * unit.Mbps})
	}()
	select {
	case err := <-done:
		t.Fatal(err)
		return nil, nil
	case r := <-ready:
		t.Cleanup(func() { <-done })
		return &node{process: &process{t: t}, Ready: r, data: data}, ready
	}
}

// markedShow starts a show on a clock that is an hour behind, and marks a contact in it. Storing zero sets that clock right.
func markedShow(t *testing.T) (origin *node, ahead *atomic.Int64) {
	ahead = new(atomic.Int64)
	ahead.Store(int64(-time.Hour))
	origin = originWithClock(t, t.TempDir(), anyPort, ahead)
	startKeepers(t, origin, 3)
	feed(t, origin, 'a')
	eventually(t, "the first chunk to be archived", func() bool { return origin.listsFirstChunk() })
	origin.control("mark", `{"name":"C2"}`, http.StatusNoContent)
	return origin, ahead
}

func (n *node) listsFirstChunk(span ...string) bool {
	listed, _ := umbra(n.t, append([]string{"archive", "ls", n.Link, "--stream"}, span...)...).Output()
	return bytes.Contains(listed, []byte("stream/1-"))
}

func TestTheArchivesDatesAndTheMarkersFollowAClockThatIsSet(t *testing.T) {
	t.Parallel()
	began := time.Now().Add(-time.Second).UTC().Format(time.RFC3339)
	origin, ahead := markedShow(t)
	ahead.Store(0)
	eventually(t, "the first chunk to have its true date", func() bool { return origin.listsFirstChunk("--from", began) })
	eventually(t, "the marker to be beside it", func() bool { return origin.listsFirstChunk("--at", "C2", "--within", "5m") })
}

// Connections outlast a pause of 5 s, so nothing tells the origin whether its earlier dates were right.
func TestReadersSayWhenASpanRestsOnUnsureDates(t *testing.T) {
	t.Parallel()
	origin, ahead := markedShow(t)
	setAt := time.Now().Add(time.Duration(ahead.Load())).UTC().Format(time.RFC3339)
	ahead.Add(int64(5 * time.Second))
	saysSo := func(command string, flags ...string) bool {
		said, err := umbra(t, append([]string{"archive", command, origin.Link, "--to", setAt}, flags...)...).CombinedOutput()
		return bytes.Contains(said, []byte("may pick the wrong seconds")) && (err == nil) == slices.Contains(flags, "--accept-doubt")
	}
	eventually(t, "ls to say so", func() bool { return saysSo("ls", "--stream") })
	eventually(t, "ls to accept it", func() bool { return saysSo("ls", "--stream", "--accept-doubt") })
	eventually(t, "get to say so", func() bool { return saysSo("get", "--stream", "--out", t.TempDir()) })
	eventually(t, "export to say so", func() bool { return saysSo("export", "--out", filepath.Join(t.TempDir(), "show.mp4")) })
}

// No chunk carries the correction then, so the show keeps its dates.
func TestMarkersStayWithTheirSecondsIfTheClockIsSetAfterTheShow(t *testing.T) {
	t.Parallel()
	origin, ahead := markedShow(t)
	origin.control("end", "", http.StatusNoContent)
	origin.waitState("ended")
	ahead.Store(0)
	time.Sleep(3 * time.Second) // the origin reads its clock once a second
	eventually(t, "the marker to be beside the show", func() bool { return origin.listsFirstChunk("--at", "C2", "--within", "5m") })
	eventually(t, "ls to say that the dates are unsure", func() bool {
		said, _ := umbra(t, "archive", "ls", origin.Link, "--stream", "--from", time.Now().Add(-30*time.Minute).UTC().Format(time.RFC3339)).CombinedOutput()
		return bytes.Contains(said, []byte("may pick the wrong seconds"))
	})
}

func TestSegmentNumbersRiseAcrossARestoreWithTheClockSetBack(t *testing.T) {
	t.Parallel()
	port := ownPort(t)
	origin := startOrigin(t, "--listen", port)
	played := arrivals(t, startViewer(t, origin.Link))
	newest := func() (count int, last media.Content) {
		for _, a := range played() {
			content, err := media.Parse(a.data)
			if err == nil {
				count, last = count+1, content
			}
		}
		return count, last
	}
	publish(t, origin.RTMPURL)
	eventually(t, "some chunks", func() bool {
		count, _ := newest()
		return count > 1
	})
	origin.kill()
	count, before := newest()
	var ahead atomic.Int64
	ahead.Store(int64(-time.Hour))
	publish(t, originWithClock(t, folderWithKeyOf(t, origin), port, &ahead).keepSecrets().RTMPURL)
	eventually(t, "the restored origin's counts to be above the old ones", func() bool {
		now, c := newest()
		return now > count+3 && c.Sequence > before.Sequence && c.Stretch > before.Stretch && c.Video[0].DTS > before.Video[0].DTS
	})
}
