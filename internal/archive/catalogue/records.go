package catalogue

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"umbra/internal/archive/archived"
)

// A record is a decision of the operator. It is stored as an entry, so it is signed, replicated and kept
// like any other. It looks like empty files of the stream, which no station can register, with a slash in
// their names, which no chunk has. It names no data, needs no acks, and is never listed as an item.
// Of two records about one thing, that with the higher Seq stands.
const (
	withdrawnPrefix = "withdrawn/" // and a hash of the path; the file's Hash is that of the version
	restoredPrefix  = "restored/"
	capitalsPrefix  = "capitals/"           // and hashes of a withdrawn path in lower case, and as it is
	momentPrefix    = archived.MomentPrefix // the file's Time is when it happened

	maxMomentBytes = 256
)

// Record makes the entry for up to MaxFiles decisions.
func Record(decisions ...File) *Entry {
	return &Entry{Telescope: Stream, Shelves: []Shelf{{}}, Files: decisions}
}

// IsRecord reports whether an entry holds decisions, and no items.
func (e *Entry) IsRecord() bool {
	return e.Telescope == Stream && len(e.Files) > 0 && strings.Contains(e.Files[0].Name, "/")
}

// Withdrawal takes one version of a name off the lists, or with undo puts it back.
// It gives away neither the name nor the content.
func Withdrawal(it Item, undo bool) File {
	prefix := withdrawnPrefix
	if undo {
		prefix = restoredPrefix
	}
	return File{Name: prefix + pathDigest(it.Path()), Hash: it.Hash}
}

// Capitals goes with the withdrawal of an item whose path has capitals, so that a name in another case can find it.
func Capitals(it Item) (decision File, needed bool) {
	folded, exact := pathDigest(FoldName(it.Path())), pathDigest(it.Path())
	return File{Name: capitalsPrefix + folded + "/" + exact, Hash: it.Hash}, folded != exact
}

func pathDigest(path string) string {
	sum := sha256.Sum256([]byte(NormalName(path)))
	return fmt.Sprintf("%x", sum[:16])
}

// Moment is a time that the operator has named, such as "Second contact".
type Moment struct {
	Name string    `json:"name"`
	Time time.Time `json:"time"`
}

// Decision records the moment. It replaces an earlier one of that name, in any case.
// With the zero time, it only removes that one.
func (m Moment) Decision() (File, error) {
	name := strings.Join(strings.Fields(m.Name), " ")
	if name == "" || len(name) > maxMomentBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return File{}, fmt.Errorf("a moment's name is 1 to %d bytes of text", maxMomentBytes)
	}
	decision := File{Name: momentPrefix + escapeMoment.Replace(name)}
	if !m.Time.IsZero() {
		decision.Time = Nanos(m.Time)
	}
	return decision, nil
}

// A moment's name is one part of a path, whatever slashes and dots it has.
var escapeMoment = strings.NewReplacer("%", "%25", "/", "%2F", ".", "%2E")

func momentName(f File) string {
	name, _ := archived.MomentIn(f.Name)
	return name
}

// momentKey is the same for "Second contact", "second-contact" and "C2".
func momentKey(name string) string {
	key := strings.Join(strings.FieldsFunc(FoldName(name), func(r rune) bool { return unicode.IsSpace(r) || r == '-' || r == '_' }), " ")
	return cmp.Or(contacts[key], key)
}

var contacts = map[string]string{"c1": "first contact", "c2": "second contact", "c3": "third contact", "c4": "fourth contact"}

// hashStart is the start of a SHA-256, which tells the versions of one name apart.
type hashStart uint64

func startOf(hash [sha256.Size]byte) hashStart { return hashStart(binary.BigEndian.Uint64(hash[:])) }

// Records are the decisions that stand. The zero value has none.
type Records struct {
	withdrawals map[versionKey]File
	outranked   map[versionKey][]uint64 // the Seq of each other decision about a version
	byPath      map[string][]versionKey // those versions, by the digest of their path, and of that in lower case
	hashes      map[hashStart]bool      // of those versions, which spares most files the digest of their path
	moments     map[string]File         // by momentKey
	settings    map[string]File         // by key
	oldBreaks   []Setting               // the records of times off air that others have outranked
	shared      bool                    // a clone has the same maps, so they must not change
	last        uint64                  // the highest Seq
	off         int64                   // how many versions are off the lists
}

// versionKey is a version's hash, and its path's digest.
type versionKey struct {
	hash hashStart
	path string
}

