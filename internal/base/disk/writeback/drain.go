package writeback

import (
	"math"
	"path"
	"slices"
	"time"

	"umbra/internal/base/task"
)

// lastPatience is how long one write may take in Drain. It outlasts a disk that has to spin up, and leaves a service time to stop.
const lastPatience = 20 * time.Second

// Drain is the last try for the files in some folders, which the end of the process would lose. It writes them in any order,
// and goes on for as long as the disk answers. It returns how many the disk did not take.
func (f *FS) Drain(folders ...string) (unwritten int) {
	for names := range slices.Chunk(f.unwrittenIn(folders), maxWriters) {
		for _, name := range names {
			f.startAmong(name, math.MaxInt)
		}
		if slices.ContainsFunc(names, f.hangs) {
			break
		}
	}
	return len(f.unwrittenIn(folders))
}

func (f *FS) unwrittenIn(folders []string) (names []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, e := range f.entries {
		if !e.removed && slices.Contains(folders, path.Dir(name)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// hangs waits for the write of a name, until that has taken lastPatience.
func (f *FS) hangs(name string) bool {
	f.mu.Lock()
	w := f.writers[name]
	var taken time.Duration
	if w != nil {
		taken = task.Since(f.ctx, w.began)
	}
	f.mu.Unlock()
	return w != nil && !f.await(w.done, lastPatience-taken)
}
