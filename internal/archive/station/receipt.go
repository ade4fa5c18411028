package station

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/base/disk"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// This file reads and writes a station's proof of what it added. A
// receipt is one JSON object a line, each with an entry that the origin signed.
// It is enough to fetch those items, and to check files against with no network.

const (
	receiptVersion = 1
	maxLineBytes   = 4 * catalogue.MaxSignedBytes
)

// receiptLine is one line of a receipt. Items is there for people to read, and programs use the
// signed Entry, unless Only is set.
type receiptLine struct {
	Version int      `json:"umbra_receipt"`
	Items   []string `json:"items"`
	Link    string   `json:"link"`
	Entry   []byte   `json:"entry"`
	// Only, if it is not zero, says that the line stands for only so many of the entry's files: those in Items.
	Only int `json:"only,omitempty"`
	// Withdrawn says that a download found the line's items withdrawn, and so may have given their names to other versions.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// Receipt is the verified content of a receipt file.
type Receipt struct {
	Link    invite.Link // names the holders of its last lines; zero if it is empty
	Signed  []catalogue.Signed
	Entries []*catalogue.Entry
	// Damaged are the numbers of the lines that cannot be read or verified, and whose items no later line lists.
	Damaged []int

	leftOut map[*catalogue.File]bool // the files of Entries for which their lines do not stand
	// withdrawn are the versions in lines that say so.
	withdrawn map[namedBytes]bool
}

type namedBytes struct {
	path string
	hash [sha256.Size]byte
}

// WasWithdrawn reports whether the receipt has a line from AddWithdrawn for an item.
func (r *Receipt) WasWithdrawn(it catalogue.Item) bool {
	return r.withdrawn[namedBytes{it.Path(), it.Hash}]
}

// errNotReceipt says that no line of a file is a receipt's.
var errNotReceipt = errors.New("not a receipt of format 1")

var (
	lineStart  = []byte(`{"umbra_receipt":1,`)
	itemsStart = []byte(string(lineStart) + `"items":`)
)

// ReadReceipt verifies a receipt. A damaged line costs only its own items, and is named in Damaged.
func ReadReceipt(r io.Reader) (*Receipt, error) {
	lines, err := readLines(r)
	if err != nil {
		return nil, err
	}
	receipt := new(Receipt)
	for _, l := range lines {
		if l.link.Key == nil {
			continue
		}
		if receipt.Link.Key != nil && !receipt.Link.Key.Equal(l.link.Key) {
			return nil, fmt.Errorf("the receipt mixes two broadcasts, from line %d on", l.number)
		}
		for _, known := range receipt.Link.Keepers {
			if len(l.link.Keepers) < invite.MaxKeepers && !slices.Contains(l.link.Keepers, known) {
				l.link.Keepers = append(l.link.Keepers, known)
			}
		}
		receipt.Link = l.link
	}
	receipt.verify(lines)
	if len(receipt.Entries) == 0 && receipt.Link.Key != nil {
		return nil, receipt.damage()
	}
	return receipt, nil
}

// readLine is a line of a receipt that has not been verified yet. Its link is zero if it could not be parsed.
type readLine struct {
	receiptLine
	number int
	link   invite.Link
}

func readLines(r io.Reader) (lines []readLine, err error) {
	scanner := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	recognised := false
	// One of the first two lines must look like a receipt's, so that a frame is neither read to its end nor appended to.
	for number := 1; (recognised || len(lines) < 2) && scanner.Scan(); number++ {
		text := bytes.TrimSpace(scanner.Bytes())
		if len(text) == 0 {
			continue
		}
		l := readLine{number: number}
		if json.Unmarshal(text, &l.receiptLine) != nil {
			// A line that a crash cut short may still have its list of items whole.
			if items, ok := bytes.CutPrefix(text, itemsStart); ok {
				json.NewDecoder(bytes.NewReader(items)).Decode(&l.Items)
			}
		} else if link, err := invite.Parse(l.Link); err == nil && !disk.Later(l.Version, receiptVersion) {
			l.link = link
		}
		recognised = recognised || l.link.Key != nil || bytes.HasPrefix(text, lineStart) || bytes.HasPrefix(lineStart, text)
		lines = append(lines, l)
	}
	if scanner.Err() != nil || len(lines) > 0 && !recognised {
		return nil, errors.Join(errNotReceipt, scanner.Err())
	}
	return lines, nil
}

// verify keeps the lines that the origin has signed, and notes the others.
func (r *Receipt) verify(lines []readLine) {
	origin, signed := identity.Key{}, make([]catalogue.Signed, len(lines))
	copy(origin[:], r.Link.Key)
	for i, l := range lines {
		signed[i] = l.Entry
	}
	entries, _ := catalogue.OpenAll(signed, origin)
	listedLater := map[string]bool{}
	r.withdrawn = map[namedBytes]bool{}
	for i, l := range slices.Backward(lines) {
		e, err := entries[i], error(nil)
		if e == nil { // OpenAll leaves out the neighbours of a bad entry too
			e, err = signed[i].Open(origin)
		}
		if err == nil && r.leaveOut(e, l.receiptLine) {
			r.Signed, r.Entries = append(r.Signed, signed[i]), append(r.Entries, e)
			for _, it := range e.Items() {
				listedLater[it.Path()] = listedLater[it.Path()] || !r.leftOut[it.File] && !l.Withdrawn
				if l.Withdrawn && !r.leftOut[it.File] {
					r.withdrawn[namedBytes{it.Path(), it.Hash}] = true
				}
			}
		} else if len(l.Items) == 0 || slices.ContainsFunc(l.Items, func(item string) bool { return !listedLater[item] }) {
			r.Damaged = append(r.Damaged, l.number)
		}
	}
	slices.Reverse(r.Signed)
	slices.Reverse(r.Entries)
	slices.Reverse(r.Damaged)
}

// leaveOut notes the files for which a line does not stand. It reports false if the line's names do not fit its entry.
func (r *Receipt) leaveOut(e *catalogue.Entry, l receiptLine) bool {
	if l.Only == 0 {
		return true
	}
	if r.leftOut == nil {
		r.leftOut = map[*catalogue.File]bool{}
	}
	kept := map[string]bool{}
	for _, it := range e.Items() {
		if slices.Contains(l.Items, it.Path()) {
			kept[it.Path()] = true
		} else {
			r.leftOut[it.File] = true
		}
	}
	return len(kept) == l.Only && len(l.Items) == l.Only
}

// damage is nil for a receipt that is whole.
func (r *Receipt) damage() error {
	if len(r.Damaged) == 0 {
		return nil
	}
	return damagedLines(r.Damaged)
}

// damagedLines is the reason why a receipt's list may be short.
type damagedLines []int

func (d damagedLines) Unwrap() error { return client.ErrMayBeShort }

func (d damagedLines) Error() string {
	more := ""
	if len(d) > 1 {
		more = fmt.Sprintf(" (and %d more, up to line %d)", len(d)-1, d[len(d)-1])
	}
	return fmt.Sprintf("line %d of the receipt is damaged%s, so its items are left out. Use the link instead, or add those files again and delete the line", d[0], more)
}

// Search gives use each of the receipt's entries that has items which match.
// A receipt has no checkpoint, so it covers no span of time. If lines are damaged, it ends with client.ErrMayBeShort.
func (r *Receipt) Search(_ context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	matcher, err := filter.Matcher()
	if err != nil {
		return catalogue.Coverage{}, err
	}
	for i, e := range r.Entries {
		if items := slices.DeleteFunc(matcher.Pick(e), func(it catalogue.Item) bool { return r.leftOut[it.File] }); len(items) > 0 {
			use(r.Signed[i], items)
		}
	}
	return catalogue.Coverage{}, r.damage()
}

// ReceiptWriter appends to a receipt file. It is safe for concurrent use.
type ReceiptWriter struct {
	mu   sync.Mutex
	file *os.File
	// unwritten is what the disk has not taken yet. It goes out with the next line, or at Close.
	unwritten bytes.Buffer
}

func readReceiptOf(f *os.File, broadcast identity.Key) (*Receipt, error) {
	r, err := ReadReceipt(f)
	if err == nil && r.Link.Key != nil && identity.Key(r.Link.Key) != broadcast {
		err = errors.New("it is a receipt of another broadcast")
	}
	return r, err
}

// OpenReceipt returns what a receipt file holds, and a writer for more. It creates the
// file, and refuses one that is something else or of another broadcast.
func OpenReceipt(path string, broadcast identity.Key) (*Receipt, *ReceiptWriter, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, nil, err
	}
	r, err := readReceiptOf(f, broadcast)
	if end, _ := f.Seek(0, io.SeekEnd); err == nil && end > 0 {
		var first, last [1]byte
		f.ReadAt(first[:], 0)
		f.ReadAt(last[:], end-1)
		if first[0] >= 0xfe { // a byte order mark of UTF-16
			err = errors.New("it was saved as UTF-16: save it as UTF-8 to add to it")
		} else if last[0] != '\n' {
			_, err = f.WriteString("\n")
		}
	}
	if err != nil {
		f.Close()
		return nil, nil, &os.PathError{Op: "receipt", Path: path, Err: err}
	}
	return r, &ReceiptWriter{file: f}, nil
}

