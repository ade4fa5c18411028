package secret

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// headBytes are searched of a file that is not text, such as a frame.
	headBytes = 16 << 10
	// A text is searched in windows of windowBytes, which overlap by headBytes.
	windowBytes = 1 << 20
	// quickBytes is how much CheckStart reads and unpacks.
	quickBytes = 16 << 20
	// maxInnerZIP bounds a ZIP file inside another packed file, which must be held in memory.
	maxInnerZIP = 64 << 20
	// mostLayers of packing are opened, which is enough for a compressed log in a compressed tar file in a ZIP file.
	mostLayers = 4
)

// ErrUnfinished says that CheckStart has found nothing, and that the file needs CheckFile.
var ErrUnfinished = errors.New("only its start has been searched")

// ErrUnopened says that no secret was found, but that some of a packed file could not be unpacked.
var ErrUnopened = errors.New("it cannot be searched for secrets, since it is packed in a format such as 7z or RAR, with rare options or too deeply, or is encrypted or damaged")

// CheckFile fails with Found if a file holds a secret, with ErrUnopened if it may, and with the cause if it cannot be read.
// It unpacks all of a packed file, which can take minutes.
func CheckFile(ctx context.Context, path string) error { return check(ctx, path, math.MaxInt64) }

// CheckStart is CheckFile for a caller that cannot wait. It fails with ErrUnfinished for a long text, a large packed file, or bzip2.
func CheckStart(path string) error { return check(context.Background(), path, quickBytes) }

func check(ctx context.Context, path string, limit int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	s := &search{ctx: ctx, file: file, left: limit, unopened: hasUnsearchableName(path)}
	s.read(io.NewSectionReader(s, 0, info.Size()), mostLayers)
	if s.unopened {
		s.stop(ErrUnopened)
	}
	return s.outcome
}

// search looks through one file. It goes on past what it cannot unpack, since the rest may hold a secret.
type search struct {
	ctx      context.Context
	file     *os.File
	left     int64 // bytes that it may still read, in all layers
	outcome  error // the first reason to stop
	unopened bool  // something could not be unpacked
}

func (s *search) stop(reason error) {
	if s.outcome == nil {
		s.outcome = reason
	}
}

// ReadAt reads the file itself, whose errors must not pass for damage in what it has packed.
func (s *search) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(p, offset)
	if err != io.EOF {
		s.stop(err)
	}
	return n, err
}

// layer is a stream that ends when the search does.
type layer struct {
	*search
	stream io.Reader
}

func (l layer) Read(p []byte) (int, error) {
	if l.stop(l.ctx.Err()); l.left <= 0 {
		l.stop(ErrUnfinished)
	}
	if l.outcome != nil {
		return 0, l.outcome
	}
	n, err := l.stream.Read(p)
	l.left -= int64(n)
	l.opens(err)
	return n, err
}

// read searches a stream, and so many layers of what it has packed.
func (s *search) read(stream io.Reader, layers int) {
	if layers < 0 {
		s.unopened = true
		return
	}
	start, _ := io.ReadAll(io.LimitReader(layer{s, stream}, headBytes))
	whole := bufio.NewReader(io.MultiReader(bytes.NewReader(start), layer{s, stream}))
	text, _, _ := transform.Bytes(decoder(), start)
	s.look(text)
	begins := func(magic string) bool { return bytes.HasPrefix(start, []byte(magic)) }
	switch {
	case begins("\x1f\x8b\x08"):
		if unpacked, err := gzip.NewReader(whole); s.opens(err) {
			s.read(&padded{unpacked: unpacked, packed: whole, ends: endsGzip}, layers-1)
		}
	case begins("\xfd7zXZ\x00"):
		packed := &xzInput{Reader: whole}
		if unpacked, err := xz.NewReader(packed); s.opens(err) {
			s.read(&padded{unpacked: unpacked, packed: whole, ends: packed.ends}, layers-1)
		}
	case begins("\x28\xb5\x2f\xfd"), begins("\x50\x2a\x4d\x18"): // pzstd begins with a frame to skip
		if unpacked, err := zstd.NewReader(whole, zstd.WithDecoderConcurrency(1)); s.opens(err) {
			defer unpacked.Close()
			s.read(&padded{unpacked: unpacked, packed: whole, ends: endsZstd}, layers-1)
		}
	case begins("BZh") && s.left <= quickBytes:
		s.stop(ErrUnfinished) // even the first byte needs a whole block, which takes 30 ms
	case begins("BZh"):
		s.read(&padded{unpacked: bzip2.NewReader(whole), packed: whole, ends: endsBzip2}, layers-1)
	case begins("PK\x03\x04"), begins("PK00PK\x03\x04"), begins("PK\x07\x08PK\x03\x04"): // the others are from zip -s
		content, isFile := stream.(*io.SectionReader)
		if !isFile {
			held, _ := io.ReadAll(io.LimitReader(whole, maxInnerZIP))
			content = io.NewSectionReader(bytes.NewReader(held), 0, int64(len(held)))
		}
		if !s.readZIP(content, layers-1, firstMemberAt(start)) {
			s.unopened = true // members can be salvaged without the index that belongs to them
		}
	case isTar(start):
		s.readTars(whole, layers-1)
	default:
		s.unopened = s.unopened || hasUnsearchableStart(start) || isDiskImage(start, whole)
		if len(start) == headBytes && isText(text) {
			s.readText(transform.NewReader(whole, decoder()))
		} else if isProgram(start) {
			program, _ := io.ReadAll(io.LimitReader(whole, maxUnpackerBytes))
			s.unopened = s.unopened || extractsItself(program)
		}
		if file, isFile := stream.(*io.SectionReader); isFile { // it may be a program with a ZIP file at its end
			s.readZIP(file, layers-1, 0)
		}
	}
}

