package webrtc

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"runtime"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// hostHandshakes is how many handshakes one host may start in a second.
	hostHandshakes = 100
	// With manyLinks, being behind with reading is taken for a sign of too much work.
	manyLinks = 128
	// totalBindings is how many plain STUN requests are answered a second.
	totalBindings = 1000
	// maxProbers is how many later probes one outlives. At the most answers a second, that is as long as a browser waits to ask again.
	maxProbers = 256

	// icePassword is no secret. It is also in carrier/js/sdp.js.
	icePassword = "umbra+has+no+ice+secret"
)

// mode is what a browser wants its connection to carry.
type mode byte

const (
	rtpOnly     mode = 'r' // RTP both ways
	rtpDown     mode = 'm' // RTP to the browser, and a data channel from it
	channelOnly mode = 'c' // a data channel both ways
	reliable    mode = 's' // a reliable data channel, for Config.Stream
	probeOnly   mode = 'p' // nothing: the check only pays for the answers to plain STUN requests
)

func (m mode) usesRTP() bool { return m == rtpOnly || m == rtpDown }

// token is a browser's random name for one connection.
type token [15]byte

// request is what a browser puts in the program's ICE user name:
//
//	mode(1) token(15) target(32) padding
//
// The target is a peer's ID in hex, or zeros. The padding makes a check larger than all that answers it.
type request struct {
	mode   mode
	token  token
	target identity.ID
}

func parseRequest(name []byte) (r request, ok bool) {
	var id [16]byte
	const idAt = 1 + len(r.token)
	if len(name) < idAt+2*len(id) {
		return r, false
	}
	_, err := hex.Decode(id[:], name[idAt:idAt+2*len(id)])
	r = request{mode(name[0]), token(name[1:]), identity.ID{Name: identity.Name(binary.BigEndian.Uint64(id[:])), Rest: binary.BigEndian.Uint64(id[8:])}}
	return r, err == nil && slices.Contains([]mode{rtpOnly, rtpDown, channelOnly, reliable, probeOnly}, r.mode)
}

// onSTUN answers a binding request. If the request asks for an introduction, it returns that as a datagram for the tree.
func (s *Server) onSTUN(now time.Time, d datagram.Datagram) []byte {
	m := &stun.Message{Raw: d.Data}
	if m.Decode() != nil || m.Type != stun.BindingRequest {
		return nil
	}
	s.ice.Lock()
	defer s.ice.Unlock()
	name, err := m.Get(stun.AttrUsername)
	if err != nil {
		s.tellAddress(now, d.Path, m)
		return nil
	}
	r, ok := parseRequest(name)
	if !ok {
		return nil
	}
	if d.Waited(now) > datagram.StaleAfter && s.Connections() > manyLinks && s.links.named(r.token) == nil {
		return nil
	}
	if r.mode == probeOnly {
		s.probers = bounded.Push(s.probers, d.Remote.Addr(), maxProbers)
		return nil
	}
	if r.target.IsZero() || r.target == s.Self {
		s.onCheck(now, d.Path, m, r)
		return nil
	}
	// The browser is dialling a program behind a NAT, and has named this one as a second candidate. The check
	// has come from the very port that the other program must punch towards, and costs no handshake here.
	if !s.introduced.due(now, r.token) {
		return nil
	}
	return (&wire.Packet{Msg: &wire.Introduce{Target: r.target}}).Append(nil)
}

// onCheck answers an ICE check, and starts a handshake for the first one. A browser with several
// network interfaces checks from each, and is answered only on the first.
func (s *Server) onCheck(now time.Time, path datagram.Path, m *stun.Message, r request) {
	l := s.links.named(r.token)
	fresh := l == nil
	if fresh {
		if r.mode == reliable && s.Stream == nil || !s.admits(now, path) {
			return
		}
		if l = newLink(s, now, path, r); !s.links.add(l) {
			l.cancel()
			return
		}
	}
	if l.path.Remote != path.Remote || l.path.OverUDP != path.OverUDP {
		return
	}
	l.unheard.Store(0)
	l.earn(len(m.Raw))
	l.write(path, bindingSuccess(m, path, stun.NewShortTermIntegrity(icePassword), stun.Fingerprint))
	switch h := l.handshake.Load(); {
	case h == nil:
	case fresh:
		h.begin()
	default:
		h.repeatHello()
	}
}

// admits counts a handshake, if its host, the upload and the processor all have room for it.
func (s *Server) admits(now time.Time, path datagram.Path) bool {
	return s.hosts.Admits(now, path.Remote.Addr()) &&
		s.handshakes.Admits(unit.Instant(now.Sub(s.started)), path.Remote, unit.Rate(s.handshakeRate.Load()), runtime.GOMAXPROCS(0))
}

// Unanswered returns how many browsers are calling, and have found no room for their handshake.
func (s *Server) Unanswered() int {
	s.ice.Lock()
	defer s.ice.Unlock()
	return s.handshakes.Unanswered(unit.Instant(time.Since(s.started)))
}

// tellAddress is the STUN server for browsers. Its answer is larger than the request, so it goes only to
// a host that has a link, or that has paid for it with a probe's check.
func (s *Server) tellAddress(now time.Time, path datagram.Path, m *stun.Message) {
	if i := slices.Index(s.probers, path.Remote.Addr()); i >= 0 && s.bindings.Allow(now) {
		s.probers = slices.Delete(s.probers, i, i+1)
		s.write(path, bindingSuccess(m, path))
	} else if l := s.links.onHost(path.Remote.Addr()); l != nil && s.bindings.Allow(now) {
		l.earn(len(m.Raw))
		l.write(path, bindingSuccess(m, path))
	}
}

func bindingSuccess(request *stun.Message, path datagram.Path, more ...stun.Setter) []byte {
	seen := &stun.XORMappedAddress{IP: path.Remote.Addr().AsSlice(), Port: int(path.Remote.Port())}
	return stun.MustBuild(append([]stun.Setter{request, stun.BindingSuccess, seen}, more...)...).Raw
}

// introductions remembers the latest ones. A browser repeats its check every 50 ms, which is more often than a Knock is needed.
type introductions [64]struct {
	token token
	at    time.Time
}

func (i *introductions) due(now time.Time, t token) bool {
	last := &i[crc32.ChecksumIEEE(t[:])%uint32(len(i))]
	if last.token == t && now.Sub(last.at) < tuning.RedialAfter {
		return false
	}
	last.token, last.at = t, now
	return true
}
