package membership

import (
	"encoding/binary"
	"math"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
)

const (
	// maxFileBytes is a full roster as Save writes it.
	maxFileBytes = maxBytes + 1<<20

	fileMagic = "UMBR\x00\x00\x00\x01" // and the format's version
)

// Digest summarises the roster, so that a peer can tell which records this one lacks.
func (r *Roster) Digest(now time.Duration) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	digest := make([]byte, 0, len(r.members)*rpc.DigestLineBytes)
	for _, m := range r.list {
		digest = binary.BigEndian.AppendUint64(digest, uint64(tagOf(m.record.Key)))
		digest = binary.BigEndian.AppendUint32(digest, uint32(m.record.Version))
		digest = binary.BigEndian.AppendUint32(digest, uint32(min((now-m.heard).Milliseconds()+1, math.MaxUint32)))
	}
	return digest
}

// Compare updates when each keeper was last heard from, using another peer's digest, and returns about
// budget bytes of the records which that peer lacks. made is the earliest time at which the digest can
// have been made. If time in transit were ignored, two peers could pass a dead keeper's silence to and fro
// without it ever growing.
func (r *Roster) Compare(now, made time.Duration, digest []byte, budget int) (news []rpc.News) {
	r.mu.Lock()
	defer r.mu.Unlock()
	current := map[*member]bool{}
	for ; len(digest) >= rpc.DigestLineBytes; digest = digest[rpc.DigestLineBytes:] {
		if m := r.members[tag(binary.BigEndian.Uint64(digest))]; m != nil {
			current[m] = int32(binary.BigEndian.Uint32(digest[8:])-uint32(m.record.Version)) >= 0
			m.heard = max(m.heard, made-time.Duration(binary.BigEndian.Uint32(digest[12:]))*time.Millisecond)
		}
	}
	for m := range r.all(now) {
		if !current[m] && budget > 0 {
			news = append(news, rpc.News{Record: m.record.Raw, Silence: now - m.heard})
			budget -= len(m.record.Raw)
		}
	}
	return news
}

// Learn takes in news that was gathered no earlier than made. It stops at the
// first record that is not genuine.
func (r *Roster) Learn(now, made time.Duration, news []rpc.News) error {
	for _, n := range news {
		rec, err := ParseRecord(r.broadcast, n.Record)
		if err != nil {
			return err
		}
		r.Add(now, rec, now-made+min(max(n.Silence, 0), maxMemory))
	}
	return nil
}

type rosterOnDisk struct {
	Saved    int64 // Unix seconds
	Holdings Holdings
	News     []rpc.News
	// OwnSilences has an origin's Roster.OwnSilence for each keeper, or neverHeard.
	OwnSilences []ownSilence `cbor:",omitempty"`
}

const neverHeard = -1

type ownSilence struct {
	_       struct{} `cbor:",toarray"`
	Keeper  tag
	Silence time.Duration
}

// Save gives the roster as a file.
func (r *Roster) Save(now time.Duration, wall time.Time) []byte {
	return r.saveWith(now, wall, Holdings{})
}

func (r *Roster) saveWith(now time.Duration, wall time.Time, held Holdings) []byte {
	return codec.EncodeFile(fileMagic, rosterOnDisk{wall.Unix(), held, r.Compare(now, now, nil, math.MaxInt), r.ownSilences(now)})
}

func (r *Roster) ownSilences(now time.Duration) (silences []ownSilence) {
	if !r.ofOrigin {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.list {
		own := ownSilence{Keeper: tagOf(m.record.Key), Silence: neverHeard}
		if m.met != 0 {
			own.Silence = max(now-m.met, 0)
		}
		silences = append(silences, own)
	}
	return silences
}

// Load reads what Save returned. The time since then counts as silence, but no keeper is dropped for it,
// because these addresses may be the only ones that still work.
func (r *Roster) Load(now time.Duration, wall time.Time, data []byte) error {
	var f rosterOnDisk
	if err := codec.DecodeFile(data, fileMagic, &f); err != nil {
		return err
	}
	off := min(max(wall.Sub(time.Unix(f.Saved, 0)), 0), maxMemory)
	r.savedAt = now - off
	var failure error
	for _, n := range f.News {
		rec, err := ParseRecord(r.broadcast, n.Record)
		if err != nil {
			failure = err
			continue
		}
		r.Add(now, rec, 0)
		r.update(rec.Key, func(m *member) {
			m.heard = now - off - min(max(n.Silence, 0), maxMemory)
			m.since -= now - m.heard
			if len(f.OwnSilences) == 0 { // as an earlier release wrote it
				m.met = min(m.heard, -1)
			}
		})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, own := range f.OwnSilences {
		if m := r.members[own.Keeper]; m != nil && own.Silence != neverHeard {
			m.met = min(now-off-min(max(own.Silence, 0), maxMemory), -1)
		}
	}
	return failure
}

// SinceSaved returns how long ago the file that Load read was written, or how long the node has run if there was none.
// A keeper that was there then has been silent as long, whenever it left.
func (r *Roster) SinceSaved(now time.Duration) time.Duration { return now - r.savedAt }
