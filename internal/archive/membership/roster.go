package membership

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

const (
	// maxBytes and rpc.MaxKeepers bound a roster. Beyond them, the keepers that have been silent longest are dropped.
	maxBytes = 32 << 20
	// maxPerHost keeps one address from filling it.
	maxPerHost = 16
	maxHints   = 4096 // for one keeper

	// A keeper is forgotten once it has been silent for as long as it had been a keeper, but at least
	// MinMemory and at most maxMemory. That holds for an empty one too, since an origin on an old disk may ask it about revocations.
	// An empty one that is not open, as after retiring, is forgotten after retiredMemory.
	MinMemory     = 24 * time.Hour
	maxMemory     = 30 * 24 * time.Hour
	retiredMemory = 15 * time.Minute
	// distrustFor is how long a keeper that failed an audit does not count.
	distrustFor = 24 * time.Hour
)

// Roster is safe for concurrent use.
type Roster struct {
	savedAt   time.Duration // in node time; only Load sets it
	broadcast identity.Key
	counts    func(netip.AddrPort) bool
	ofOrigin  bool // so its file has rosterOnDisk.OwnSilences

	mu      sync.Mutex
	members map[tag]*member
	list    []*member // the same, in an order that depends on nothing but what the roster was told
	bytes   int
	former  []formerKeeper // the earliest to be forgotten first
}

// formerKeeper is where a keeper was that has been forgotten. It may have been off only for as long as this peer was.
type formerKeeper struct {
	rpc.Contact
	until time.Duration
}

// tag is the start of a key. Of two keys with one tag, the first is kept.
type tag uint64

func tagOf(key identity.Key) tag { return tag(binary.BigEndian.Uint64(key[:])) }

type member struct {
	index  int // in Roster.list
	record *Record
	heard  time.Duration // by anybody, as far as gossip tells
	since  time.Duration // it has been a keeper at least since then

	// The rest is what this peer has observed itself. It takes precedence over gossip, and is not passed
	// on.
	met             time.Duration // when it last answered a call or asked for gossip, or zero; negative if that was before the start
	failing         bool
	firstFail       time.Duration
	lastFail        time.Duration
	distrustedUntil time.Duration
	rivalChecks     int                             // calls to it and its rivals, since it last started or moved
	nextRivalCheck  time.Duration                   // the earliest for the next
	lostToRival     bool                            // it was silent while a rival answered
	lostAt          time.Duration                   // at this time
	hints           map[store.ShortID]time.Duration // acks that its record may not show yet; until when
}

// NewRoster returns an empty roster. counts reports whether copies at an address count. Keepers at other
// addresses are treated as unreachable.
func NewRoster(broadcast identity.Key, counts func(netip.AddrPort) bool) *Roster {
	return &Roster{broadcast: broadcast, counts: counts, members: map[tag]*member{}}
}

func (r *Roster) find(key identity.Key) *member {
	if m := r.members[tagOf(key)]; m != nil && m.record.Key == key {
		return m
	}
	return nil
}

// update changes a known keeper.
func (r *Roster) update(key identity.Key, change func(*member)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.find(key); m != nil {
		change(m)
	}
}

func forgotten(rec *Record, silence time.Duration) bool {
	return silence > min(max(rec.Tenure, MinMemory), maxMemory) || rec.Count() == 0 && !rec.Open && silence > retiredMemory
}

