package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"umbra/internal/app/datadir"
)

// mirroredFile maps each HTTP port that a mirror has used to the ID of the broadcast that it got there.
const mirroredFile = "mirrored.json"

// mirroredPorts is safe for concurrent use.
type mirroredPorts struct {
	data      *datadir.Dir
	broadcast string

	mu      sync.Mutex
	claimed map[int]bool
}

// claim is archive.Config.ClaimPort. The record is kept both in the user's folder, since the next broadcast
// may have another data folder, and in the data folder, since a service or a container may have no lasting home.
func (m *mirroredPorts) claim(port int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.claimed[port] {
		return nil
	}
	folders := []*datadir.Dir{m.data}
	if home, err := os.UserConfigDir(); err == nil {
		path := filepath.Join(home, "umbra", "mirrors")
		if user, err := datadir.Open(path); err == nil {
			defer user.Close()
			folders = append(folders, user)
		} else if _, absent := os.Stat(path); absent == nil {
			return err
		}
	}
	records := make([]map[int]string, len(folders))
	for i, folder := range folders {
		records[i] = map[int]string{}
		if err := folder.Load(mirroredFile, &records[i]); err != nil {
			return err
		}
		if earlier, found := records[i][port]; found && earlier != m.broadcast {
			return fmt.Errorf("this address has given a mirror the files of another broadcast, %s", earlier)
		}
	}
	var failures []error
	for i, folder := range folders {
		if _, found := records[i][port]; !found {
			records[i][port] = m.broadcast
			if err := folder.Save(mirroredFile, records[i]); err != nil {
				failures = append(failures, err)
			}
		}
	}
	if len(failures) == len(folders) {
		return fmt.Errorf("cannot record which broadcast is mirrored here: %w", errors.Join(failures...))
	}
	m.claimed[port] = true
	return nil
}

func newMirroredPorts(data *datadir.Dir, broadcast string) *mirroredPorts {
	return &mirroredPorts{data: data, broadcast: broadcast, claimed: map[int]bool{}}
}
