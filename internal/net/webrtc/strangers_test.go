package webrtc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/lab/standin"
)

// recorder is a Port that keeps what is written, and has no socket.
type recorder struct {
	datagram.Port
	mu      sync.Mutex
	written [][]byte
}

func (r *recorder) Write(_ datagram.Path, data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.written = append(r.written, bytes.Clone(data))
}

func (r *recorder) total() (count, size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, data := range r.written {
		size += len(data) + headerBytes
	}
	return len(r.written), size
}

// offline returns a server whose input is given by hand, and what it passes on to the tree.
func offline(t testing.TB) (*Server, *recorder, *[]datagram.Datagram) {
	out, passed := new(recorder), new([]datagram.Datagram)
	s := New(Config{Port: out, Self: self})
	s.handle = func(batch []datagram.Datagram) { *passed = append(*passed, batch...) }
	t.Cleanup(func() { s.links.closeAll(); s.running.Wait() })
	return s, out, passed
}

func from(host uint32, port int, data []byte) datagram.Datagram {
	addr := netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, 11<<24+host)))
	return datagram.Datagram{Path: datagram.Path{Remote: netip.AddrPortFrom(addr, uint16(port))}, Data: bytes.Clone(data)}
}

// plainRequest is the smallest STUN request.
var plainRequest = append([]byte{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42}, make([]byte, 12)...)

func TestUnprovenAddressGetsNoMoreThanItSent(t *testing.T) {
	t.Parallel()
	many := func(first []byte) [][]byte {
		return append([][]byte{first}, slices.Repeat([][]byte{plainRequest}, 50)...)
	}
	for name, sent := range map[string][][]byte{
		"a check":              {standin.Check(standin.RTP, "")},
		"plain requests":       many(plainRequest),
		"a check and requests": many(standin.Check(standin.Channel, "")),
		"a probe and requests": many(standin.Check('p', "")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, out, _ := offline(t)
			size := 0
			for _, data := range sent {
				size += len(data) + headerBytes
				s.receive([]datagram.Datagram{from(1, 1000, data)})
			}
			time.Sleep(4 * repeatFlightAfter)
			if count, answered := out.total(); answered > size || (count == 0) != (name == "plain requests") {
				t.Errorf("%d bytes brought %d, in %d datagrams", size, answered, count)
			}
			if s.links.opened(from(1, 1000, nil).Path) != nil {
				t.Error("the lanes' datagrams to that address would go into the link")
			}
		})
	}
}

func TestFloodOfChecksStartsFewHandshakes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ hosts, most int }{"one host": {1, hostHandshakes}, "many": {1 << 20, 200}} {
		s, _, _ := offline(t)
		s.LimitHandshakes(5 * unit.Mbps)
		now := time.Now()
		for i := range 2000 {
			s.onSTUN(now, from(uint32(i%c.hosts), 1+i, standin.Check(standin.RTP, "")))
		}
		if n := s.Connections(); n == 0 || n > c.most+1 {
			t.Errorf("%s started %d handshakes at once", name, n)
		}
	}
}

func TestTableIsBoundedAndKeepsChildren(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hosts, most int
		proven      bool
	}{"unfinished": {1 << 20, maxHandshakes + 1, false}, "one host": {1, maxHostLinks, true}, "many": {1 << 20, maxLinks, true}} {
		s, _, _ := offline(t)
		add := func(i int, proven bool) *link {
			l := newLink(s, time.Unix(int64(i), 0), from(uint32(i%c.hosts), 1+i, nil).Path, request{token: token{byte(i), byte(i >> 8)}})
			if l.proven.Store(proven); !s.links.add(l) {
				t.Fatalf("%s: link %d was refused", name, i)
			}
			return l
		}
		child := add(0, true)
		child.noteSent(sealed(10))
		for i := 1; i < c.most+100; i++ {
			add(i, c.proven)
		}
		if s.Connections() != c.most || s.links.at(child.path.Remote) != child {
			t.Errorf("%s: %d links are left, and the child's is %v", name, s.Connections(), s.links.at(child.path.Remote))
		}
	}
}

func TestCheckForAnotherPeerBecomesOneIntroduce(t *testing.T) {
	t.Parallel()
	s, out, _ := offline(t)
	check, now := standin.Check(standin.RTP, fmt.Sprintf("%016x%016x", 3, 4)), time.Now()
	var p wire.Packet
	must(t, p.Decode(s.onSTUN(now, from(1, 1000, check))))
	if m, ok := p.Msg.(*wire.Introduce); !ok || m.Target != (identity.ID{Name: 3, Rest: 4}) {
		t.Errorf("the tree got %+v", p.Msg)
	}
	if s.onSTUN(now, from(1, 1000, check)) != nil || s.onSTUN(now.Add(time.Second), from(1, 1000, check)) == nil {
		t.Error("a repeat should count only after a pause")
	}
	if count, _ := out.total(); count > 0 || s.Connections() > 0 {
		t.Error("the introducer answered, so the browser would take it for the target")
	}
}

func FuzzStrangersDatagrams(f *testing.F) {
	for _, seed := range [][]byte{standin.Check(standin.RTP, ""), plainRequest, {22, 0xfe, 0xfd}, {23}, {0x80}, sealed(30)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		s, _, passed := offline(t)
		s.receive([]datagram.Datagram{from(1, 1000, standin.Check(standin.RTP, "")), from(1, 1000, data)})
		if isLanes := data[0] != 0 && data[0] < 0x80 && (data[0] < 20 || data[0] > 23); isLanes && (len(*passed) != 1 || !bytes.Equal((*passed)[0].Data, data)) {
			t.Error("a lane's datagram did not get through")
		}
	})
}

// Anyone can finish a handshake, and then put what they like into a record.
func FuzzChannel(f *testing.F) {
	data := func(flags byte, number uint32) []byte {
		chunk := appendChunk(nil, dataChunk, number, 0, binaryMessage, 0x21212121)
		chunk[1] = flags
		return chunk
	}
	f.Add(appendChunk(appendChunk(nil, initChunk, 1, 2, 3, 4), cookieEchoChunk, 1))
	f.Add(slices.Concat(data(firstPart, 1), data(0, 2), data(lastPart, 3)))
	f.Add(appendChunk(appendChunk(nil, sackChunk, 1, 2, 1<<16, 5), heartbeatChunk, 1))
	f.Fuzz(func(t *testing.T, chunks []byte) {
		if len(chunks) > wire.WideDatagram {
			return
		}
		r := &records{out: gcm(make([]byte, 16)), in: gcm(make([]byte, 16))}
		record := slices.Concat(make([]byte, recordPrefix+sctpHeaderSize), chunks, make([]byte, recordTagSize))
		r.seal(dataRecord, record)
		c := &channel{records: r}
		if o := c.receive(record); len(o.answer) > wire.WideDatagram || len(c.parts) > len(chunks) {
			t.Errorf("an answer of %d bytes, and %d kept", len(o.answer), len(c.parts))
		}
	})
}
