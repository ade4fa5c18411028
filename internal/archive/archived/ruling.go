package archived

// A keeper leaves out of its list what is withdrawn or from off air, with the code that programs use. A page need not
// judge that again. It must only not go by a keeper that has missed such a decision, and this file sees to that.

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"umbra/internal/net/identity"
)

// keptBytes is the size of one range in Ruling.Kept.
const keptBytes = runDigits + 8 + 8

// Ruling follows a List, as a second value in CBOR, once the catalogue has a decision that can take chunks out of the show.
type Ruling struct {
	_ struct{} `cbor:",toarray"`
	// Records has the last such record of each log, as it was signed. They must be within the list's Heads.
	Records [][]byte
	// Kept is from Kept. It has the whole show, also after the list of a part.
	Kept []byte
}

// Kept packs chunks as ranges in ascending order. Each has the run as in a name, and its first and last number.
func Kept(chunks []Place) (ranges []byte) {
	var keys []string
	for _, at := range chunks {
		if len(at.Run) == runDigits {
			keys = append(keys, keyOf(at))
		}
	}
	slices.Sort(keys)
	var last Place
	for _, key := range keys {
		at := Place{Run: key[:runDigits]}
		if at.Seq = binary.BigEndian.Uint64([]byte(key[runDigits:])); at.Follows(last) {
			ranges = ranges[:len(ranges)-8]
		} else {
			ranges = append(ranges, key...)
		}
		ranges, last = append(ranges, key[runDigits:]...), at
	}
	return ranges
}

// keyOf sorts by run, and then by number.
func keyOf(at Place) string { return string(binary.BigEndian.AppendUint64([]byte(at.Run), at.Seq)) }

// keeps reports whether the keeper's Ruling has a chunk.
func (k *listed) keeps(at Place) bool {
	key := keyOf(at)
	end := keptBytes * sort.Search(len(k.kept)/keptBytes, func(i int) bool { return string(k.kept[i*keptBytes:][:keptBytes-8]) > key })
	return end > 0 && string(k.kept[end-keptBytes:][:runDigits]) == at.Run && at.Seq <= binary.BigEndian.Uint64(k.kept[end-8:])
}

// ruling reads a Ruling, if there is one. It returns how far a catalogue must reach to have its records.
func (r *items) ruling(origin identity.Key) (decided Heads, kept []byte, _ error) {
	r.length()
	decided = Heads{}
	for range r.length() {
		entry := r.text()
		first, files, err := openFiles(origin, entry)
		if err != nil {
			return nil, nil, err
		} else if files < 1 || !strings.Contains(first.file().name, "/") {
			return nil, nil, errMalformed
		}
		log := binary.BigEndian.Uint64(entry)
		decided[log] = max(decided[log], binary.BigEndian.Uint32(entry[8:])+1)
	}
	return decided, r.text(), nil
}

// stands reports whether, for each decision that a keeper has shown, some keeper that has it still has the chunk in its show.
func (s *Survey) stands(at Place) bool {
logs:
	for log, count := range s.decided {
		for _, k := range s.keepers {
			if k.heads[log] >= count && k.keeps(at) {
				continue logs
			}
		}
		return false
	}
	return true
}

// witnesses returns how far the lists reach that the show rests on, and their number. Once a decision
// has taken any chunk out, those are the lists of the keepers that have every decision.
func (s *Survey) witnesses() (reached Heads, lists int) {
	reached, overruled := Heads{}, false
	for _, k := range s.keepers {
		if !s.decided.Ahead(k.heads) {
			reached, lists = reached.Furthest(k.heads), lists+1
		}
		for _, row := range k.rows {
			overruled = overruled || !s.stands(row.At)
		}
	}
	if !overruled {
		return s.reached, len(s.keepers)
	}
	return reached, lists
}
