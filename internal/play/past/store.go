// Package past keeps what a viewer has played, and serves its page any second of the show: from that store, from other peers, or from the archive.
// It also reads what is kept for the peers that ask this one.
package past

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/disk/drive"
	"umbra/internal/play/mixer"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	// A viewer's store keeps the last ViewerSeconds that were played, which are 15 minutes, within viewerBytes.
	ViewerSeconds = 900
	viewerBytes   = 1e9
	// Its companion has as many chunks, within companionBytes.
	companionBytes = 250e6
	// A server's keeps the last ServerSeconds of both pictures, which are 8 hours, within serverBytes.
	ServerSeconds = 8 * 3600
	serverBytes   = 10e9
	// leftFree is the room on the drive that the store leaves to others, such as the archive. It shrinks for them.
	leftFree = 500e6
	// The store lets go of a whole file at a time. One holds up to a share of its chunks, and fileBytes.
	filesPerStore = 30
	fileBytes     = 32e6
	// The newest queuedChunks wait in memory for Start, or for a slow disk. Older ones are not kept, so the live picture never waits.
	// They are those that play.Hub holds anyway, among which a page's picture begins.
	queuedChunks = 10
)

// ErrNotKept reports a second that the store does not have.
var ErrNotKept = errors.New("that second is not kept")

// Second names a chunk of the past.
type Second struct {
	Seq      uint64        `json:"seq"`
	Picture  chunk.Picture `json:"picture"`
	TimeMS   int64         `json:"timeMs"`
	Keyframe bool          `json:"keyframe"`
	// AfterEnd says that the broadcast was ended between the second before and this one.
	AfterEnd bool `json:"afterEnd,omitempty"`
	// MaybeOffAir says that nobody knows whether the broadcast was on air.
	MaybeOffAir bool `json:"maybeOffAir,omitempty"`
}

func secondOf(pick mixer.Pick) Second {
	return Second{Seq: pick.Seq, Picture: pick.Picture, TimeMS: time.Duration(pick.Time).Milliseconds(), Keyframe: pick.Flags&chunk.Keyframe != 0, AfterEnd: pick.AfterEnd}
}

// kept is where a chunk's bytes lie, and all else that makes it a signed chunk again.
type kept struct {
	Second
	header chunk.Header
	sig    [64]byte
	entry  string
	file   *scratch
	offset int64
}

// Store keeps the chunks that a player got, in either picture, from Start until the process ends.
// Chunk and State must be called from one goroutine. The other methods are safe for concurrent use.
type Store struct {
	folder     string
	free       func() int64
	mostChunks int
	mostBytes  int64
	chooser    mixer.Chooser
	queue      chan mixer.Pick
	start      *sync.Once
	started    chan struct{}
	newest     *scratch // the file that takes the next chunk, or nil

	mu    sync.Mutex
	kept  []kept
	bytes int64
}

// NewStore returns a store that keeps its files in folder.
func NewStore(folder string) *Store {
	s := &Store{folder: folder, mostChunks: ViewerSeconds, mostBytes: viewerBytes, queue: make(chan mixer.Pick, queuedChunks), start: new(sync.Once), started: make(chan struct{})}
	s.free = func() int64 {
		if _, free, err := drive.Bytes(folder); err == nil {
			return free
		}
		return leftFree + serverBytes
	}
	return s
}

// NewServerStore returns a store for the whole show in both pictures. It has started.
func NewServerStore(folder string) *Store {
	s := NewStore(folder)
	s.mostChunks, s.mostBytes, s.queue = ServerSeconds*int(chunk.Pictures), serverBytes, make(chan mixer.Pick, 2*queuedChunks)
	s.Start()
	return s
}

// Companion returns a second store that starts with this one, for chunks that the viewer passes on and does not play live.
func (s *Store) Companion() *Store {
	c := NewStore(s.folder)
	c.mostBytes, c.start, c.started = companionBytes, s.start, s.started
	return c
}

// Add takes a chunk as it is. It stands in the place of Chunk and State, and must be called from one goroutine at a time.
func (s *Store) Add(picture chunk.Picture, c *chunk.Chunk) {
	s.enqueue([]mixer.Pick{{Chunk: c, Picture: picture}})
}

// Started reports whether Start has been called.
func (s *Store) Started() bool {
	select {
	case <-s.started:
		return true
	default:
		return false
	}
}

// Start says that there is somebody who can go back. Until the first call, the store leaves the disk alone.
func (s *Store) Start() { s.start.Do(func() { close(s.started) }) }