// readTars also reads what was joined to the first.
func (s *search) readTars(tars *bufio.Reader, layers int) {
	for more := true; more; {
		members := tar.NewReader(tars)
		member, err := members.Next()
		for ; s.opens(err); member, err = members.Next() {
			s.unopened = s.unopened || hasUnsearchableName(member.Name)
			s.read(members, layers)
		}
		more = err == io.EOF && skipZeros(tars)
		if next, _ := tars.Peek(tars.Size()); more && !isTar(next) {
			s.read(tars, layers)
			return
		}
	}
}

// opens reports whether a step of unpacking has worked. Any failure leaves something unsearched,
// except at the end of the data. Where that may hide something, padded gives another error.
func (s *search) opens(err error) bool {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		s.unopened = true
	}
	return err == nil
}

// isTar also knows the oldest format, which has no magic but a checksum.
func isTar(start []byte) bool {
	if len(start) > 262 && string(start[257:262]) == "ustar" {
		return true
	}
	_, err := tar.NewReader(bytes.NewReader(start)).Next()
	return err == nil
}

// firstMemberAt returns where the data begins that follows a ZIP file's first header.
func firstMemberAt(start []byte) int64 {
	const lengthsAt, headerBytes = 26, 30
	at := bytes.Index(start, []byte("PK\x03\x04"))
	if len(start) < at+headerBytes {
		return 0
	}
	lengths := start[at+lengthsAt:]
	return int64(at + headerBytes + int(binary.LittleEndian.Uint16(lengths)) + int(binary.LittleEndian.Uint16(lengths[2:])))
}

// readZIP searches the members in the index at a file's end. It reports whether one of them has its data at first.
func (s *search) readZIP(content *io.SectionReader, layers int, first int64) (indexed bool) {
	const encrypted = 1 // a flag of a member. ZIP's usual cipher is easy to break.
	members, _ := zip.NewReader(content, content.Size())
	if members == nil {
		return false
	}
	for _, packed := range members.File {
		if at, _ := packed.DataOffset(); at == first {
			indexed = true
		}
		s.unopened = s.unopened || packed.Flags&encrypted != 0 || hasUnsearchableName(packed.Name)
		if s.outcome != nil || packed.Flags&encrypted != 0 {
			continue
		}
		if member, err := packed.Open(); s.opens(err) {
			s.read(member, layers)
			member.Close()
		}
	}
	return indexed
}

func (s *search) readText(text io.Reader) {
	var window bytes.Buffer
	for {
		_, err := io.CopyN(&window, text, windowBytes)
		if s.look(window.Bytes()); err != nil {
			return
		}
		window.Next(window.Len() - headBytes)
	}
}

func (s *search) look(text []byte) {
	if found := kindIn(text); found != "" {
		s.outcome = found
	}
}

// decoder reads UTF-16 too, in which PowerShell writes what is redirected to a file.
func decoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

func isText(start []byte) bool {
	return bytes.IndexByte(start, 0) < 0 && !bytes.HasPrefix(start, []byte("SIMPLE  ="))
}
