package registrar

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/writeback"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// The spool holds each chunk from its signing until it is archived, one file a
// chunk: spoolMagic, then a spoolFile in CBOR. A file that still has its temporary
// name counts too, if its hash is right.
const (
	spoolDir   = "spool"
	spoolMagic = "UMBP\x00\x00\x00\x01" // and the format's version
	// An empty file with markSuffix stands for a chunk whose bytes the disk did not take.
	// A full disk usually has room for that, and the next start then knows what it has lost.
	markSuffix = ".unsaved"
	// maxSpooled is three days of stream.
	maxSpooled = 1 << 18
)

var errSpool = errors.New("a spooled chunk is damaged")

type spooled struct {
	_    struct{} `cbor:",toarray"`
	File catalogue.File
	Data []byte
}

func spooledOf(c *chunk.Chunk) *spooled {
	s := &spooled{Data: c.Bytes(), File: catalogue.File{
		Name: catalogue.ChunkName(c.Run, c.Seq), Size: int64(c.Size), Time: int64(c.Time), Hash: c.Hash, Seq: c.Seq,
	}}
	facts := &s.File.Facts
	facts.Unseen, facts.Pictures, facts.Link = c.Flags&chunk.Unseen != 0, media.PicturesOf(s.Data), c.Link
	// The bytes decide, since those of POST /source may be anything.
	switch content, err := media.Parse(s.Data); {
	case err != nil:
		facts.Start = catalogue.Opaque
	case content.Settings != nil && content.Break:
		facts.Start = catalogue.Break
	case content.Settings != nil:
		facts.Start = catalogue.Keyframe
	}
	return s
}

// spoolFile names the chunk's broadcast, since a data folder may have been copied over another. Earlier releases wrote only the spooled.
type spoolFile struct {
	_         struct{} `cbor:",toarray"`
	Broadcast identity.Key
	Chunk     spooled
}

var errOtherBroadcast = errors.New("it is a chunk of another broadcast")

func (s *spool) encode(item *spooled) []byte {
	return codec.EncodeFile(spoolMagic, spoolFile{Broadcast: s.broadcast, Chunk: *item})
}

// parse is parseSpooled for a chunk that must be of this broadcast.
func (s *spool) parse(name string, raw []byte) (spooled, error) {
	var file spoolFile
	named := codec.DecodeFile(raw, spoolMagic, &file) == nil
	// Two keys differ in both halves, while damage to one byte must not cost the chunk.
	if named && !bytes.Equal(file.Broadcast[:16], s.broadcast[:16]) && !bytes.Equal(file.Broadcast[16:], s.broadcast[16:]) {
		return spooled{}, errOtherBroadcast
	}
	return parseSpooled(name, raw)
}

func parseSpooled(name string, raw []byte) (s spooled, err error) {
	var file spoolFile
	err = codec.DecodeFile(raw, spoolMagic, &file)
	if s = file.Chunk; err != nil {
		err = codec.DecodeFile(raw, spoolMagic, &s)
	}
	if errors.Is(err, disk.ErrVersion) {
		return s, err
	}
	if err != nil || s.File.Name != name || s.File.Size != int64(len(s.Data)) || s.File.Hash != sha256.Sum256(s.Data) {
		return s, errSpool
	}
	return s, nil
}

// spool is safe for concurrent use.
type spool struct {
	fs        *writeback.FS
	broadcast identity.Key
	// inherited are the chunks that earlier runs left. It never changes.
	inherited []rpc.ChunkRange

	mu      sync.Mutex
	waiting map[string]bool  // files that are in the queue, or being deposited
	queue   []string         // oldest first
	unread  map[string]error // files that gave a read error, or are of another version
	damaged map[string]bool  // chunks whose files were damaged or never written, and that no keeper has supplied
	marked  map[string]bool  // chunks that have a file with markSuffix
	late    map[string]bool  // chunks of this run that were never broadcast, and that a sender keeps until they are archived
}

// openSpool queues the chunks that an earlier run left.
func openSpool(fsys *writeback.FS) (*spool, error) {
	fsys.Mkdir(".")
	files, err := disk.Folder(fsys, spoolDir)
	slices.SortFunc(files, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	s := &spool{fs: fsys, waiting: map[string]bool{}, unread: map[string]error{}, damaged: map[string]bool{}, marked: map[string]bool{}, late: map[string]bool{}}
	for _, file := range files {
		name, isMark := strings.CutSuffix(file, markSuffix)
		if _, _, own := catalogue.ParseChunkName(chunkName(name)); own && isMark {
			s.marked[name] = true
		} else if own {
			s.enqueue(file)
		}
	}
	for name := range s.marked {
		if !s.waiting[name] {
			s.damaged[name] = true
		}
	}
	s.inherited = s.ranges(maxSpooled).Waiting
	return s, err
}

func spoolPath(file string) string { return spoolDir + "/" + file }

func chunkName(file string) string { return strings.TrimSuffix(file, disk.TempSuffix) }

// put stores a chunk, in memory until the disk takes it. It waits as writeback.FS.Put does.
func (s *spool) put(item *spooled, wait time.Duration) error {
	if waiting, _ := s.count(); waiting >= maxSpooled {
		return store.ErrFull
	}
	if facts := item.File.Facts; facts.Unseen && chain.RecordOf(facts.Link).Tape.ID != 0 {
		s.mu.Lock()
		s.late[item.File.Name] = true
		s.mu.Unlock()
	}
	return s.fs.Put(spoolPath(item.File.Name), s.encode(item), wait)
}

// restore queues a chunk of an earlier run that a peer has supplied.
func (s *spool) restore(c *chunk.Chunk) error {
	item := spooledOf(c)
	if err := s.put(item, 0); err != nil {
		return err
	}
	s.enqueue(item.File.Name)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damaged, item.File.Name)
	return nil
}