// Note takes in a record, in any order.
func (r *Records) Note(e *Entry) {
	if r.moments == nil {
		r.withdrawals, r.hashes, r.moments, r.settings = map[versionKey]File{}, map[hashStart]bool{}, map[string]File{}, map[string]File{}
		r.outranked, r.byPath = map[versionKey][]uint64{}, map[string][]versionKey{}
	} else if r.shared {
		r.withdrawals, r.hashes, r.moments, r.settings = maps.Clone(r.withdrawals), maps.Clone(r.hashes), maps.Clone(r.moments), maps.Clone(r.settings)
		r.outranked, r.byPath = maps.Clone(r.outranked), maps.Clone(r.byPath)
	}
	r.shared = false
	for _, f := range e.Files {
		kind, key, _ := strings.Cut(f.Name, "/")
		switch start := startOf(f.Hash); kind + "/" {
		case withdrawnPrefix, restoredPrefix:
			r.hashes[start] = true
			r.noteWithdrawal(versionKey{start, key}, f)
		case capitalsPrefix:
			folded, exact, _ := strings.Cut(key, "/")
			r.file(versionKey{start, exact}, folded)
		case momentPrefix:
			decide(r.moments, momentKey(momentName(f)), f)
		case settingPrefix:
			key, _, _ = strings.Cut(key, "/")
			r.noteSetting(key, f)
		default:
			continue
		}
		r.last = max(r.last, f.Seq)
	}
}

func (r *Records) file(version versionKey, under string) {
	if !slices.Contains(r.byPath[under], version) {
		r.byPath[under] = append(slices.Clip(r.byPath[under]), version) // a clone may share the slice
	}
}

func (r *Records) noteWithdrawal(version versionKey, f File) {
	if old, ok := r.withdrawals[version]; !ok {
		r.file(version, version.path)
	} else if old.Seq != f.Seq {
		if lower := min(old.Seq, f.Seq); !slices.Contains(r.outranked[version], lower) {
			r.outranked[version] = append(slices.Clip(r.outranked[version]), lower) // a clone may share the slice
		}
	}
	r.off += decide(r.withdrawals, version, f)
}

// decide lets a decision stand if it outranks the one before. It returns how many more versions are then off the lists.
func decide[Key comparable](standing map[Key]File, key Key, f File) int64 {
	old, ok := standing[key]
	if ok && cmp.Or(cmp.Compare(f.Seq, old.Seq), strings.Compare(f.Name, old.Name), cmp.Compare(f.Time, old.Time)) <= 0 {
		return 0
	}
	standing[key] = f
	return takenOff(f) - takenOff(old)
}

// IsWithdrawal reports whether a decision takes a version off the lists.
func IsWithdrawal(decision File) bool { return strings.HasPrefix(decision.Name, withdrawnPrefix) }

// takenOff is how many versions a decision takes off the lists.
func takenOff(decision File) int64 {
	if IsWithdrawal(decision) {
		return 1
	}
	return 0
}

// clone puts the copying off until either changes, since every page takes one.
func (r *Records) clone() Records {
	r.shared = true
	return *r
}

// Withdrawn reports whether an item has been taken off the lists.
func (r *Records) Withdrawn(it Item) bool {
	return r.hashes[startOf(it.Hash)] && r.withdrew(it.Path(), startOf(it.Hash))
}

func (r *Records) withdrew(path string, hash hashStart) bool {
	return strings.HasPrefix(r.withdrawals[versionKey{hash, pathDigest(path)}].Name, withdrawnPrefix)
}

// Moments lists the named moments in the order of their times.
func (r *Records) Moments() []Moment {
	moments := []Moment{}
	for _, key := range slices.Sorted(maps.Keys(r.moments)) {
		if f := r.moments[key]; f.Time != 0 {
			moments = append(moments, Moment{momentName(f), time.Unix(0, f.Time).UTC()})
		}
	}
	slices.SortStableFunc(moments, func(a, b Moment) int { return a.Time.Compare(b.Time) })
	return moments
}

// IsHeading reports whether a decision is the one that stands about the title, or about a moment.
func (r *Records) IsHeading(f File) bool {
	h, ok := archived.HeadingIn(f.Name)
	stands := r.moments[momentKey(h.Text)]
	if h.IsTitle {
		stands = r.settings[base64.RawURLEncoding.EncodeToString([]byte(archived.TitleKey))]
	}
	return ok && stands.Seq == f.Seq
}

// NextDecision is a Seq that outranks every record in the catalogue. It follows the
// clock too, so that it most likely outranks those that this disk has lost.
func (c *Catalogue) NextDecision(now time.Time) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.records.last+1, uint64(max(Nanos(now), 0)))
}

// RecordCount is how many of the entries are records.
func (c *Catalogue) RecordCount() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.names.records)
}

// Withdrawn returns the places of those of an entry's files that are off the lists.
func (c *Catalogue) Withdrawn(e *Entry) (files []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, it := range e.Items() {
		if c.records.Withdrawn(it) {
			files = append(files, i)
		}
	}
	return files
}
