package sim

import (
	"math"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

const fullTrain = 6

const fullSize = wire.MaxDatagram + wire.IPOverhead

// wired is two hosts with no processes, 50 ms apart, on which a datagram takes 1 ms to leave.
func wired(loss, queueMs float64) *simulation {
	sc := &scenario.Scenario{Duration: 100, Network: scenario.Network{RTTMs: scenario.Range{40, 160}, Loss: loss, QueueMs: queueMs}}
	s := &simulation{scenario: sc, checker: check.New(sc)}
	s.init(sc, 1)
	s.shards[0].worker = s.workers[0]
	for _, rtt := range []time.Duration{40 * time.Millisecond, 160 * time.Millisecond} {
		id := s.checker.AddHost(fullSize * 8e-3)
		s.AddHost(director.Host{
			ID: id, Line: id, Address: id, UploadMbps: fullSize * 8e-3, DownloadMbps: fullSize * 8e-2,
			Quality: netmodel.Quality{RTT: rtt, Loss: loss, Queue: sc.Network.Queue()},
		})
	}
	return s
}

// sendTrain returns the letters that a train from host 0 becomes once it has landed at host 1.
func sendTrain(s *simulation, at time.Duration) (landed []letter) {
	from, to, box := s.host(0), s.host(1), &s.shards[0].mailboxes[1]
	from.now = at
	from.transmit(&process{}, &wire.Packet{
		Addr: netmodel.Endpoint{IP: to.router.Public, Port: firstPort}.AddrPort(), Num: 10,
		Data: wire.Data{Count: fullTrain, Total: fullTrain, Bytes: make([]byte, fullTrain*wire.FragmentSize)},
	})
	s.turn ^= 1
	s.sortPost(s.shards[0])
	for box.next() != never {
		if l := box.take(); l.landed {
			landed = append(landed, l)
		} else {
			to.now = l.at
			to.land(box, l)
		}
	}
	box.tidy()
	return landed
}

func TestATrainArrivesWithItsLastDatagram(t *testing.T) {
	s := wired(0, 100)
	got := sendTrain(s, time.Second)
	want := time.Second + (fullTrain+50)*time.Millisecond + 100*time.Microsecond
	if len(got) != 1 || (got[0].at-want).Abs() > time.Microsecond || !new(got[0].packet()).Data.Whole() {
		t.Errorf("got %+v, want one whole train at %v", got, want)
	}
	if charged := s.workers[0].traffic[1]; charged != (check.Traffic{Origin: fullTrain * fullSize, Live: fullTrain * fullSize}) {
		t.Errorf("charged %+v", charged)
	}
}

func TestAFullQueueCutsATrainsTail(t *testing.T) {
	if got := sendTrain(wired(0, 3.5), 0); len(got) != 1 || got[0].datagrams != 4 {
		t.Errorf("got %+v, want the first 4 datagrams", got)
	}
}

func TestEachDatagramIsLostByItself(t *testing.T) {
	const trains, loss = 5000, 0.2
	s := wired(loss, 100)
	var arrived [fullTrain]float64
	whole := 0.0
	for i := range trains {
		for _, l := range sendTrain(s, time.Duration(i)*10*time.Millisecond) {
			p := l.packet()
			if p.Num != 10+uint32(p.Data.First) || len(p.Data.Bytes) != int(p.Data.Count)*wire.FragmentSize {
				t.Fatalf("a run is numbered %d and has %d bytes, for %d from %d", p.Num, len(p.Data.Bytes), p.Data.Count, p.Data.First)
			}
			for k := range p.Data.Count {
				arrived[p.Data.First+k] += 1.0 / trains
			}
			if p.Data.Whole() {
				whole += 1.0 / trains
			}
		}
	}
	for k, share := range arrived {
		if math.Abs(share-(1-loss)) > 0.02 || math.Abs(whole-math.Pow(1-loss, fullTrain)) > 0.02 {
			t.Errorf("datagram %d arrived in %.3f of the trains, and all in %.3f", k, share, whole)
		}
	}
}
