//go:build linux

package part

// The lab plays the page of a program that watches the past, with the requests that the real page makes. It takes the seconds' bytes in the place of their segments.

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"umbra/internal/play/past"
	"umbra/lab/check"
)

// playerAhead is how far past the playhead the page fills its video.
const playerAhead = 8 * time.Second

func (o GoBack) carryOut(p *Part) {
	p.onProcess(o.Process, func(pr *process) error {
		if pr.looksBack.CompareAndSwap(false, true) {
			p.tasks.Go(func() {
				defer pr.looksBack.Store(false)
				pr.watchPast(o)
			})
		}
		return nil
	})
}

// look is the page's player for the past.
type look struct {
	*process
	api     *api
	at      past.Second // that it has last had; with no number, the time that it wants
	next    int         // the source's chunk that is due
	runsOut time.Duration
	mayJump bool // it has been told that the next seconds are missing
}

func (pr *process) watchPast(o GoBack) {
	p := pr.part
	for pr.api.Load() == nil {
		if !p.sleepUntil(pr.ctx, p.now()+retryAfter/10) {
			return
		}
	}
	l := &look{process: pr, api: pr.api.Load(), next: int(o.To / time.Second)}
	var played []past.Second
	if l.get(pr.ctx, "/past/played", &played) != nil || len(played) == 0 && o.Lasts > 0 { // only one that has a picture goes back
		return
	}
	l.at.TimeMS = time.Now().Add(check.Due(l.next) + time.Second/2 - p.now()).UnixMilli()
	p.note(check.Observation{Kind: check.SawGoBack, Proc: pr.ID, At: p.now(), Index: l.next})
	if o.Lasts == 0 {
		l.play(pr.ctx, played)
		return
	}
	ctx, cancel := context.WithTimeout(pr.ctx, o.Lasts)
	defer cancel()
	if l.play(ctx, played); pr.ctx.Err() == nil {
		p.note(check.Observation{Kind: check.SawReturn, Proc: pr.ID, At: p.now()})
		l.api.ask(pr.ctx, http.MethodGet, "/past/return", nil) // one that fails shows as a lost place
	}
}

// play takes each second from the program's own store, or else from other peers, until ctx ends.
func (l *look) play(ctx context.Context, played []past.Second) {
	p := l.part
	for p.sleepUntil(ctx, l.runsOut-playerAhead) {
		if i := slices.IndexFunc(played, l.isDue); i >= 0 && l.show(ctx, played[i], false) {
			continue
		}
		var answer struct {
			Second *past.Second
			NextMS int64
		}
		inHand := max(0, l.runsOut-p.now()).Milliseconds()
		err := l.get(ctx, fmt.Sprintf("/past/fetched?seq=%d&picture=%s&timeMs=%d&inHandMs=%d", l.at.Seq, l.at.Picture, l.at.TimeMS, inHand), &answer)
		switch {
		case err == nil && answer.Second != nil:
			l.show(ctx, *answer.Second, true)
		case err == nil && answer.NextMS != 0:
			l.at, l.mayJump = past.Second{TimeMS: answer.NextMS}, true
		default:
			p.sleepUntil(ctx, p.now()+retryAfter)
		}
	}
}

func (l *look) isDue(s past.Second) bool {
	if l.at.Seq == 0 {
		return s.TimeMS <= l.at.TimeMS && l.at.TimeMS < s.TimeMS+1000
	}
	return s.Seq == l.at.Seq+1
}

// show reports whether the program has given the second's bytes.
func (l *look) show(ctx context.Context, s past.Second, fromPeer bool) bool {
	p := l.part
	data, err := l.read(ctx, fmt.Sprintf("/past/bytes/%d?picture=%s", s.Seq, s.Picture))
	if err != nil {
		return false
	}
	index := p.sourceOf(s.Picture).Identify(data)
	if (l.mayJump || l.at.Seq != 0 && s.Seq != l.at.Seq+1) && index > l.next {
		p.note(check.Observation{Kind: check.SawPastGap, Proc: l.ID, At: p.now(), Index: index})
	}
	p.note(check.Observation{Kind: check.SawPast, Proc: l.ID, At: p.now(), Picture: s.Picture, Seq: s.Seq, Size: len(data), Index: index, FromPeer: fromPeer})
	l.at, l.next, l.mayJump, l.runsOut = s, index+1, false, max(l.runsOut, p.now())+time.Second
	return true
}

func (l *look) read(ctx context.Context, path string) ([]byte, error) {
	answer, err := l.api.open(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(io.LimitReader(answer, maxChunk))
}

func (l *look) get(ctx context.Context, path string, into any) error {
	text, err := l.read(ctx, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
