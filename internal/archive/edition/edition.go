// Package edition reads and writes an edition: a fixed list of archived files, with a title, authors and a
// licence, which the origin has signed. The SHA-256 of its file names it, and so stands for every byte.
package edition

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/base/sign"
	"umbra/internal/net/invite"
)

const (
	version = 1
	// Folder is the telescope's name under which editions are archived, each as HASH.jsonl.
	Folder = "editions"
	// FileName is the edition's own name in a copy of its files.
	FileName = client.EditionFile
	// MaxBytes is enough for three million files.
	MaxBytes = 512 << 20
	// maxAboutBytes bounds the title, the authors and the licence together.
	maxAboutBytes = 64 << 10
)

// ID is the SHA-256 of an edition's file.
type ID [sha256.Size]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID reads 64 hex digits.
func ParseID(text string) (ID, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(ID{}) {
		return ID{}, errors.New("an edition is named by 64 hex digits: the link may be cut short")
	}
	return ID(raw), nil
}

// About is what a citation needs.
type About struct {
	Title   string   `json:"title"`
	Authors []string `json:"authors"`
	Licence string   `json:"licence"`
}

// Check fails if something is missing.
func (a About) Check() error {
	all := append([]string{a.Title, a.Licence}, a.Authors...)
	if len(a.Authors) == 0 || slices.ContainsFunc(all, func(text string) bool { return strings.TrimSpace(text) == "" }) || len(strings.Join(all, "")) > maxAboutBytes {
		return errors.New("an edition needs a title, at least one author and a licence, in at most 64 kB")
	}
	return nil
}

// The file is JSON, one object a line: a head, each file in the order of their paths, and the signature of all lines before it.
type (
	head struct {
		Version int `json:"umbra_edition"`
		About
		Published time.Time `json:"published"`
		Link      string    `json:"link"`
		Files     int       `json:"files"`
		Bytes     int64     `json:"bytes"`
	}
	fileLine struct {
		Item   string    `json:"item"`
		Size   int64     `json:"size"`
		Time   time.Time `json:"time"`
		SHA256 string    `json:"sha256"`
	}
	signatureLine struct {
		Signature []byte `json:"signature"`
	}
)

// Edition has been verified.
type Edition struct {
	About
	ID        ID
	Published time.Time
	Link      invite.Link // as it was then
	// Items are in the order of their paths. Their entries name no shelves: Resolve finds those.
	Items []catalogue.Item
	Bytes int64
	File  []byte
}

// Sign makes the file of an edition.
func Sign(origin ed25519.PrivateKey, link invite.Link, about About, now time.Time, items []catalogue.Item) ([]byte, error) {
	if err := about.Check(); err != nil {
		return nil, err
	}
	h, lines := head{version, about, now.UTC().Truncate(time.Second), link.String(), len(items), 0}, make([]fileLine, len(items))
	for i, it := range items {
		l := it.Listing()
		lines[i], h.Bytes = fileLine{l.Item, l.Size, l.Time, l.SHA256}, h.Bytes+l.Size
	}
	slices.SortFunc(lines, func(a, b fileLine) int { return strings.Compare(a.Item, b.Item) })
	var file bytes.Buffer
	encoder := json.NewEncoder(&file)
	encoder.SetEscapeHTML(false)
	encoder.Encode(h)
	for i, l := range lines {
		if i > 0 && l.Item == lines[i-1].Item {
			return nil, fmt.Errorf("an edition has one version of each name, but two of %s were chosen", l.Item)
		}
		encoder.Encode(l)
	}
	signature := sign.Make(sign.Edition, origin, link.Key, file.Bytes())
	if encoder.Encode(signatureLine{signature[:]}); file.Len() > MaxBytes {
		return nil, errors.New("an edition's list is at most 512 MiB: publish the files as several")
	}
	return file.Bytes(), nil
}

// Begins reports whether a file starts as an edition does.
func Begins(start []byte) bool { return bytes.HasPrefix(start, []byte(`{"umbra_edition":`)) }

// ErrInvalid says that a file is not an edition as it was signed.
var ErrInvalid = errors.New("it is not an edition of format 1, or has been changed since it was signed")

