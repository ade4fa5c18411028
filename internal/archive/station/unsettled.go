package station

import (
	"encoding/json"
	"os"
	"slices"
)

const unsettledSuffix = ".unsettled"

// maxUnsettled jobs are remembered, which are the latest.
const maxUnsettled = 64

// unsettledFile is the path of a list of the jobs for which the origin may still wait. With it, a job that is given more paths,
// as a shell does for `*.fits` while frames arrive, can answer for an earlier one. Without it, only the same paths can.
type unsettledFile string

type unsettledJob struct {
	Folder uint64   // as in rpc.Debt
	Paths  []string // sorted
}

// covers reports whether j has all the paths of another job.
func (j unsettledJob) covers(other unsettledJob) bool {
	return !slices.ContainsFunc(other.Paths, func(path string) bool {
		_, found := slices.BinarySearch(j.Paths, path)
		return !found
	})
}

func (f unsettledFile) read() (jobs []unsettledJob) {
	data, err := os.ReadFile(string(f))
	if err != nil || json.Unmarshal(data, &jobs) != nil {
		return nil
	}
	return jobs
}

func (f unsettledFile) add(job unsettledJob) { f.write(append(f.without(job), job)) }

func (f unsettledFile) remove(job unsettledJob) { f.write(f.without(job)) }

func (f unsettledFile) without(job unsettledJob) []unsettledJob {
	return slices.DeleteFunc(f.read(), func(other unsettledJob) bool { return other.Folder == job.Folder })
}

func (f unsettledFile) write(jobs []unsettledJob) {
	if len(jobs) == 0 {
		os.Remove(string(f))
		return
	}
	data, _ := json.Marshal(jobs[max(0, len(jobs)-maxUnsettled):])
	os.WriteFile(string(f), data, 0o666)
}
