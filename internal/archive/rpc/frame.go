package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
	"umbra/internal/base/task"
)

// A frame is a kind, a 32-bit length and that many bytes. A request's kind is
// its method. A reply's is 0, or the number of an error whose text follows,
// or for ErrBusy a Busy. A server that is short of connections adds crowdedFlag.
const (
	crowdedFlag  = 0x80
	headBytes    = 5
	maxErrorText = 400 // also holds a Busy with MaxReferrals IPv6 addresses
	// A transfer may take any time, but LeastProgress bytes must move in every strideTimeout.
	// That is under a hundredth of the narrowest line that a keeper may have.
	strideTimeout = 20 * time.Second
	LeastProgress = 2 << 10
)

var (
	ErrUnreachable = errors.New("no answer")
	ErrRefused     = errors.New("refused")
	// ErrRefusedForNow is a refusal that may end by itself, though perhaps not for hours.
	ErrRefusedForNow = fmt.Errorf("%w for now", ErrRefused)
	// ErrSource is a keeper's report that another did not give it a piece.
	ErrSource = errors.New("the other holder did not deliver")
	ErrBusy   = store.ErrBusy
	// ErrStandingBy is the answer of an origin that does not act. To the caller, it is as if nobody were there.
	ErrStandingBy = fmt.Errorf("%w: that origin stands by for another", ErrUnreachable)

	errOther    = errors.New("failed")
	errTooLarge = errors.New("the message is too large")
)

// wireErrors are the errors that errors.Is still recognises after they have crossed the network. They are
// numbered from 1.
var wireErrors = []error{errOther, ErrRefused, ErrSource, ErrBusy, store.ErrNotHeld, store.ErrFull, store.ErrDisk, store.ErrDamaged, ErrStandingBy, ErrRefusedForNow}

// remoteError is a peer's own answer, as against a failure to get one.
type remoteError struct {
	kind error
	text string
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.kind }

// IsAnswer reports whether a call's error came from the peer itself, and is not "busy".
func IsAnswer(err error) bool {
	_, ok := errors.AsType[*remoteError](err)
	return ok
}

func encodeError(err error) (kind byte, text []byte) {
	i := max(0, slices.IndexFunc(wireErrors, func(known error) bool { return errors.Is(err, known) }))
	if wireErrors[i] == ErrBusy {
		return byte(i + 1), codec.Encode(AdviceIn(err))
	}
	if wireErrors[i] != ErrRefused {
		err = wireErrors[i] // the rest can name paths on this peer's disk
	} else if errors.Is(err, ErrRefusedForNow) {
		i = slices.Index(wireErrors, ErrRefusedForNow)
	}
	return byte(i + 1), []byte(printable(err.Error()))
}

func decodeError(kind byte, text []byte) error {
	if int(kind) > len(wireErrors) {
		kind = 1
	}
	if wireErrors[kind-1] == ErrBusy {
		busy := new(Busy)
		if codec.Decode(text, busy) != nil {
			return ErrBusy
		}
		return busy
	}
	if string(text) == ErrUpgrade.Error() { // it has no number, since the versions that need it would not know one
		return ErrUpgrade
	}
	return &remoteError{wireErrors[kind-1], printable(string(text))}
}

// printable makes a peer's text safe for a terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) && r != unicode.ReplacementChar {
			return r
		}
		return '?'
	}, text[:min(len(text), maxErrorText)])
}

type stream interface {
	io.ReadWriter
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// counted adds up what is written to a stream.
type counted struct {
	stream
	bytes *atomic.Int64
}

func (c counted) Write(p []byte) (int, error) {
	n, err := c.stream.Write(p)
	c.bytes.Add(int64(n))
	return n, err
}

// strided writes store.StrideBytes at a time, with a new deadline for each part.
type strided struct {
	env task.Env
	s   stream
}

func (w strided) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		w.s.SetWriteDeadline(w.env.Now().Add(strideTimeout))
		n, err := w.s.Write(rest[:min(len(rest), store.StrideBytes)])
		if rest = rest[n:]; err != nil && !onlySlow(n, err) {
			return 0, err
		}
	}
	return len(p), nil
}

// onlySlow reports whether a read or a write that met its deadline had moved enough to go on.
func onlySlow(moved int, err error) bool {
	return moved >= LeastProgress && errors.Is(err, os.ErrDeadlineExceeded)
}

// writeFrame writes all of a frame but its last so many bytes. The head goes
// with the rest, so that a small frame is one packet.
func writeFrame(env task.Env, s stream, kind byte, first []byte, more int) error {
	_, err := strided{env, s}.Write(append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(first)+more)), first...))
	return err
}

func writeMessage(env task.Env, s stream, kind byte, message any) error {
	f, ok := message.(*PieceStream)
	if !ok {
		return writeFrame(env, s, kind, codec.Encode(message), 0)
	}
	if f.From < 0 || f.From > f.Length {
		return ErrRefused
	}
	if _, err := io.CopyN(io.Discard, f.Bytes, int64(f.From)); err != nil {
		return err
	}
	length := f.Length - f.From
	if err := writeFrame(env, s, kind, binary.BigEndian.AppendUint32(f.Shelf[:], uint32(f.Index)), length); err != nil {
		return err
	}
	n, err := store.Copy(strided{env, s}, f.Bytes)
	if err == nil && n != int64(length) {
		err = io.ErrUnexpectedEOF
	}
	return err
}

// body is what is left of a frame after its head.
type body struct {
	env  task.Env
	s    stream
	left int64
}

func readHead(env task.Env, s stream, timeout time.Duration) (kind byte, rest *body, err error) {
	var head [headBytes]byte
	s.SetReadDeadline(env.Now().Add(timeout))
	_, err = io.ReadFull(s, head[:])
	return head[0], &body{env, s, int64(binary.BigEndian.Uint32(head[1:]))}, err
}

// Read fills p, up to a stride. After the last byte it also reads the stream's
// end, so that the stream closes without a further packet.
func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	b.s.SetReadDeadline(b.env.Now().Add(strideTimeout))
	n, err := io.ReadFull(b.s, p[:min(int64(len(p)), store.StrideBytes, b.left)])
	if b.left -= int64(n); b.left == 0 {
		b.s.Read(make([]byte, 1))
	} else if err == io.EOF {
		err = io.ErrUnexpectedEOF
	} else if onlySlow(n, err) {
		err = nil
	}
	return n, err
}

func readAll(r io.Reader, length int64) ([]byte, error) {
	all := make([]byte, length)
	_, err := io.ReadFull(r, all)
	return all, err
}

// readMessage reads one of a length that the caller has bounded. It leaves a Flow's bytes in r.
func readMessage(r io.Reader, length int64, message any) error {
	f, ok := message.(*PieceStream)
	if !ok {
		all, err := readAll(r, length)
		if err != nil {
			return err
		}
		return codec.Decode(all, message)
	}
	if length < int64(pieceHeadBytes) || length > int64(pieceFrameBytes) {
		return store.ErrDamaged
	}
	head, err := readAll(r, int64(pieceHeadBytes))
	*f = PieceStream{PieceRef{Shelf: store.ID(head), Index: int(int32(binary.BigEndian.Uint32(head[len(f.Shelf):])))}, int(length) - pieceHeadBytes, r}
	return err
}
