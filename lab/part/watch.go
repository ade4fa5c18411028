//go:build linux

package part

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/fleet"
	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/scenario"
)

const (
	statusEvery = time.Second
	retryAfter  = 100 * time.Millisecond
	// maxChunk is over the largest chunk that any scenario's source makes.
	maxChunk = 32 << 20
)

// eachLine calls do with each line of a program's output, to its end.
func eachLine(output io.Reader, do func(line []byte)) {
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, maxAnswer)
	for lines.Scan() {
		do(lines.Bytes())
	}
	io.Copy(io.Discard, output) // after a line too long, the program must not block
}

// readEvents follows the process's standard output, and starts its watchers
// when it is ready.
func (pr *process) readEvents(stdout io.Reader, watchers *sync.WaitGroup) {
	p := pr.part
	eachLine(stdout, func(line []byte) {
		var e struct {
			Event, HTTP, Link, Token string
			Archived
		}
		if err := json.Unmarshal(line, &e); err != nil {
			p.remark("process %d printed a line that is not JSON: %.80q", pr.ID, line)
			return
		}
		switch {
		case e.Event == "archived" && pr.IsOrigin():
			e.At = p.now()
			p.note(e.Archived)
		case e.Event == "ready" && pr.api.Load() == nil:
			a := newAPI(pr.net, e.HTTP, e.Token)
			pr.api.Store(a)
			watchers.Go(func() { pr.pollStatus(a) })
			if pr.IsOrigin() {
				if !pr.Backup {
					key, err := os.ReadFile(filepath.Join(pr.disk.dir, keyFile))
					p.failIf(err)
					parsed, err := datadir.ReadKey(pr.disk.dir, datadir.OriginKey)
					p.failIf(err)
					p.note(OriginUp{e.Link, key, fleet.PassOf(parsed.Seed, e.Token).String()})
				}
				watchers.Go(func() { pr.feed(a) })
			} else {
				watchers.Go(func() { pr.watchPlayed(a) })
				if p.setup.Past && pr.Kind != scenario.Relay {
					watchers.Go(func() { pr.tell(a, http.MethodGet, "/past/played", nil) }) // it then keeps what it plays
				}
			}
		}
	})
}

// watchPlayed reads /played, which must last as long as the process. Reading
// it anew would hide what was played meanwhile, so a break is left to show as
// the loss that a player would suffer.
func (pr *process) watchPlayed(a *api) {
	p := pr.part
	played, err := a.open(pr.ctx, http.MethodGet, "/played?pictures=all", nil)
	if err == nil {
		err = pr.readPlayed(played)
		played.Close()
	}
	if !pr.stopped.Load() && p.sleepUntil(pr.ctx, p.now()+time.Second) {
		p.remark("/played of process %d broke off: %v", pr.ID, err)
	}
}

func (pr *process) readPlayed(played io.Reader) error {
	p := pr.part
	records := record.NewReader(played)
	var buf []byte
	for {
		r, err := records.Next()
		if err != nil {
			return err
		}
		o := check.Observation{Proc: pr.ID, At: p.now(), Picture: r.Picture}
		switch r.Event {
		case record.State:
			o.Kind, o.State = check.SawState, r.State
		case record.Gap:
			o.Kind, o.Seq, o.To = check.SawGap, r.From, r.To
		case record.Chunk:
			o.Kind, o.Seq, o.Size, o.Index = check.SawChunk, r.Seq, r.Size, check.NotSource
			if r.Size > maxChunk {
				break
			}
			buf = slices.Grow(buf[:0], r.Size)[:r.Size]
			if _, err := io.ReadFull(records, buf); err != nil {
				return err
			}
			o.At = p.now()
			o.Index = p.sourceOf(r.Picture).Identify(buf)
		}
		p.note(o)
	}
}

func (p *Part) sourceOf(picture chunk.Picture) *director.Source {
	if picture == chunk.Small {
		return p.small
	}
	return p.source
}

// pollStatus reads /status each second, and passes on changes of traits and pledge.
func (pr *process) pollStatus(a *api) {
	defer a.client.CloseIdleConnections()
	tick := time.NewTicker(statusEvery)
	defer tick.Stop()
	for {
		if !pr.paused.Load() && !pr.stopped.Load() {
			pr.readStatus(a)
		}
		select {
		case <-tick.C:
		case t := <-pr.traits:
			pr.tell(a, http.MethodPost, "/lab", switchesOf(t))
		case size := <-pr.pledges:
			if size == 0 {
				pr.tell(a, http.MethodPost, "/control/retire", []byte("{}"))
			} else {
				pr.tell(a, http.MethodPost, "/control/keep", fmt.Appendf(nil, `{"size":%q}`, sizeOf(size)))
			}
		case <-pr.ctx.Done():
			return
		}
	}
}

func (pr *process) readStatus(a *api) {
	var s struct {
		Peer, Parent string
		AlsoFrom     []string `json:"also_from"`
		UploadMbps   float64  `json:"upload_mbps"`
		Counters     Counters
		SmallParent  string `json:"small_parent"`
		Past         struct{ Parent string }
		Slots        int
		Relaying     *struct {
			WhyNot     string `json:"why_not"`
			MostCopies int    `json:"most_copies"`
		}
		Archive struct {
			Link        string
			PushedBytes int64 `json:"pushed_bytes"`
		}
	}
	text, err := a.ask(pr.ctx, http.MethodGet, "/status", nil)
	if err != nil {
		return // it is frozen or dying, and the next poll tells
	}
	if err := json.Unmarshal(text, &s); err != nil {
		pr.part.failIf(errors.Join(errors.New("cannot read /status"), err))
		return
	}
	status := Status{Proc: pr.ID, At: pr.part.now(), Name: s.Peer, Parent: s.Parent, SmallParent: s.SmallParent, PastParent: s.Past.Parent, AlsoFrom: s.AlsoFrom, UploadMbps: s.UploadMbps, Counters: s.Counters}
	if r := s.Relaying; r != nil && r.WhyNot != "" {
		status.Relaying = "does not relay: " + r.WhyNot
	} else if r != nil {
		status.Relaying = fmt.Sprintf("has %d slots, and time for %d copies", s.Slots, r.MostCopies)
	}
	if pr.IsOrigin() {
		status.ArchiveLink, status.PushedBytes = s.Archive.Link, s.Archive.PushedBytes
		status.Figures = figuresIn(text)
	}
	pr.part.note(status)
}

// tell waits for a frozen process: the request is answered when it wakes.
func (pr *process) tell(a *api, method, path string, body []byte) {
	answer, err := a.open(pr.ctx, method, path, bytes.NewReader(body))
	if err == nil {
		answer.Close()
	} else if !errors.Is(err, context.Canceled) && !pr.stopped.Load() {
		pr.part.remark("process %d did not take a change: %v", pr.ID, err)
	}
}