// Chunk takes a chunk that was played. A nil store ignores it.
func (s *Store) Chunk(picture chunk.Picture, c *chunk.Chunk) {
	if s != nil {
		s.enqueue(s.chooser.Chunk(picture, c))
	}
}

// State takes a picture's state, which decides between the two. A nil store ignores it.
func (s *Store) State(picture chunk.Picture, state playout.State) {
	if s != nil {
		s.enqueue(s.chooser.State(picture, state))
	}
}

func (s *Store) enqueue(picks []mixer.Pick) {
	for _, pick := range picks {
		if len(s.queue) == cap(s.queue) {
			select {
			case <-s.queue:
			default:
			}
		}
		s.queue <- pick // there is room, since no other goroutine adds
	}
}

// Run writes the chunks from Start until ctx ends, and then deletes them. It does not wait for a disk that hangs.
func (s *Store) Run(ctx context.Context) error {
	select {
	case <-s.started:
	case <-ctx.Done():
		return nil
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case pick := <-s.queue:
				s.keep(pick)
			case <-ctx.Done():
				for s.dropOldestFile() {
				}
				return
			}
		}
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(time.Second):
	}
	return nil
}

// keep writes a chunk if there is room. One that is left out is a second that the page names as missing.
func (s *Store) keep(pick mixer.Pick) {
	size := int64(pick.Size)
	// The drive is asked only once, since some file systems free a closed file's room a moment later.
	for fits := s.size() + s.free() - leftFree; s.exceedsBoundsWith(size) || s.size()+size > fits; {
		if !s.dropOldestFile() {
			return
		}
	}
	if f := s.newest; f == nil || f.chunks == s.fileChunks() || f.size+size > fileBytes {
		if s.newest, _ = newScratch(s.folder); s.newest == nil {
			return
		}
	}
	offset, err := s.newest.append(pick.Parts)
	if err != nil {
		if s.newest.chunks == 0 {
			s.newest.Close()
		}
		s.newest = nil
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept, s.bytes = append(s.kept, kept{secondOf(pick), pick.Header, pick.Sig, pick.Entry, s.newest, offset}), s.bytes+size
}

func (s *Store) size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

func (s *Store) fileChunks() int { return s.mostChunks / filesPerStore }

func (s *Store) exceedsBoundsWith(size int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.kept) >= s.mostChunks+s.fileChunks() || s.bytes+size > s.mostBytes
}

// dropOldestFile reports whether there was one.
func (s *Store) dropOldestFile() bool {
	s.mu.Lock()
	if len(s.kept) == 0 {
		s.mu.Unlock()
		return false
	}
	oldest := s.kept[0].file
	s.kept, s.bytes = slices.Delete(s.kept, 0, oldest.chunks), s.bytes-oldest.size
	s.mu.Unlock()
	if oldest == s.newest {
		s.newest = nil
	}
	oldest.Close()
	return true
}

// Seconds lists what is kept, in the order in which it was played.
func (s *Store) Seconds() []Second {
	s.mu.Lock()
	defer s.mu.Unlock()
	seconds := make([]Second, len(s.kept))
	for i, k := range s.kept {
		seconds[i] = k.Second
	}
	return seconds
}

// oldest returns the lowest number of a picture that is kept. With none, it is above all numbers.
func (s *Store) oldest(picture chunk.Picture) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := ^uint64(0)
	for i := range s.kept {
		if k := &s.kept[i]; k.Picture == picture {
			oldest = min(oldest, k.Seq)
		}
	}
	return oldest
}

// Read returns a chunk as the origin signed it. One that the disk has damaged is not kept.
func (s *Store) Read(picture chunk.Picture, seq uint64) (*chunk.Chunk, error) {
	s.mu.Lock()
	i := len(s.kept) - 1 // a server has tens of thousands, and most who ask want a recent one
	for i >= 0 && (s.kept[i].Seq != seq || s.kept[i].Picture != picture) {
		i--
	}
	if i < 0 {
		s.mu.Unlock()
		return nil, ErrNotKept
	}
	k := s.kept[i]
	s.mu.Unlock()
	data := make([]byte, k.header.Size)
	if _, err := k.file.ReadAt(data, k.offset); err != nil || sha256.Sum256(data) != k.header.Hash {
		return nil, ErrNotKept
	}
	return &chunk.Chunk{Header: k.header, Sig: k.sig, Entry: k.entry, Parts: [][]byte{data}}, nil
}
