package station

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"umbra/internal/archive/catalogue"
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

// receiptLine is one line of a receipt. Items is there for people to read, and programs use only the
// signed Entry.
type receiptLine struct {
	Version int      `json:"umbra_receipt"`
	Items   []string `json:"items"`
	Link    string   `json:"link"`
	Entry   []byte   `json:"entry"`
}

// Receipt is the verified content of a receipt file.
type Receipt struct {
	Link    invite.Link // names the holders of its last lines; zero if it is empty
	Signed  []catalogue.Signed
	Entries []*catalogue.Entry
}

// errNotReceipt says that no line of a file is a receipt's.
var errNotReceipt = errors.New("not a receipt of format 1")

var lineStart = []byte(`{"umbra_receipt":1,`)

// ReadReceipt verifies a receipt. It passes over lines that a crash cut short.
func ReadReceipt(r io.Reader) (*Receipt, error) {
	receipt := new(Receipt)
	scanner := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	for scanner.Scan() {
		var l receiptLine
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		err := json.Unmarshal(scanner.Bytes(), &l)
		link, badLink := invite.Parse(l.Link)
		if err != nil || badLink != nil || disk.Later(l.Version, receiptVersion) {
			// Even a first line may be torn, but it must start like one.
			if len(receipt.Signed) == 0 && !bytes.HasPrefix(scanner.Bytes(), lineStart) && !bytes.HasPrefix(lineStart, scanner.Bytes()) {
				return nil, errNotReceipt
			}
			continue
		}
		if receipt.Link.Key != nil && !receipt.Link.Key.Equal(link.Key) {
			return nil, errors.New("the receipt mixes two broadcasts")
		}
		for _, known := range receipt.Link.Keepers {
			if len(link.Keepers) < invite.MaxKeepers && !slices.Contains(link.Keepers, known) {
				link.Keepers = append(link.Keepers, known)
			}
		}
		receipt.Link, receipt.Signed = link, append(receipt.Signed, l.Entry)
	}
	if scanner.Err() != nil {
		return nil, errors.Join(errNotReceipt, scanner.Err())
	}
	if len(receipt.Signed) == 0 {
		return receipt, nil
	}
	var err error
	receipt.Entries, err = catalogue.OpenAll(receipt.Signed, identity.Key(receipt.Link.Key))
	return receipt, err
}

// Search gives use each of the receipt's entries that has items which match.
// A receipt has no checkpoint, so it covers no span of time.
func (r *Receipt) Search(_ context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	matcher, err := filter.Matcher()
	if err != nil {
		return catalogue.Coverage{}, err
	}
	for i, e := range r.Entries {
		if items := matcher.Pick(e); len(items) > 0 {
			use(r.Signed[i], items)
		}
	}
	return catalogue.Coverage{}, nil
}

// ReceiptWriter appends to a receipt file. It is safe for concurrent use.
type ReceiptWriter struct {
	mu   sync.Mutex
	file *os.File
}

// OpenReceipt returns what a receipt file holds, and a writer for more. It creates the
// file, and refuses one that is something else or of another broadcast.
func OpenReceipt(path string, broadcast identity.Key) (*Receipt, *ReceiptWriter, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, nil, err
	}
	r, err := ReadReceipt(f)
	if err == nil && r.Link.Key != nil && identity.Key(r.Link.Key) != broadcast {
		err = errors.New("it is a receipt of another broadcast")
	}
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
	l := receiptLine{Version: receiptVersion, Link: link.String(), Entry: signed}
	for _, it := range items {
		l.Items = append(l.Items, it.Path())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	encoder := json.NewEncoder(w.file)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(l)
}

// Close syncs the file.
func (w *ReceiptWriter) Close() error { return errors.Join(w.file.Sync(), w.file.Close()) }
