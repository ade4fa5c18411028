package upload

import "testing"

// Each keeper has two pieces of its own, and the two others that tried to pull them gave up. The rest have not tried.
func TestPiecesThatNobodyWillPullHoldNoPushBack(t *testing.T) {
	const keepers = 5
	r := &uploadRun{Uploader: new(Uploader)}
	for i := range keepers {
		m := &uploadTarget{begun: true, took: slowFailure, have: make([]bool, 4*keepers), coming: make([]bool, 4*keepers), pullFailures: map[*uploadTarget]int{}}
		m.have[2*i], m.have[2*i+1] = true, true
		r.targets = append(r.targets, m)
	}
	for i, m := range r.targets {
		m.pullFailures[r.targets[(i+1)%keepers]], m.pullFailures[r.targets[(i+2)%keepers]] = maxPullFailures, maxPullFailures
	}
	for i, m := range r.targets {
		for piece, has := range m.have {
			if source, _ := r.sourceOf(m, piece); !has && source != nil {
				t.Fatalf("keeper %d would pull from one that has proved too slow", i)
			}
		}
		if r.backlog(m) >= r.forwardingLimit(m) {
			t.Errorf("keeper %d can pull nothing and is sent nothing", i)
		}
	}
}
