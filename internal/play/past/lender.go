package past

import (
	"context"
	"time"

	"umbra/internal/stream/chunk"
)

// queuedLoads bounds the reads that wait for a slow disk. A peer whose read is left out is told to ask elsewhere.
const queuedLoads = 1024

// A server that lacks a second of the archive has archiveLimit to fetch it from another keeper. Others are read meanwhile, readers at a time.
const archiveLimit, readers = 3 * time.Second, 8

// Lender gives other peers what a process has kept. It is a timeshift.Store.
type Lender struct {
	// Played has what the process's player got, or is nil. Beside takes all else that the node has had.
	Played, Beside *Store
	// Archive, if it is set, reads what the stores lack.
	Archive func(ctx context.Context, picture chunk.Picture, seq uint64) (*chunk.Chunk, error)
	// Loaded takes the outcome of each Load: the chunk, or nil and the lowest number that is still kept.
	Loaded func(picture chunk.Picture, seq uint64, c *chunk.Chunk, oldest uint64)

	loads chan load
}

type load struct {
	picture chunk.Picture
	seq     uint64
}

// NewLender returns one that reads only while Run does.
func NewLender(played, beside *Store) *Lender {
	return &Lender{Played: played, Beside: beside, loads: make(chan load, queuedLoads)}
}

// Keep takes a chunk from the node. It reports whether the stores have started.
func (l *Lender) Keep(picture chunk.Picture, c *chunk.Chunk, fetched bool) bool {
	if l.Played == nil || picture == chunk.Small || fetched {
		l.Beside.Add(picture, c)
	}
	return l.Beside.Started()
}

// Load begins to read a chunk.
func (l *Lender) Load(picture chunk.Picture, seq uint64) {
	select {
	case l.loads <- load{picture, seq}:
	default:
	}
}

// Run reads chunks until ctx ends. It does not wait for a disk that hangs.
func (l *Lender) Run(ctx context.Context) error {
	for range readers {
		go func() {
			for {
				select {
				case next := <-l.loads:
					l.read(ctx, next)
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	<-ctx.Done()
	return nil
}

func (l *Lender) read(ctx context.Context, next load) {
	oldest := ^uint64(0)
	for _, s := range [...]*Store{l.Played, l.Beside} {
		if s == nil {
			continue
		}
		if c, err := s.Read(next.picture, next.seq); err == nil {
			l.Loaded(next.picture, next.seq, c, 0)
			return
		}
		oldest = min(oldest, s.oldest(next.picture))
	}
	var c *chunk.Chunk
	if l.Archive != nil {
		ctx, cancel := context.WithTimeout(ctx, archiveLimit)
		defer cancel()
		c, _ = l.Archive(ctx, next.picture, next.seq)
	}
	l.Loaded(next.picture, next.seq, c, oldest)
}
