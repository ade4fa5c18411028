package check

import "umbra/lab/scenario"

// phoneParents returns how many phones a viewer has named as its parent, in either picture.
func (c *Checker) phoneParents() int {
	named := map[ProcID]bool{}
	for _, p := range c.procs {
		for _, t := range []*track{&p.track, p.small} {
			if t == nil {
				continue
			}
			for _, change := range t.parents {
				if change.parent != NoProc && c.hosts[c.procs[change.parent].host].Kind == scenario.Phone {
					named[change.parent] = true
				}
			}
		}
	}
	return len(named)
}