// Add takes in a record whose keeper was heard from so long ago.
func (r *Roster) Add(now time.Duration, rec *Record, silence time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := now - max(silence, 0)
	m := r.members[tagOf(rec.Key)]
	switch {
	case m == nil && (forgotten(rec, silence) || !r.roomOnHost(rec, heard)):
		return
	case m == nil:
		m = &member{index: len(r.list), record: rec, heard: heard, since: now}
		r.members[tagOf(rec.Key)], r.list = m, append(r.list, m)
		r.bytes += len(rec.Raw)
	case m.record.Key != rec.Key:
		return
	case rec.Version > m.record.Version:
		if !placement.SameNetwork(rec.Addr.Addr(), m.record.Addr.Addr()) && !r.roomOnHost(rec, heard) {
			r.remove(m)
			return
		}
		if rec.Addr != m.record.Addr || rec.Open != m.record.Open || rec.Uptime < m.record.Uptime {
			m.failing, m.rivalChecks = false, 0
		}
		if rec.Uptime < m.record.Uptime {
			m.hints = nil // it may have restarted on an old disk
		}
		r.bytes += len(rec.Raw) - len(m.record.Raw)
		m.record = rec
		maps.DeleteFunc(m.hints, func(id store.ShortID, _ time.Duration) bool { return rec.Claims(id) })
	}
	m.heard, m.since = max(m.heard, heard), min(m.since, now-min(rec.Tenure, 2*maxMemory))
	for len(r.members) > rpc.MaxKeepers || r.bytes > maxBytes {
		r.remove(slices.MinFunc(r.list, dropFirst))
	}
}

// dropFirst orders members for removal: those that failed to answer, then those that have been silent
// longest.
func dropFirst(a, b *member) int {
	switch {
	case a.failing != b.failing && a.failing, a.failing == b.failing && a.heard < b.heard:
		return -1
	case a.failing == b.failing && a.heard == b.heard:
		return bytes.Compare(a.record.Key[:], b.record.Key[:])
	}
	return 1
}

func (r *Roster) roomOnHost(rec *Record, heard time.Duration) bool {
	var neighbours []*member
	for _, m := range r.list {
		if placement.SameNetwork(m.record.Addr.Addr(), rec.Addr.Addr()) {
			neighbours = append(neighbours, m)
		}
	}
	if len(neighbours) < maxPerHost {
		return true
	}
	least := slices.MinFunc(neighbours, dropFirst)
	if !least.failing && least.heard > heard-time.Minute {
		return false
	}
	r.remove(least)
	return true
}

func (r *Roster) remove(m *member) {
	r.bytes -= len(m.record.Raw)
	delete(r.members, tagOf(m.record.Key))
	last := r.list[len(r.list)-1]
	r.list[m.index], last.index = last, m.index
	r.list = slices.Delete(r.list, len(r.list)-1, len(r.list))
}

// all iterates over the members from a pseudo-random start, so that taking the first few favours nobody.
func (r *Roster) all(now time.Duration) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		start, _ := bits.Mul64(uint64(now)*0x9e3779b97f4a7c15, uint64(len(r.list)))
		for i := range r.list {
			if !yield(r.list[(int(start)+i)%len(r.list)]) {
				return
			}
		}
	}
}

// Expire drops what is too old to matter.
func (r *Roster) Expire(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range slices.Backward(r.list) {
		maps.DeleteFunc(m.hints, func(_ store.ShortID, until time.Duration) bool { return until <= now })
		if !forgotten(m.record, now-m.heard) {
			continue
		}
		if r.remove(m); m.record.Open && len(r.former) < rpc.MaxKeepers {
			r.former = append(r.former, formerKeeper{rpc.To(&m.record.Keeper), now + MinMemory})
		}
	}
	r.former = slices.DeleteFunc(r.former, func(k formerKeeper) bool { return k.until <= now || r.members[tagOf(k.Key)] != nil })
}

// Former returns the keepers that were forgotten within the last MinMemory. If all keepers were off for long, the
// first two that meet forget the rest. Without these addresses, such groups might never find each other again.
func (r *Roster) Former() (contacts []rpc.Contact) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, k := range r.former {
		contacts = append(contacts, k.Contact)
	}
	return contacts
}

// Reached notes that the keeper answered at its address.
func (r *Roster) Reached(now time.Duration, key identity.Key) {
	r.update(key, func(m *member) { m.heard, m.met, m.failing = now, now, false })
}

// NoteCall notes that the keeper has called this peer, or answered a call that began then.
func (r *Roster) NoteCall(now time.Duration, key identity.Key) {
	r.update(key, func(m *member) { m.met = max(m.met, now) })
}

