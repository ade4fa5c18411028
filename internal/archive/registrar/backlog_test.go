package registrar

import (
	"testing"

	"umbra/internal/archive/rpc"
)

// Each origin calls the other, so a report in a request and one in an answer can arrive in either order.
func TestAnOlderReportDoesNotHideWhatWaitsAtTheOtherOrigin(t *testing.T) {
	older := rpc.Report{Run: 7}
	newer := rpc.Report{Run: 7, Unarchived: rpc.Unarchived{Waiting: []rpc.ChunkRange{{Run: 1, First: 11, Last: 13}}}}
	for _, c := range []struct {
		answer  rpc.Report // to the closing's own call
		arrived []rpc.Report
	}{{older, []rpc.Report{older, newer}}, {newer, []rpc.Report{older, newer}}, {newer, []rpc.Report{newer, older}}} {
		var r Registrar
		for _, report := range c.arrived {
			r.backlog.take(report)
		}
		if got := r.debtors(true, c.answer.Unarchived); len(got) != 1 || got[0] != (Debtor{Kind: OriginKind, Left: 3}) {
			t.Errorf("%+v: the closing waits for %v", c, got)
		}
	}
}
