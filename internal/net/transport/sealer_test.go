package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
)

func instant() unit.Instant { return unit.Instant(time.Now().UnixNano()) }

// Each turn's datagrams are later than the last turn's. The parent is taken to see the same delay as the child.
func TestOnlyDelayOnTheLineCutsTheUpload(t *testing.T) {
	const declared, stream = 10_000 * unit.Mbps, 2 * unit.Mbps
	uploadAfter := func(inProcess, onLine time.Duration) unit.Rate {
		var uplink lane.Uplink
		uplink.Declare(declared)
		synctest.Test(t, func(t *testing.T) {
			child, relay := connected(t)
			var out, in lane.Lane
			var path lane.Path
			for turn := range time.Duration(40) {
				relay.BeginTurn(time.Now())
				packets := []wire.Packet{slice(0, make([]byte, 3000)), pulse(2, 1, 0)}
				for i := range packets {
					out.Stamp(instant(), &packets[i])
				}
				time.Sleep(turn * inProcess)
				datagrams := append(relay.emit(packets[0]), relay.emit(packets[1])...)
				time.Sleep(turn * onLine)
				for _, d := range datagrams {
					in.Arrived(instant(), child.take(d))
				}
				report := in.Feedback(instant())
				path.Feedback(instant(), &report, stream)
				uplink.Judge(instant(), &path, slices.Values([]*lane.Path{&path}), report.Queue, stream)
			}
		})
		return uplink.Capacity()
	}
	const step = 20 * time.Millisecond
	starved, congested := uploadAfter(step, 0), uploadAfter(0, step)
	if starved != declared || congested > 2*stream {
		t.Errorf("a starved relay plans with %v, and one behind a full line with %v", starved, congested)
	}
}

// slowOutbox is that of a worker which is kept from running at each datagram.
type slowOutbox struct{ wireOutbox }

const slowStep = 1000 * wire.SentStep * time.Microsecond

func (o *slowOutbox) Queue(path datagram.Path, size int) []byte {
	time.Sleep(slowStep)
	return o.wireOutbox.Queue(path, size)
}

func TestAWaitForAWorkerMovesADatagramsDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		child, relay := connected(t)
		for name := range wire.ConnID(2 * lanesPerWorker) {
			relay.now = relay.now.Add(time.Second)
			relay.answer(newHost(3, broadcast).dialUnder(1), name+3)
		}
		out := new(wires)
		ws := NewWorkers(relay.Endpoint, func() datagram.Outbox { return &slowOutbox{wireOutbox{to: out}} })
		ws.Fit(2)
		relay.BeginTurn(time.Now())
		packets := []wire.Packet{pulse(2, 1, 0), slice(1, make([]byte, 100)), pulse(2, 1, 2)}
		for _, p := range packets {
			relay.Send(&p)
		}
		ws.Stop()
		if len(out.sent) != len(packets) {
			t.Fatalf("the workers sent %d datagrams", len(out.sent))
		}
		for i, d := range out.sent {
			dated := time.Duration(child.take(d).Sent) * time.Microsecond
			if sealed := time.Duration(i) * slowStep; dated != sealed {
				t.Errorf("a datagram that was sealed after %v is dated %v", sealed, dated)
			}
		}
	})
}
