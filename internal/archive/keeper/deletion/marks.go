package deletion

import (
	"errors"
	"io/fs"
	"os"
	"sync"

	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
)

const marksDir = "unacknowledged"

// marks records, as one empty file each, the uploads that this keeper has never
// acknowledged or proved. A shelf without a mark may have been promised to
// somebody, so a lost mark only keeps a shelf for longer.
type marks struct {
	fs    disk.FS
	store *store.Store

	mu     sync.Mutex
	marked map[store.ID]error // nil, or why the mark could not be removed durably
}

func markName(id store.ID) string { return marksDir + "/" + id.String() }

func openMarks(fsys disk.FS, shelves *store.Store) (*marks, error) {
	m := &marks{fs: fsys, store: shelves, marked: map[store.ID]error{}}
	names, err := disk.OpenFolder(fsys, marksDir)
	for _, name := range names {
		var id store.ID
		if id.UnmarshalText([]byte(name)) == nil {
			m.marked[id] = nil
		}
	}
	return m, err
}

// add marks a shelf that is still arriving. One that is complete may have been acknowledged, and so may
// a damaged copy whose replacement is arriving.
func (m *marks) add(id store.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, marked := m.marked[id]; marked || !m.store.Arriving(id) || m.store.Size(id) > 0 {
		return
	}
	m.marked[id] = nil
	m.create(id) // without the file, the shelf is only kept for longer after a restart
}

func (m *marks) create(id store.ID) error {
	f, err := m.fs.OpenFile(markName(id), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return f.Close()
}

func (m *marks) has(id store.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, marked := m.marked[id]
	return marked
}

// remove returns nil once the shelf has no mark, and no power cut can bring one back.
func (m *marks) remove(id store.ID) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.removeLocked(id)
}

func (m *marks) removeLocked(id store.ID) error {
	failed, marked := m.marked[id]
	if !marked {
		return nil
	}
	// A second sync after a failed one would prove nothing, so the mark is made and removed anew.
	if failed != nil {
		if err := m.create(id); err != nil {
			return store.WriteError(err)
		}
	}
	if err := m.fs.Remove(markName(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return store.WriteError(err)
	}
	if err := m.fs.SyncDir(marksDir); disk.Exhausted(err) {
		return store.WriteError(err) // the folder could not be opened, so no sync was tried
	} else if err != nil {
		m.marked[id] = store.WriteError(err)
		return m.marked[id]
	}
	delete(m.marked, id)
	return nil
}

// sweep removes the marks of shelves that are neither held nor arriving.
func (m *marks) sweep() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id := range m.marked {
		// In this order, since a shelf goes from arriving to held.
		if !m.store.Arriving(id) && m.store.Size(id) == 0 {
			m.removeLocked(id)
		}
	}
}
