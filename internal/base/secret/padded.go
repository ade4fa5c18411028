package secret

import (
	"bufio"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
)

var errBrokenOff = errors.New("the packed data break off")

// padded unpacks a stream after which there may be zeros, as from a tar program that writes whole blocks.
type padded struct {
	unpacked io.Reader
	packed   *bufio.Reader
	// ends reports whether an error means that all has been unpacked that anybody could. Most formats give nothing
	// of a block that is cut short, though another program may recover some of it.
	ends func(error) bool
	err  error // for every further Read
}

func (p *padded) Read(to []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	n, err := p.unpacked.Read(to)
	if err != nil {
		if p.err = errBrokenOff; p.ends(err) && !skipZeros(p.packed) {
			p.err = io.EOF
		}
	}
	return n, p.err
}

// skipZeros reports whether anything follows them.
func skipZeros(r *bufio.Reader) bool {
	for {
		if b, err := r.ReadByte(); err != nil || b != 0 {
			return err == nil && r.UnreadByte() == nil
		}
	}
}

// endsGzip takes a cut for an end, since that format gives each byte up to it.
func endsGzip(err error) bool {
	return err == io.EOF || err == io.ErrUnexpectedEOF || err == gzip.ErrHeader
}

func endsZstd(err error) bool { return err == io.EOF || err == zstd.ErrMagicMismatch }

func endsBzip2(err error) bool {
	return err == io.EOF || err == bzip2.StructuralError("bad magic value in continuation file")
}

// xzInput looks for the two bytes that end the format, since its unpacker gives the same errors for padding and for a cut.
type xzInput struct {
	io.Reader
	last [2]byte // that are not zero
}

func (x *xzInput) Read(to []byte) (int, error) {
	n, err := x.Reader.Read(to)
	for _, b := range to[:n] {
		if b != 0 {
			x.last = [2]byte{x.last[1], b}
		}
	}
	return n, err
}

func (x *xzInput) ends(error) bool { return string(x.last[:]) == "YZ" }
