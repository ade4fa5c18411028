package archived

import "testing"

func TestOnlyPositiveEvidenceMakesAListCurrent(t *testing.T) {
	read := Heads{1: 5}
	first := Checkpoint{Run: 0, From: 10, To: 20, Heads: read}
	closed := Checkpoint{Run: 0, From: 10, To: 20, Heads: read, Closed: true}
	copied := Checkpoint{Run: MaxRuns, From: 50, To: 60, LostDisk: true, UnknownAfter: 20}
	between := Checkpoint{Run: 2 * MaxRuns, From: 30, To: 40}
	unaware := Checkpoint{Run: 3 * MaxRuns, From: 70, To: 80, Heads: Heads{3*MaxRuns + 1: 1}}
	for name, c := range map[string]struct {
		Evidence
		current bool
		doubt   error
	}{
		"keepers that agree":              {Evidence{Checkpoints: []Checkpoint{first}, Informed: true}, false, nil},
		"the origin's word":               {Evidence{Checkpoints: []Checkpoint{first}, Confirmed: true}, true, nil},
		"one keeper of a closed archive":  {Evidence{Checkpoints: []Checkpoint{closed}}, true, nil},
		"short of the last checkpoint":    {Evidence{Heads: Heads{1: 4}, Checkpoints: []Checkpoint{closed}, Informed: true}, false, ErrEntriesMissing},
		"an addition after the closing":   {Evidence{Heads: read.Furthest(unaware.Heads), Checkpoints: []Checkpoint{closed, unaware}, Informed: true}, false, nil},
		"less than was served":            {Evidence{Checkpoints: []Checkpoint{first}, Served: Heads{1: 6}, Informed: true, Confirmed: true}, false, ErrEntriesMissing},
		"a copy among new keepers":        {Evidence{Checkpoints: []Checkpoint{first, copied}, Informed: true}, false, errRestored},
		"a copy, and the run it had lost": {Evidence{Checkpoints: []Checkpoint{first, between, copied}, Informed: true}, false, nil},
	} {
		if c.Heads == nil {
			c.Heads = read
		}
		coverage, doubt := c.Judge()
		if coverage.Current != c.current || doubt != c.doubt {
			t.Errorf("%s: current is %v, and the doubt is %v", name, coverage.Current, doubt)
		}
	}
}
