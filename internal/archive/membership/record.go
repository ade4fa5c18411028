package membership

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
)

const (
	prefixBytes = 8 + 2
	shortBytes  = 8
)

// Record is a keeper's signed statement of its address, its room and its shelves. It is immutable.
type Record struct {
	placement.Keeper
	Version uint64 // higher replaces lower
	// Raw is the version, the length of the encoded Keeper, the Keeper, the
	// shelves in rising order, and the signature.
	Raw     []byte
	shelves []byte // part of Raw
}

// SignRecord makes a keeper's own record. shelves must be sorted.
func SignRecord(private ed25519.PrivateKey, broadcast identity.Key, version uint64, k placement.Keeper, shelves []store.ShortID) *Record {
	k.Key, k.Silence = identity.KeyOf(private), 0
	self := codec.Encode(&k)
	body := append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, version), uint16(len(self))), self...)
	for _, id := range shelves {
		body = binary.BigEndian.AppendUint64(body, uint64(id))
	}
	raw := sign.Record.Sign(private, broadcast, body)
	return &Record{Keeper: k, Version: version, Raw: raw, shelves: raw[prefixBytes+len(self) : len(body)]}
}

// ParseRecord checks a record's form and signature, and keeps raw.
func ParseRecord(broadcast identity.Key, raw []byte) (*Record, error) {
	errForm := errors.New("a keeper's record is malformed")
	if len(raw) < prefixBytes+sign.Size || len(raw) > rpc.MaxRecordBytes {
		return nil, errForm
	}
	rest, length := raw[prefixBytes:len(raw)-sign.Size], int(binary.BigEndian.Uint16(raw[8:]))
	if length > len(rest) || (len(rest)-length)%shortBytes != 0 {
		return nil, errForm
	}
	r := &Record{Version: binary.BigEndian.Uint64(raw), Raw: raw, shelves: rest[length:]}
	if err := codec.Decode(rest[:length], &r.Keeper); err != nil {
		return nil, errForm
	}
	if min(r.Quota, r.Free, r.Spare, int64(r.Tenure), int64(r.Uptime)) < 0 || r.Addr.Addr().Zone() != "" || r.OtherAddr.Addr().Zone() != "" {
		return nil, errForm
	}
	if _, err := sign.Record.Open(r.Key, broadcast, raw); err != nil {
		return nil, err
	}
	return r, nil
}

// Count is how many shelves the keeper claims.
func (r *Record) Count() int { return len(r.shelves) / shortBytes }

func (r *Record) shelf(i int) store.ShortID {
	return store.ShortID(binary.BigEndian.Uint64(r.shelves[i*shortBytes:]))
}

// Claims reports whether the keeper says that it holds a shelf. One that lists
// its shelves out of order only hides some of them.
func (r *Record) Claims(id store.ShortID) bool {
	i := sort.Search(r.Count(), func(i int) bool { return r.shelf(i) >= id })
	return i < r.Count() && r.shelf(i) == id
}

// claimed calls found, in rising order, with the index of each of the sorted
// ids that the keeper claims. It searches the longer list.
func (r *Record) claimed(ids []store.ShortID, found func(int)) {
	if len(ids) <= r.Count() {
		for i, id := range ids {
			if r.Claims(id) {
				found(i)
			}
		}
		return
	}
	next := 0
	for j := range r.Count() {
		if i, ok := slices.BinarySearch(ids, r.shelf(j)); ok && i >= next {
			found(i)
			next = i + 1
		}
	}
}