// MetSince reports whether this peer has itself heard a keeper after a node time. Silence cannot show that, since gossip that comes late shortens it.
func (r *Roster) MetSince(at time.Duration, key identity.Key) (met bool) {
	r.update(key, func(m *member) { met = m.met > max(at, 0) })
	return met
}

// OwnSilence returns for how long this peer has not heard a keeper itself. One that it has never heard may have left at any time, and gets the longest duration.
func (r *Roster) OwnSilence(now time.Duration, key identity.Key) time.Duration {
	silence := time.Duration(math.MaxInt64)
	r.update(key, func(m *member) {
		if m.met != 0 {
			silence = now - m.met
		}
	})
	return silence
}

// Missed notes that the keeper did not answer. The time from the first miss to the last counts as silence
// whatever gossip says, so other peers cannot make a dead keeper seem alive.
func (r *Roster) Missed(now time.Duration, key identity.Key) {
	r.update(key, func(m *member) {
		if !m.failing {
			m.failing, m.firstFail = true, now
		}
		m.lastFail = now
	})
}

// Disputed returns a keeper that this peer missed, though gossip has heard
// from it since: the one that has waited longest for another try.
func (r *Roster) Disputed() (rec *Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var oldest time.Duration
	for _, m := range r.list {
		if m.failing && m.record.Open && m.heard > m.lastFail && (rec == nil || m.lastFail < oldest) {
			rec, oldest = m.record, m.lastFail
		}
	}
	return rec
}

// Distrust stops counting a keeper that could not show what it claims.
func (r *Roster) Distrust(now time.Duration, key identity.Key) {
	r.update(key, func(m *member) { m.distrustedUntil = now + distrustFor })
}

// Distrusted reports whether a keeper has failed an audit lately.
func (r *Roster) Distrusted(now time.Duration, key identity.Key) (distrusted bool) {
	r.update(key, func(m *member) { distrusted = now < m.distrustedUntil })
	return distrusted
}

// Hint counts a keeper as a holder until then, or until its record says so.
func (r *Roster) Hint(key identity.Key, id store.ShortID, until time.Duration) {
	r.update(key, func(m *member) {
		if m.hints == nil {
			m.hints = map[store.ShortID]time.Duration{}
		}
		if len(m.hints) < maxHints && !m.record.Claims(id) {
			m.hints[id] = until
		}
	})
}

// Record returns a keeper's newest record, or nil.
func (r *Roster) Record(key identity.Key) (rec *Record) {
	r.update(key, func(m *member) { rec = m.record })
	return rec
}

// Age returns for how long a keeper has been one, at least. Its record's Tenure stands still until it signs the next.
func (r *Roster) Age(now time.Duration, key identity.Key) (age time.Duration) {
	r.update(key, func(m *member) { age = now - m.since })
	return age
}

// Len is how many keepers are known.
func (r *Roster) Len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.members)
}

// View returns a copy of what is known of every keeper, and for each of the
// sorted ids those among them that claim it.
func (r *Roster) View(now time.Duration, ids []store.ShortID) (keepers []*placement.Keeper, holders [][]*placement.Keeper) {
	r.mu.Lock()
	defer r.mu.Unlock()
	copies := make([]placement.Keeper, len(r.members))
	holders = make([][]*placement.Keeper, len(ids))
	for m := range r.all(now) {
		k := &copies[len(keepers)]
		*k = m.record.Keeper
		k.Silence = now - m.heard
		if m.failing {
			k.Silence = max(k.Silence, m.lastFail-m.firstFail)
		}
		k.Open = k.Open && now >= m.distrustedUntil && !m.displaced() && r.counts(k.Addr)
		keepers = append(keepers, k)
		m.record.claimed(ids, func(i int) { holders[i] = append(holders[i], k) })
		for id := range m.hints {
			if i, ok := slices.BinarySearch(ids, id); ok {
				holders[i] = append(holders[i], k)
			}
		}
	}
	return keepers, holders
}