// markIfUnsaved leaves a mark for a chunk that is not archived, unless the disk has its bytes.
func (s *spool) markIfUnsaved(name string, refused bool) {
	if refused || !s.fs.Stored(spoolPath(name)) {
		s.mark(name)
	}
}

// mark never blocks.
func (s *spool) mark(name string) {
	s.mu.Lock()
	s.marked[name] = true
	s.mu.Unlock()
	s.fs.Put(spoolPath(name+markSuffix), nil, 0) // it takes no memory, so it is never refused
}

// markLost counts a chunk as lost, unless it waits here.
func (s *spool) markLost(name string) {
	s.mark(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.waiting[name] {
		s.damaged[name] = true
	}
}

// onlyInMemory reports whether a chunk waits for keepers, and the disk does not have it.
func (s *spool) onlyInMemory(name string) bool {
	s.mu.Lock()
	waiting := s.waiting[name]
	s.mu.Unlock()
	return waiting && !s.fs.Stored(spoolPath(name))
}

// read fails with errSpool only for bytes that it has read, and that are wrong.
func (s *spool) read(file string) (item spooled, err error) {
	raw, err := disk.ReadFile(s.fs, spoolPath(file), chunk.MaxSize+1<<10)
	if err == nil {
		item, err = s.parse(chunkName(file), raw)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.unread, file); err != nil && !gone(err) {
		s.unread[file] = fmt.Errorf("%s: %w", spoolPath(file), err)
	}
	return item, err
}

// gone reports whether an error from read means that the file will never give its chunk.
func gone(err error) bool { return errors.Is(err, errSpool) || errors.Is(err, fs.ErrNotExist) }

// unreadable returns the error of a file that is left as it is and tried again, or nil.
func (s *spool) unreadable() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unread) == 0 {
		return nil
	}
	return s.unread[slices.Min(slices.Collect(maps.Keys(s.unread)))]
}

// enqueue has a file deposited, unless that is arranged already.
func (s *spool) enqueue(file string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.waiting[file] {
		s.waiting[file], s.queue = true, append(s.queue, file)
	}
}

// holds reports whether a chunk waits to be deposited.
func (s *spool) holds(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waiting[name] || s.waiting[name+disk.TempSuffix]
}

// ranges names the waiting chunks in up to so many ranges, and counts the rest. It leaves out those in late, which the loss of
// this disk would not take: their sender owes them, and would bring them again under other numbers.
func (s *spool) ranges(most int) (u rpc.Unarchived) {
	s.mu.Lock()
	files := slices.DeleteFunc(slices.Collect(maps.Keys(s.waiting)), func(file string) bool { return s.late[file] })
	s.mu.Unlock()
	for _, file := range files {
		if one, ok := rangeOf(chunkName(file)); ok {
			u.Waiting = append(u.Waiting, one)
		}
	}
	u.Waiting = joinRanges(u.Waiting)
	u.Waiting = u.Waiting[:min(len(u.Waiting), most)]
	u.Unnamed = int64(len(files)) - countWaiting(u)
	return u
}

// next takes the oldest file from the queue. The caller ends with postpone, remove or lose.
func (s *spool) next() (file string, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return "", false
	}
	file, s.queue = s.queue[0], s.queue[1:]
	return file, true
}

// queued returns the files that next has yet to give.
func (s *spool) queued() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.queue)
}

func (s *spool) postpone(file string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, file)
}

// remove deletes the file of a chunk that is archived.
func (s *spool) remove(file string) {
	name := chunkName(file)
	s.mu.Lock()
	marked := s.marked[name]
	delete(s.marked, name)
	s.mu.Unlock()
	if marked {
		s.fs.Remove(spoolPath(name + markSuffix))
	}
	s.fs.Remove(spoolPath(file))
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.waiting, file)
	delete(s.damaged, name)
	delete(s.late, name)
}

// disown stops waiting with a file of another broadcast, and leaves it where it is.
func (s *spool) disown(file string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.waiting, file)
	delete(s.unread, file)
}

// lose gives up on a damaged file, which stays for a person to look into. An
// unfinished one is deleted, and is not known to be a loss unless it has a mark:
// the process may have died before it let viewers have that chunk.
func (s *spool) lose(file string) (lost bool) {
	finished := file == chunkName(file)
	if !finished {
		s.fs.Remove(spoolPath(file))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.waiting, file); finished {
		s.damaged[file] = true
	}
	return s.damaged[chunkName(file)]
}

// lost names the chunks whose files were damaged or never written.
func (s *spool) lost() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.damaged))
}

func (s *spool) count() (waiting, lost int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.waiting)), int64(len(s.damaged))
}
