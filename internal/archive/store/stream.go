package store

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"sync"

	"umbra/internal/base/disk"
)

// StrideBytes is how much of a piece is in memory while it passes between the
// disk and the network. A keeper has dozens of pieces under way, each for up to seconds.
const StrideBytes = 32 << 10

var strides = sync.Pool{New: func() any { return new([StrideBytes]byte) }}

// Copy is io.Copy with a buffer that is used again.
func Copy(w io.Writer, r io.Reader) (int64, error) {
	buf := strides.Get().(*[StrideBytes]byte)
	defer strides.Put(buf)
	return io.CopyBuffer(w, r, buf[:])
}

// checkFlow is Check for a piece that is read to its end, and written on to w.
func (m Manifest) checkFlow(piece int, r io.Reader, w io.Writer) error {
	sum := sha256.New()
	if _, err := Copy(io.MultiWriter(sum, w), r); err != nil {
		return err
	}
	if [sha256.Size]byte(sum.Sum(nil)) != m.hash(piece) {
		return ErrDamaged
	}
	return nil
}

// section is a piece's place in the shelf's file.
func (m Manifest) section(file io.ReaderAt, piece int) *io.SectionReader {
	offset, length := m.Span(piece)
	return io.NewSectionReader(file, int64(len(m))+offset, int64(length))
}

// Serve returns a piece of a held or an incoming shelf, for a peer that will
// verify it. A held piece is verified here too, which is how rot is noticed. An
// incoming one was when it came.
func (s *Store) Serve(id ID, piece int) (bytes *io.SectionReader, err error) {
	if in, has := s.arriving(id, piece); has {
		return in.manifest.section(served{s.fs, id, in}, piece), nil
	}
	err = s.withPiece(id, piece, func(f disk.File, m Manifest) error {
		bytes = m.section(served{s.fs, id, nil}, piece)
		return m.checkFlow(piece, m.section(f, piece), io.Discard)
	})
	return bytes, err
}

// served is a shelf's file, wherever it is by now. It is not kept open between
// reads, so a slow peer hinders neither the shelf's commit nor its deletion.
type served struct {
	fs disk.FS
	id ID
	in *incoming // nil if it was held from the start
}

func (f served) ReadAt(p []byte, offset int64) (int, error) {
	if f.in != nil {
		f.in.use.RLock()
		defer f.in.use.RUnlock()
		if f.in.file != nil {
			return f.in.file.ReadAt(p, offset)
		}
	}
	file, err := f.fs.OpenFile(fileName(f.id), os.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(p, offset)
}

// Receive is Put for a piece whose bytes are still to be read from r.
//
// The bytes are written to the file as they arrive, and count only once the whole piece has been verified.
// Only one sender at a time may write in this way. A second sender's piece is read into memory and then
// replaces the first, so a sender that stalls or sends wrong bytes delays nobody.
func (s *Store) Receive(id ID, piece int, r io.Reader, length int) error {
	in, has := s.arriving(id, piece)
	if has || in == nil {
		return s.Put(id, piece, nil)
	}
	if !in.manifest.fits(piece, length) {
		return ErrDamaged
	}
	r = io.LimitReader(r, int64(length))
	if _, taken := in.flowing.LoadOrStore(piece, true); taken {
		data := make([]byte, length)
		if _, err := io.ReadFull(r, data); err != nil {
			return err
		}
		return s.Put(id, piece, data)
	}
	defer in.flowing.Delete(piece)
	err := in.manifest.checkFlow(piece, r, &pieceWriter{s, id, in, piece, 0})
	if err == nil {
		s.arrived(in, piece)
	} else if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}

// pieceWriter writes a piece that is not yet verified.
type pieceWriter struct {
	store     *Store
	id        ID
	in        *incoming
	piece, at int
}

func (w *pieceWriter) Write(p []byte) (int, error) {
	if err := w.store.write(w.id, w.in, w.piece, w.at, p, false); err != nil {
		return 0, err
	}
	w.at += len(p)
	return len(p), nil
}
