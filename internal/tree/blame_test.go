package tree_test

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree"
	"umbra/internal/tree/upstream"
)

func TestAViewerDoesNotBlameItsDownloadWhenTheOriginReturns(t *testing.T) {
	t.Parallel()
	for away := 9 * time.Second; away < 14*time.Second; away += 700 * time.Millisecond {
		w := newInternet(t)
		viewer := w.join(1, hasIPv4, leafUpload, false)[0]
		w.broadcast(8, streamRate, nil)
		w.hosts[0].Node = nil
		w.pass(away)
		w.startOrigin(true)
		w.broadcast(10, streamRate, func() {
			if s := viewer.Status(w.now); s.WaitingFor == upstream.ForDownload {
				t.Fatalf("after %v without the origin, the viewer is %v and blames its download", away, s.State)
			}
		})
	}
}

// fitfulLine is a node that gets the stream for 2 s in every 9.
type fitfulLine struct {
	tree.Node
	from unit.Instant
}

func (l *fitfulLine) Receive(now unit.Instant, p *wire.Packet) {
	if p.Msg != nil || now.Sub(l.from)%(9*time.Second) < 2*time.Second {
		l.Node.Receive(now, p)
	}
}

func TestNobodyLosesMoreThanTheirOwnShare(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.join(1, hasIPv4, leafUpload, false)
	m := w.add(hasIPv4, leafUpload)
	line := &slowLine{Node: tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m), rate: 100 * streamRate}
	m.Node = line
	w.broadcast(12, streamRate, nil)
	line.Node = &fitfulLine{Node: line.Node, from: w.now}
	var most float64
	w.broadcast(60, streamRate, func() { most = max(most, w.quality().Recent.LostShare()) })
	if most < 0.2 || most > 0.5 {
		t.Errorf("one of two viewers plays everything, and the lost share reaches %.2f", most)
	}
}
