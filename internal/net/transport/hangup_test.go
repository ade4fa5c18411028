package transport

import (
	"testing"

	"umbra/internal/net/wire"
)

func TestAClosedConnectionEndsItsOwnLaneOnly(t *testing.T) {
	dialler, dialled := connected(t)
	d := dialler.emit(pulse(1, 2, 0))[0]
	dialled.take(d)
	d.HungUp = true
	neighbour := d
	neighbour.OverUDP = !d.OverUDP
	if p := dialled.take(neighbour); p != nil {
		t.Errorf("a neighbour's hang-up gave %+v", p)
	}
	if p := dialled.take(d); p == nil || p.Local != 2 || *p.Msg.(*wire.Bye) != (wire.Bye{}) {
		t.Errorf("the hang-up gave %+v", p)
	}
}
