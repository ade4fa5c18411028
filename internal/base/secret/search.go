package secret

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// headBytes are searched of a file that is not text, such as a frame.
	headBytes = 16 << 10
	// mostBytes are searched of a text, and of all that one file has packed.
	mostBytes = 16 << 20
	// mostLayers of packing are opened, which is enough for a compressed log in a compressed tar file.
	mostLayers = 3
)

// CheckFile fails with Found if a file holds a secret, and with the cause if it cannot be read.
func CheckFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	s := search{left: mostBytes}
	start, err := s.read(file, mostLayers)
	if info, statErr := file.Stat(); statErr == nil && bytes.HasPrefix(start, []byte("PK")) {
		s.readZIP(file, info.Size())
	}
	if s.found != "" {
		return s.found
	}
	return err
}

// search looks through one file. It passes over packed data that is damaged, since that is no reason to keep the file out.
type search struct {
	left  int64 // of mostBytes
	found Found
}

// read searches a stream, and returns its first bytes.
func (s *search) read(stream io.Reader, layers int) (start []byte, err error) {
	if start, err = io.ReadAll(io.LimitReader(stream, headBytes)); err != nil {
		s.look(start)
		return start, err
	}
	whole := &io.LimitedReader{R: io.MultiReader(bytes.NewReader(start), stream), N: s.left}
	text, _, _ := transform.Bytes(decoder(), start)
	switch {
	case layers > 0 && bytes.HasPrefix(start, []byte("\x1f\x8b")):
		if unpacked, err := gzip.NewReader(whole); err == nil {
			s.read(unpacked, layers-1)
		}
	case layers > 0 && len(start) > 262 && string(start[257:262]) == "ustar":
		members := tar.NewReader(whole)
		for _, err := members.Next(); err == nil && s.left > 0; _, err = members.Next() {
			s.read(members, layers-1)
		}
	case len(start) == headBytes && isText(text):
		text, err = io.ReadAll(transform.NewReader(whole, decoder()))
	}
	s.look(text)
	return start, err
}

func (s *search) readZIP(file io.ReaderAt, size int64) {
	members, _ := zip.NewReader(file, size)
	for i := 0; members != nil && i < len(members.File) && s.left > 0; i++ {
		if member, err := members.File[i].Open(); err == nil {
			s.read(member, mostLayers-1)
			member.Close()
		}
	}
}

func (s *search) look(text []byte) {
	s.left -= int64(len(text))
	if s.found == "" {
		s.found = kindIn(text)
	}
}

// decoder reads UTF-16 too, in which PowerShell writes what is redirected to a file.
func decoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

func isText(start []byte) bool {
	return bytes.IndexByte(start, 0) < 0 && !bytes.HasPrefix(start, []byte("SIMPLE  ="))
}