// Open checks an edition's signature against the key in its own link.
func Open(file []byte) (*Edition, error) {
	var h head
	var last signatureLine
	signed := file[:bytes.LastIndexByte(bytes.TrimSuffix(file, []byte("\n")), '\n')+1]
	decoder := json.NewDecoder(bytes.NewReader(signed))
	if decoder.Decode(&h) != nil || h.Version != version || json.Unmarshal(file[len(signed):], &last) != nil || len(last.Signature) != sign.Size {
		return nil, ErrInvalid
	}
	// The signature cannot cover its own line, and the edition's ID does.
	if written, _ := json.Marshal(last); !bytes.Equal(file[len(signed):], append(written, '\n')) {
		return nil, ErrInvalid
	}
	link, err := invite.Parse(h.Link)
	if err != nil || !sign.Valid(sign.Edition, link.Key, link.Key, signed, [sign.Size]byte(last.Signature)) {
		return nil, ErrInvalid
	}
	e := &Edition{About: h.About, ID: sha256.Sum256(file), Published: h.Published, Link: link, Bytes: h.Bytes, File: file}
	entry := new(catalogue.Entry)
	for {
		var l fileLine
		if err := decoder.Decode(&l); err == io.EOF {
			return e, nil
		} else if err != nil {
			return nil, ErrInvalid
		}
		telescope, name, _ := strings.Cut(l.Item, "/")
		hash, err := ParseID(l.SHA256)
		if err != nil || catalogue.CheckName(name) != nil || telescope != catalogue.Stream && catalogue.CheckTelescope(telescope) != nil {
			return nil, ErrInvalid
		}
		if entry.Telescope != telescope {
			entry = &catalogue.Entry{Telescope: telescope}
		}
		f := &catalogue.File{Name: name, Size: l.Size, Time: catalogue.Nanos(l.Time), Hash: hash}
		if telescope == catalogue.Stream {
			fmt.Sscanf(name, "%d-", &f.Seq)
		}
		e.Items = append(e.Items, catalogue.Item{File: f, Entry: entry})
	}
}

// From returns the items from the first whose path is not before the given one.
func (e *Edition) From(path string) []catalogue.Item {
	i, _ := slices.BinarySearchFunc(e.Items, path, func(it catalogue.Item, path string) int { return strings.Compare(it.Path(), path) })
	return e.Items[i:]
}

// Has reports whether that version of a name is in the edition.
func (e *Edition) Has(it catalogue.Item) bool {
	rest := e.From(it.Path())
	return len(rest) > 0 && rest[0].Path() == it.Path() && rest[0].Hash == it.Hash
}

// Search gives use each item that matches. An edition covers no span of time.
func (e *Edition) Search(_ context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	matcher, err := filter.Matcher()
	for i := 0; i < len(e.Items) && err == nil; i++ {
		if matcher.Matches(e.Items[i]) {
			use(nil, e.Items[i:i+1])
		}
	}
	return catalogue.Coverage{}, err
}

// Citation is one sentence for a list of references.
func (e *Edition) Citation() string {
	return fmt.Sprintf("%s (%d). %s [Data set]. Licence: %s. umbra edition sha256:%s", strings.Join(e.Authors, "; "), e.Published.Year(), e.Title, e.Licence, e.ID)
}

// LinkTo is the link of an edition in an archive.
func LinkTo(archive invite.Link, id ID) string {
	return archive.String() + invite.EditionMarker + id.String()
}

// CutLink takes the edition, if any, out of a link.
func CutLink(text string) (archive string, id *ID, err error) {
	archive, digits, found := invite.CutEdition(text)
	if !found {
		return text, nil, nil
	}
	parsed, err := ParseID(digits)
	return archive, &parsed, err
}

// Name is an edition's name within Folder.
func (id ID) Name() string { return id.String() + ".jsonl" }

// MayBe reports whether an archived file is named as an edition is.
func MayBe(it catalogue.Item) bool {
	return it.Entry.Telescope == Folder && it.Name == ID(it.Hash).Name() && it.Size <= MaxBytes
}

// Names gives each item's path in a mirror.
func (e *Edition) Names() []string { return client.Names("linux", e.Items) }

// Sums lists the files, under the given names, in the form that `sha256sum -c` checks.
// It lists the edition's own file too, so that the sums of another edition cannot pass beside that.
func (e *Edition) Sums(names []string) (sums []byte) {
	sums = fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(e.File), FileName)
	escape := strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	for i, path := range names {
		name := escape.Replace(path)
		if name != path {
			sums = append(sums, '\\')
		}
		sums = fmt.Appendf(sums, "%x  %s\n", e.Items[i].Hash, name)
	}
	return sums
}
