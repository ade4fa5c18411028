package registrar

import (
	"math"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

const (
	// underWayFor is how long a chunk may take from the feed into the catalogue, or into the spool's queue.
	underWayFor = 2 * liveTimeout
	// airedFor is how long a chunk gives the show a picture, if no chunk continues it.
	airedFor = 1250 * time.Millisecond
)

// sentSeconds knows what has become of senders' seconds. It is only in memory: the catalogue has all that is final, and a
// second that is brought twice is in the show once. The zero value is ready for concurrent use.
type sentSeconds struct {
	mu       sync.Mutex
	held     map[sent.ID]heldSecond
	archived map[sent.ID]uint8        // how many pictures
	aired    map[int64][]chunk.Moment // by airedSlot, of chunks from any source
	// uncounted has the prints of the archived chunks that have more pictures than can be counted.
	uncounted map[sent.ID][]uint32
	// dependent says of each held or archived second whether it begins with no keyframe.
	dependent map[sent.ID]bool
	// airedUntil is the date of the live stream's newest chunk.
	airedUntil unit.Instant
	// continued has the date of each chunk that is no break, under the number of the chunk before. A long exposure lasts until then.
	continued map[uint64]unit.Instant

	reading     sync.Mutex // it guards what follows
	read        catalogue.Heads
	unannounced []catalogue.Item
}

// heldSecond is the longest chunk of a second that this process has been given.
type heldSecond struct {
	name     string
	pictures media.Pictures
	askedAt  time.Duration // first, or last while it was in the spool's queue; in node time
}

func airedSlot(at unit.Instant) int64 { return int64(at) / int64(media.MaxSpan.Duration()) }

// noteAired takes a chunk of the live stream. The caller holds mu.
func (s *sentSeconds) noteAired(at chunk.Moment, isBreak bool) {
	if s.airedUntil = max(s.airedUntil, at.Time); !isBreak {
		s.continued[at.Seq-1] = at.Time
	}
	if slot := airedSlot(at.Time); !slices.Contains(s.aired[slot], at) {
		s.aired[slot] = append(s.aired[slot], at)
	}
}

func (s *sentSeconds) hadPicture(at unit.Instant) (had, known bool) {
	s.lock()
	defer s.mu.Unlock()
	covers := func(c chunk.Moment) bool { return c.Time <= at && at < max(c.Time.Add(airedFor), s.continued[c.Seq]) }
	had = slices.ContainsFunc(s.aired[airedSlot(at)], covers) || slices.ContainsFunc(s.aired[airedSlot(at)-1], covers)
	return had, had || at < s.airedUntil
}

// lock also makes the maps.
func (s *sentSeconds) lock() {
	s.mu.Lock()
	if s.held == nil {
		s.held, s.archived, s.aired = map[sent.ID]heldSecond{}, map[sent.ID]uint8{}, map[int64][]chunk.Moment{}
		s.continued, s.uncounted, s.dependent = map[uint64]unit.Instant{}, map[sent.ID][]uint32{}, map[sent.ID]bool{}
	}
}

// hold notes a chunk that is on its way to keepers.
func (s *sentSeconds) hold(c *chunk.Chunk, record chain.Record) {
	id, pictures := record.Tape.Second(c.Seq), media.Pictures{}
	if !id.IsZero() {
		pictures = media.PicturesOf(c.Bytes())
	}
	content, _ := media.Parse(c.Bytes())
	s.lock()
	defer s.mu.Unlock()
	if !record.Late {
		s.noteAired(chunk.Moment{Seq: c.Seq, Time: c.Time}, content.Break)
	}
	if !id.IsZero() && pictures.Count >= s.held[id].pictures.Count {
		s.held[id] = heldSecond{name: catalogue.ChunkName(c.Run, c.Seq), pictures: pictures}
		s.dependent[id] = content.Settings == nil
	}
}

func (s *sentSeconds) noteArchived(it catalogue.Item) {
	record := chain.RecordOf(it.Facts.Link)
	id := record.Tape.Second(it.Seq)
	s.lock()
	defer s.mu.Unlock()
	if !record.Late {
		s.noteAired(chunk.Moment{Seq: it.Seq, Time: unit.Instant(it.Time)}, it.Facts.Start == catalogue.Break)
	}
	if id.IsZero() {
		return
	}
	s.archived[id], s.dependent[id] = max(s.archived[id], it.Facts.Count), it.Facts.Start == catalogue.NoKeyframe
	if it.Facts.Count == math.MaxUint8 {
		s.uncounted[id] = append(s.uncounted[id], it.Facts.Print)
	}
	if s.hasArchived(id, s.held[id].pictures) {
		delete(s.held, id)
	}
}

// hasArchived reports whether some archived chunk has all those pictures of a second. The caller holds mu.
func (s *sentSeconds) hasArchived(id sent.ID, pictures media.Pictures) bool {
	if pictures.Count == math.MaxUint8 {
		return slices.Contains(s.uncounted[id], pictures.Print)
	}
	return s.archived[id] >= max(1, pictures.Count)
}

// ReadSent takes the entries that have come since its last call, for FateOf and HadPicture.
func (r *Registrar) ReadSent() error {
	s := &r.stream.feed.sent
	s.reading.Lock()
	defer s.reading.Unlock()
	settle := func(it catalogue.Item) bool {
		settled := !r.unannounced.has(it.Entry)
		if settled {
			s.noteArchived(it)
		}
		return settled
	}
	s.unannounced = slices.DeleteFunc(s.unannounced, settle)
	heads := r.Catalogue.Heads()
	chunks, _ := catalogue.Filter{Telescope: catalogue.Stream}.Matcher()
	err := r.Catalogue.Search(s.read, chunks, func(_ catalogue.Signed, items []catalogue.Item) bool {
		s.unannounced = append(s.unannounced, slices.DeleteFunc(items, settle)...)
		return true
	})
	if err == nil {
		s.read = heads
	}
	return err
}

// FateOf returns sent.Archived or sent.Held, or sent.Wanted if this origin lacks some of a second's pictures.
func (r *Registrar) FateOf(second sent.Second) sent.Fate {
	s := &r.stream.feed.sent
	s.lock()
	defer s.mu.Unlock()
	held, isHeld := s.held[second.ID]
	switch {
	case s.hasArchived(second.ID, media.Pictures{Count: second.Pictures, Print: second.Print}):
		return sent.Archived
	case !isHeld || held.pictures.Count < second.Pictures || second.Pictures == math.MaxUint8 && held.pictures.Print != second.Print:
		return sent.Wanted
	case held.askedAt == 0 || r.stream.spool.holds(held.name):
		held.askedAt = r.Now()
		s.held[second.ID] = held
	case r.Now()-held.askedAt > underWayFor:
		delete(s.held, second.ID)
		return sent.Wanted
	}
	return sent.Held
}

// LeadsIn reports whether the next second of a tape is held or archived, and cannot be decoded without this one.
func (r *Registrar) LeadsIn(id sent.ID) bool {
	s := &r.stream.feed.sent
	s.lock()
	defer s.mu.Unlock()
	return s.dependent[sent.ID{Tape: id.Tape, Number: id.Number + 1}]
}

// HadPicture reports whether the show had any source at some time. That it had none is known only once a later chunk is whole.
func (r *Registrar) HadPicture(at unit.Instant) (had, known bool) {
	return r.stream.feed.sent.hadPicture(at)
}

// ReachesQuorum reports whether enough keepers answer to archive anything. They would tell of the other origin's decisions.
func (r *Registrar) ReachesQuorum() bool {
	present, _ := r.View(nil)
	return areQuorum(placement.Only(present, func(k *placement.Keeper) bool { return k.Machine != r.Machine }))
}

// HasHadTwoOrigins reports whether this origin or its keepers know of a second one.
func (r *Registrar) HasHadTwoOrigins() bool { return r.checkpointer.isPaired() }

// UnreadFor returns how long ago the catalogue last had all that either origin had archived. That grows in a split with keepers on both sides.
func (r *Registrar) UnreadFor() time.Duration {
	c := r.checkpointer
	c.mu.Lock()
	defer c.mu.Unlock()
	return r.Now() - c.covered
}
