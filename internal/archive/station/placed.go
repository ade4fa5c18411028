package station

import (
	"bufio"
	"encoding/json"
	"os"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
)

const (
	placedSuffix = ".partial"
	maxPlaced    = 1 << 16 // lines whose keepers are read back
)

// placed notes which keepers each shelf was begun on, so that a station that
// was interrupted goes on with the same ones. It also notes the places that origins gave, where an entry may have been signed unheard.
// Losing it costs sending the unfinished shelves again, and may leave the order of a correction unknown.
type placed struct {
	before map[store.ID][]*placement.Keeper
	path   string
	// given has the places of earlier processes, as its Follows.
	given catalogue.Entry

	mu   sync.Mutex
	file *os.File
}

type placedLine struct {
	Version int
	Shelf   store.ID
	Keeper  *placement.Keeper
	Place   catalogue.Stamp `json:",omitzero"` // in a line with no keeper
}

func readPlaced(path string) *placed {
	p := &placed{before: map[store.ID][]*placement.Keeper{}, path: path}
	f, err := os.Open(path)
	if err != nil {
		return p
	}
	defer f.Close()
	scanner := bufio.NewScanner(f)
	for lines := 0; scanner.Scan(); lines++ {
		var line placedLine
		switch {
		case json.Unmarshal(scanner.Bytes(), &line) != nil || line.Version != 1:
		case line.Place != catalogue.Stamp{}:
			p.given.Follow(line.Place)
		case line.Keeper != nil && lines < maxPlaced:
			// The latest first: an earlier one may have been replaced because it failed.
			p.before[line.Shelf] = append([]*placement.Keeper{line.Keeper}, p.before[line.Shelf]...)
		}
	}
	return p
}

func (p *placed) add(id store.ID, k *placement.Keeper) {
	p.write(placedLine{Version: 1, Shelf: id, Keeper: k})
}

func (p *placed) addPlace(place catalogue.Stamp) { p.write(placedLine{Version: 1, Place: place}) }

func (p *placed) write(line placedLine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file == nil {
		p.file, _ = os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	}
	json.NewEncoder(p.file).Encode(line)
}

// close forgets everything if nothing is left to resume.
func (p *placed) close(finished bool) {
	p.file.Close()
	if p.file = nil; finished {
		os.Remove(p.path)
		clear(p.before)
	}
}