// Add writes one entry. It is not synced until Close: a line that a power cut
// loses costs only hashing those files again.
func (w *ReceiptWriter) Add(link invite.Link, signed catalogue.Signed, items []catalogue.Item) error {
	return w.write(receiptLine{Link: link.String(), Entry: signed}, items)
}

// AddOnly is Add for a line that stands for only those items of the entry.
func (w *ReceiptWriter) AddOnly(link invite.Link, signed catalogue.Signed, items []catalogue.Item) error {
	return w.writeOnly(receiptLine{Link: link.String(), Entry: signed}, items)
}

// AddWithdrawn is AddOnly for an item that the receipt lists, and the archive no longer does.
func (w *ReceiptWriter) AddWithdrawn(link invite.Link, signed catalogue.Signed, it catalogue.Item) error {
	return w.writeOnly(receiptLine{Link: link.String(), Entry: signed, Withdrawn: true}, []catalogue.Item{it})
}

func (w *ReceiptWriter) writeOnly(l receiptLine, items []catalogue.Item) error {
	if len(items) < len(items[0].Entry.Files) {
		l.Only = len(items)
	}
	return w.write(l, items)
}

func (w *ReceiptWriter) write(l receiptLine, items []catalogue.Item) error {
	l.Version = receiptVersion
	for _, it := range items {
		l.Items = append(l.Items, it.Path())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	encoder := json.NewEncoder(&w.unwritten)
	encoder.SetEscapeHTML(false)
	return errors.Join(encoder.Encode(l), w.flush())
}

func (w *ReceiptWriter) flush() error {
	if _, err := w.unwritten.WriteTo(w.file); err != nil {
		return fmt.Errorf("the receipt cannot be written: %w", err)
	}
	return nil
}

// Close syncs the file. It fails if any line is still unwritten.
func (w *ReceiptWriter) Close() error { return errors.Join(w.flush(), w.file.Sync(), w.file.Close()) }
