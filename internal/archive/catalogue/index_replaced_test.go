package catalogue

import (
	"crypto/sha256"
	"testing"
	"time"
)

func TestEachDecisionGivesANameALaterDate(t *testing.T) {
	for _, dated := range []time.Duration{0, time.Hour} { // before and after the decisions
		var versions []row
		var correction Item
		for i := range byte(2) {
			e := &Entry{Telescope: "east", Added: int64(i + 1), Files: []File{{Name: "a", Time: int64(dated), Hash: sha256.Sum256([]byte{i})}}}
			versions, correction = append(rowsOf(Position{}, e), versions...), e.Items()[0]
		}
		var p pager
		var records []*Entry
		last := p.records.replacedAt(versions[0], versions)
		for i := range 5 {
			decision := Withdrawal(correction, i%2 == 1)
			decision.Seq = uint64(time.Duration(i+1) * time.Second)
			records = append(records, Record(decision))
			p.records.Note(records[i])
			date := p.records.replacedAt(versions[(i+1)%2], versions)
			if date < last+replacedStep {
				t.Errorf("decision %d moved the date from %v to %v", i+1, time.Duration(last), time.Duration(date))
			}
			last = date
		}
		var other pager
		for _, i := range []int{2, 0, 4, 2, 3, 1, 4, 0} {
			other.records.Note(records[i])
		}
		if date := other.records.replacedAt(versions[1], versions); date != last {
			t.Errorf("in another order, and with repeats, the records give %v and not %v", time.Duration(date), time.Duration(last))
		}
	}
}
