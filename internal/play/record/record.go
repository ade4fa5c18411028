// Package record reads and writes the framing of GET /played and POST /source: one JSON line for
// each record, with a chunk's line followed by exactly `size` bytes.
package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"umbra/internal/stream/chunk"
)

// The values of Record.Event.
const (
	State = "state"
	Gap   = "gap"
	Chunk = "chunk"
)

// MaxLine is the longest JSON line that a Reader accepts, in bytes.
const MaxLine = 4096

// Record is one line. Only the fields of its Event mean anything.
type Record struct {
	Event   string        `json:"event"`
	Picture chunk.Picture `json:"picture"` // full, if it is left out

	State string `json:"state"`
	// EndUnsure goes with the state "ended", if the show may be on air all the same.
	EndUnsure bool `json:"end_unsure"`

	// From and To are the first and last missing chunk of a gap.
	From uint64 `json:"from"`
	To   uint64 `json:"to"`

	// Run and Seq together name one content for good. Seq alone may not, if one copy of an origin's folder is started twice.
	Run  string `json:"run"`
	Seq  uint64 `json:"seq"` // absent, and so zero, in POST /source
	Size int    `json:"size"`
	// Follows is the number of the chunk whose pictures this one's directly follow, where the numbers jump with no gap. Otherwise it is zero.
	Follows uint64 `json:"follows"`
}

// WriteState writes a state record.
func WriteState(w io.Writer, picture chunk.Picture, state string) error {
	quoted, _ := json.Marshal(state) // a string always marshals
	_, err := fmt.Fprintf(w, `{"event":"state","state":%s,"picture":"%s"}`+"\n", quoted, picture)
	return err
}

// WriteUnsureEnd writes the state "ended" with EndUnsure.
func WriteUnsureEnd(w io.Writer, picture chunk.Picture) error {
	_, err := fmt.Fprintf(w, `{"event":"state","state":"ended","picture":"%s","end_unsure":true}`+"\n", picture)
	return err
}

// WriteGap writes that the chunks from and to, and all between, are missing.
func WriteGap(w io.Writer, picture chunk.Picture, from, to uint64) error {
	_, err := fmt.Fprintf(w, `{"event":"gap","from":%d,"to":%d,"picture":"%s"}`+"\n", from, to, picture)
	return err
}

// WriteChunk writes a chunk whose bytes are the parts in order.
func WriteChunk(w io.Writer, picture chunk.Picture, run, seq uint64, parts ...[]byte) error {
	return WriteChunkAfter(w, picture, run, seq, 0, parts...)
}

// WriteChunkAfter is WriteChunk with Record.Follows.
func WriteChunkAfter(w io.Writer, picture chunk.Picture, run, seq, follows uint64, parts ...[]byte) error {
	size, jump := 0, ""
	for _, part := range parts {
		size += len(part)
	}
	if follows != 0 {
		jump = fmt.Sprintf(`,"follows":%d`, follows)
	}
	if _, err := fmt.Fprintf(w, `{"event":"chunk","seq":%d,"size":%d,"picture":"%s","run":"%016x"%s}`+"\n", seq, size, picture, run, jump); err != nil {
		return err
	}
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// WriteSourceLine starts a chunk of POST /source. The caller then writes size bytes, at its own pace.
func WriteSourceLine(w io.Writer, size int) error {
	_, err := fmt.Fprintf(w, `{"event":"chunk","size":%d}`+"\n", size)
	return err
}

// WriteSmallSource gives POST /source the small chunk for the next full one.
func WriteSmallSource(w io.Writer, data []byte) error {
	_, err := fmt.Fprintf(w, `{"event":"chunk","size":%d,"picture":"%s"}`+"\n%s", len(data), chunk.Small, data)
	return err
}

// Reader reads records in the manner of archive/tar: Next gives a line, and Read then gives that
// chunk's bytes as they arrive. It never holds a whole chunk, so `size` cannot make it allocate.
type Reader struct {
	in   *bufio.Reader
	left int // bytes of the current chunk not yet read
}

// NewReader reads records from r.
func NewReader(r io.Reader) *Reader {
	return &Reader{in: bufio.NewReaderSize(r, MaxLine)}
}

// Next skips what is left of the current chunk and returns the next record. Blank lines and CRLF
// are accepted. It returns io.EOF only between records.
func (r *Reader) Next() (Record, error) {
	if _, err := io.Copy(io.Discard, r); err != nil {
		return Record{}, err
	}
	for {
		line, err := r.in.ReadSlice('\n')
		line = bytes.TrimSpace(line)
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			return Record{}, fmt.Errorf("record line is longer than %d bytes", MaxLine)
		case err == io.EOF && len(line) > 0:
			return Record{}, io.ErrUnexpectedEOF
		case err != nil:
			return Record{}, err
		case len(line) > 0:
			rec, err := parse(line)
			if err == nil && rec.Event == Chunk {
				r.left = rec.Size
			}
			return rec, err
		}
	}
}

func parse(line []byte) (Record, error) {
	var rec Record
	if err := json.Unmarshal(line, &rec); err != nil {
		return Record{}, fmt.Errorf("record line is not valid JSON: %w", err)
	}
	switch {
	case rec.Event != State && rec.Event != Gap && rec.Event != Chunk:
		return Record{}, fmt.Errorf("record has event %q; want state, gap or chunk", rec.Event)
	case rec.Size < 0:
		return Record{}, fmt.Errorf("record has a negative size, %d", rec.Size)
	}
	return rec, nil
}

// Read reads the current chunk. It returns io.EOF at the chunk's end, and io.ErrUnexpectedEOF if
// the stream ends sooner.
func (r *Reader) Read(p []byte) (int, error) {
	if r.left == 0 {
		return 0, io.EOF
	}
	n, err := r.in.Read(p[:min(len(p), r.left)])
	r.left -= n
	if err == io.EOF {
		if r.left == 0 {
			return n, nil
		}
		err = io.ErrUnexpectedEOF
	}
	return n, err
}
