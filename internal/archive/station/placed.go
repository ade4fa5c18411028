package station

import (
	"bufio"
	"encoding/json"
	"os"
	"sync"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

const (
	placedSuffix = ".partial"
	maxPlaced    = 1 << 16 // lines read back
)

// placed notes which keepers each shelf was begun on, so that a station that
// was interrupted goes on with the same ones. It holds only hints: losing it
// costs sending the unfinished shelves again.
type placed struct {
	before map[store.ID][]*placement.Keeper
	path   string

	mu   sync.Mutex
	file *os.File
}

type placedLine struct {
	Version int
	Shelf   store.ID
	Keeper  *placement.Keeper
}

func readPlaced(path string) *placed {
	p := &placed{before: map[store.ID][]*placement.Keeper{}, path: path}
	f, err := os.Open(path)
	if err != nil {
		return p
	}
	defer f.Close()
	scanner := bufio.NewScanner(f)
	for lines := 0; lines < maxPlaced && scanner.Scan(); lines++ {
		var line placedLine
		if json.Unmarshal(scanner.Bytes(), &line) == nil && line.Version == 1 && line.Keeper != nil {
			// The latest first: an earlier one may have been replaced because it failed.
			p.before[line.Shelf] = append([]*placement.Keeper{line.Keeper}, p.before[line.Shelf]...)
		}
	}
	return p
}

func (p *placed) add(id store.ID, k *placement.Keeper) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file == nil {
		p.file, _ = os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	}
	json.NewEncoder(p.file).Encode(placedLine{1, id, k})
}

// close forgets everything if nothing is left to resume.
func (p *placed) close(finished bool) {
	p.file.Close()
	if p.file = nil; finished {
		os.Remove(p.path)
		clear(p.before)
	}
}
