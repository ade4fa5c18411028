package director

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// File is a raw frame of random bytes.
type File struct {
	Name string
	Size int64
	Key  uint64 // the bytes follow from it
}

// Open reads the file's bytes.
func (f File) Open() io.Reader { return io.LimitReader(keyedStream(f.Key), f.Size) }

// SentNote is the report's line for a station whose last byte has left.
func SentNote(telescope string, bytes int64, seconds float64) string {
	return fmt.Sprintf("%s had sent its %.1f MB, in %.1f s: %.1f Mbps", telescope, float64(bytes)/1e6, seconds, float64(bytes)*8/1e6/seconds)
}

// FetchOvertime is how long after the run's end a fetch may go on.
const FetchOvertime = 3 * time.Minute

// Rounds splits a client's names into commands: an item that is wanted again is
// fetched again, by a new command into a new folder.
func Rounds(names []string) (rounds [][]string) {
	times := map[string]int{}
	for _, name := range names {
		if times[name] == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[times[name]] = append(rounds[times[name]], name)
		times[name]++
	}
	return rounds
}

// The links of a station's and a fetch client's host, where the file has no key.
const (
	clientUploadMbps   = 10
	clientDownloadMbps = 50
)

func (d *Director) planIngest(index int, rng *rand.Rand) {
	in := d.scenario.Ingests[index]
	d.at(drawTime(in.At, rng), func() {
		station := check.OriginHost
		if in.UploadMbps > 0 {
			station = d.addHost(Host{UploadMbps: in.UploadMbps, DownloadMbps: clientDownloadMbps, Quality: drawQuality(d.scenario.Network, rng)}).ID
		}
		files := make([]File, in.Files)
		for i := range files {
			files[i] = File{fmt.Sprintf("frame-%d-%05d.raw", index+1, i+1), int64(in.FileMB.Draw(rng) * bytesPerMB), rng.Uint64()}
		}
		d.world.Ingest(station, files)
	})
}

func (d *Director) planFetch(f scenario.Fetch, rng *rand.Rand) {
	d.at(drawTime(f.At, rng), func() {
		wanted := d.wanted(f, rng)
		if wanted == nil {
			d.checker.Note("at %.1f s nothing that the clients want was archived, so nothing was fetched", d.now.Seconds())
			return
		}
		for range f.Clients {
			names := wanted()
			client := d.addHost(Host{UploadMbps: clientUploadMbps, DownloadMbps: clientDownloadMbps, Quality: drawQuality(d.scenario.Network, rng)})
			d.world.Fetch(client.ID, names)
		}
	})
}

// wanted returns a function that gives one client's names, or nil if there is nothing to ask for.
func (d *Director) wanted(f scenario.Fetch, rng *rand.Rand) func() []string {
	if f.Of == scenario.OfLargest {
		files := d.checker.Archive.FilesBySize()
		if len(files) == 0 {
			return nil
		}
		return func() []string { return files[:min(f.Count, len(files))] }
	}
	claims := d.checker.Archive.Claims()
	if len(claims) == 0 {
		return nil
	}
	// The item of popularity rank r has the weight 1 / r^zipf.
	ranked := rng.Perm(len(claims))
	upTo, total := make([]float64, len(claims)), 0.0
	for r := range upTo {
		total += math.Pow(float64(r+1), -f.Zipf)
		upTo[r] = total
	}
	return func() []string {
		names := make([]string, f.Count)
		for i := range names {
			r, _ := slices.BinarySearch(upTo, rng.Float64()*total)
			names[i] = claims[ranked[r]].Name
		}
		return names
	}
}
